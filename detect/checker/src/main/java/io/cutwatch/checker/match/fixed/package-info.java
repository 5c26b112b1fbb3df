/**
 * Watches without variables. A {@code FixedMatcher} runs the elimination over {@code
 * StreamedIntervals}. {@code SkipAhead} and {@code KeepUp} move it through history in which nothing
 * matches.
 */
package io.cutwatch.checker.match.fixed;
