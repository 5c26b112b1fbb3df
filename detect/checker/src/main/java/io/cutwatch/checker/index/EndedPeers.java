package io.cutwatch.checker.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Bounds the heap that the peers of ended histories take. Those of the earliest to end are
 * <em>shelved</em>: they are only in the index's scratch.
 */
final class EndedPeers {
  private static final int ENTRY_BYTES = 32;

  /** One with more is a hub, which every search meets. Its peers stay. */
  private static final int MOST_PEERS = 1024;

  private record Entry(Timeline timeline, long bytes) {}

  private final Queue<Entry> oldestFirst = new ArrayDeque<>();
  private final List<Timeline> fetched = new ArrayList<>();
  private long bytes;
  private long mostBytes;

  synchronized void resize(long memoryBytes) {
    mostBytes = memoryBytes;
  }

  /** Returns the peers of one that is shelved, and notes that they are back in the heap. */
  synchronized long[] fetch(Timeline timeline) {
    fetched.add(timeline);
    return timeline.summaries().shelvedPeers();
  }

  /** Call it while no task runs, and no pass is ahead. */
  void unshelve(Timeline timeline) {
    if (timeline.declared.isShelved()) {
      timeline.unshelvePeers(fetch(timeline));
    }
  }

  /** Call when a history may have ended. */
  synchronized void offer(Timeline timeline) {
    if (canShelve(timeline)) {
      var entry = new Entry(timeline, ENTRY_BYTES + (long) Long.BYTES * timeline.peerCount());
      oldestFirst.add(entry);
      bytes += entry.bytes;
    }
  }

  /** Call it while no task runs, and no pass is ahead. */
  synchronized void shelveSurplus() {
    fetched.forEach(this::offer);
    fetched.clear();
    while (bytes > mostBytes) {
      Entry oldest = oldestFirst.remove();
      bytes -= oldest.bytes;
      if (canShelve(oldest.timeline)) {
        oldest.timeline.shelvePeers();
      }
    }
  }

  private static boolean canShelve(Timeline timeline) {
    return timeline.hasEnded()
        && timeline.peerCount() > 0
        && timeline.peerCount() <= MOST_PEERS
        && !timeline.declared.isShelved();
  }
}
