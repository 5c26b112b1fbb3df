package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.causality.Absentees;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a watch takes events: by Lamport time, or by the wall clock. The order matters
 * only for speed, and should be the order in which the holders of a key take turns.
 */
record EventOrder(RunIndex run, boolean byWall, @Nullable Absentees absentees) {
  /** Within a microsecond, falls come first. */
  long rank(long time, long wall, boolean raises) {
    return byWall ? 2 * wall + (raises ? 1 : 0) : time;
  }

  /** Whether the events that should come before this one have been read. */
  boolean isReady(int timeline, long time) {
    Watermark watermark = run.watermark();
    // A backlog is read in Lamport order, so only its end settles the wall clock's.
    if (byWall && run.facts().finished() && !watermark.isAllReady()) {
      return false;
    }
    return absentees == null
        ? watermark.isReady(timeline, time)
        : watermark.isReadyButForLate(timeline, time) && !absentees.lacks(timeline, time);
  }
}
