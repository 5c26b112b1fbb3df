/**
 * The terms with HOLDS or TWICE. A {@code HoldTable} for each shows cheaply that a key has too few
 * holds for a match. Only the other keys are left to the sweep of {@code quotas}.
 */
package io.cutwatch.checker.match.holds;
