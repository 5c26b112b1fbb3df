/**
 * Watches that must choose among matches. A {@code SweepDecider} runs a {@code Sweep} for each
 * instance. With AT LEAST, that gives each start a {@code LastStartSearch}.
 */
package io.cutwatch.checker.match.quotas;
