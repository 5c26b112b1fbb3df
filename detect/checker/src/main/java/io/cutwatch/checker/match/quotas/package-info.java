/**
 * Watches with AT LEAST. A {@code QuotaDecider} runs a {@code Sweep}, which gives each start a
 * {@code LastStartSearch}.
 */
package io.cutwatch.checker.match.quotas;
