/**
 * Garg and Waldecker's {@code Elimination} over {@code Intervals}, with the {@code WallLimits} of a
 * watch. Each {@code Matcher} of a watch shares its {@code WatchContext}.
 */
package io.cutwatch.checker.match.elimination;
