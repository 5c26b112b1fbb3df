package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Watermark;

/**
 * The order in which a watch takes events: by Lamport time, or by the wall clock. The order matters
 * only for speed, and should be the order in which the holders of a key take turns.
 */
record EventOrder(RunIndex run, boolean byWall) {
  long rank(long time, long wall) {
    return byWall ? wall : time;
  }

  /** Whether the events that should come before this one have been read. */
  boolean isReady(int timeline, long time) {
    Watermark watermark = run.watermark();
    // A backlog is read in Lamport order, so only its end settles the wall clock's.
    return (byWall && run.facts().finished())
        ? watermark.isAllReady()
        : watermark.isReady(timeline, time);
  }
}
