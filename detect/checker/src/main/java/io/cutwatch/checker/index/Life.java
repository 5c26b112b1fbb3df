package io.cutwatch.checker.index;

import io.cutwatch.history.Death;
import org.jspecify.annotations.Nullable;

/**
 * One life of a process, from its opening or a restart to the next restart, as far as it has been
 * read.
 *
 * @param end the time of the next restart or, with none, the first time that is not known
 * @param isOver its process has closed its probe, or died
 * @param aliveMicros when it was last seen alive
 * @param death null unless it has ended, at a moment that is not known exactly
 */
public record Life(long end, boolean isOver, long aliveMicros, @Nullable Death death) {
  /** The latest moment at which a life that has ended may have gone on. */
  public long deadByMicros() {
    return death == null ? aliveMicros : death.deadByMicros();
  }
}
