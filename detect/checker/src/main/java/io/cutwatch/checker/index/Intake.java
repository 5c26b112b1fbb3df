package io.cutwatch.checker.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Reads confirmed bytes into the index. */
final class Intake {
  private static final int CHUNK_BYTES = 4096;
  private static final int TOUCHED_TOGETHER = 32;

  private final RunIndex run;
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private final BitSet unread = new BitSet();
  private final List<Timeline> grown = new ArrayList<>();

  /** Those with more than a chunk to read. The oldest goes first, so that they stay level. */
  private final PriorityQueue<Timeline> backlog =
      new PriorityQueue<>(
          Comparator.comparingLong(Timeline::known).thenComparingInt(Timeline::number));

  private long surveyedVersion = -1;
  private final Ripeness ripeness;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  Intake(RunIndex run) {
    this.run = run;
    ripeness = new Ripeness(run);
  }

  void grew(long history, long confirmedLength, long aliveMicros) {
    Timeline timeline = run.timeline(history);
    if (timeline.supply().grew(confirmedLength, aliveMicros)) {
      run.changed();
    }
    if (timeline.supply().unreadBytes() > 0 && !unread.get(timeline.number())) {
      unread.set(timeline.number());
      grown.add(timeline);
    }
  }

  /** Reads a chunk of each history that was up to date, and so many chunks of the others. */
  void read(int backlogChunks, long nowNanos) {
    for (int from = 0; from < grown.size(); from += TOUCHED_TOGETHER) {
      int to = Math.min(grown.size(), from + TOUCHED_TOGETHER);
      for (int i = from; i < to; i++) {
        touched += grown.get(i).touch();
      }
      for (int i = from; i < to; i++) {
        readChunk(grown.get(i));
      }
    }
    grown.clear();
    for (int left = backlogChunks; left > 0 && !backlog.isEmpty(); left--) {
      readChunk(backlog.remove());
    }
    if (surveyedVersion != run.version()) {
      surveyedVersion = run.version();
      run.updateWholeThrough();
    }
    ripeness.update(
        backlog.isEmpty() ? Long.MAX_VALUE : backlog.element().known(), backlog.size(), nowNanos);
  }

  private void readChunk(Timeline timeline) {
    timeline.readMore(chunk);
    run.changed();
    if (timeline.supply().unreadBytes() > 0) {
      backlog.add(timeline);
    } else {
      unread.clear(timeline.number());
    }
  }

  boolean hasBacklog() {
    return !unread.isEmpty();
  }

  Ripeness ripeness() {
    return ripeness;
  }
}
