package io.cutwatch.checker.base;

import io.cutwatch.history.HistoryFormat;

/**
 * Where a base cuts one history, and a reader's three numbers there.
 *
 * @param offset the first byte that the base does not stand for
 * @param lastEvent the time of the last event before the cut that could end a watched interval, or
 *     0
 */
public record Cutoff(
    long history,
    String process,
    long offset,
    long time,
    long position,
    long wall,
    long lastEvent) {
  /** Of a history that the base leaves whole. */
  static final Cutoff NONE = new Cutoff(0, "", 0, 0, 0, HistoryFormat.NO_WALL, 0);

  public Cutoff {
    process = process.intern(); // Each open base and each checker has the name.
  }
}
