package io.cutwatch.model;

import java.util.List;

/**
 * What {@code cutwatch run} saw of its run's end, which no history shows.
 *
 * @param cutShort a signal or {@code --stop-at-first} stopped the program
 */
public record RunEnding(List<RunError> errors, boolean cutShort) {
  public static final RunEnding CLEAN = new RunEnding(List.of(), false);
}
