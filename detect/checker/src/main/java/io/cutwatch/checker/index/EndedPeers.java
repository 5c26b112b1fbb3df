package io.cutwatch.checker.index;

import java.util.ArrayDeque;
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
  private long bytes;
  private long mostBytes;

  synchronized void resize(long memoryBytes) {
    mostBytes = memoryBytes;
  }

  /** Call when a history may have ended, or has got its peers back. */
  synchronized void offer(Timeline timeline) {
    if (canShelve(timeline)) {
      var entry = new Entry(timeline, ENTRY_BYTES + (long) Long.BYTES * timeline.peerCount());
      oldestFirst.add(entry);
      bytes += entry.bytes;
    }
  }

  /** Call it while no task runs. */
  synchronized void shelveSurplus() {
    while (bytes > mostBytes) {
      Entry oldest = oldestFirst.remove();
      bytes -= oldest.bytes;
      if (canShelve(oldest.timeline)) {
        oldest.timeline.summaries().shelvePeers();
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
