package io.cutwatch.checker.index;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Confirmed bytes that are in no queued page, and follow some that are. Each stretch joins the
 * {@link Backlog} once the pages before it have been read, so the store is asked for no more than
 * the pages lack.
 */
final class UnpagedBytes {
  /** Any more are joined to the last. */
  private static final int MAX_STRETCHES = 8;

  private record Stretch(long from, long to) {}

  private final Backlog backlog;
  private final ByteCounts counts;
  private final Map<Integer, Deque<Stretch>> byTimeline = new LinkedHashMap<>();

  UnpagedBytes(ReadTables tables, Backlog backlog) {
    this.backlog = backlog;
    counts = new ByteCounts(tables);
  }

  /** Takes the bytes from a {@link ByteCounts#place} to the history's confirmed length. */
  void addRest(int timeline, long from) {
    counts.moveTo(timeline);
    long to = counts.confirmedBytes();
    if (isReached(from)) {
      backlog.add(timeline, to);
      return;
    }
    Deque<Stretch> waiting = byTimeline.computeIfAbsent(timeline, first -> new ArrayDeque<>(1));
    boolean joins =
        waiting.size() == MAX_STRETCHES || (!waiting.isEmpty() && waiting.getLast().to >= from);
    waiting.add(new Stretch(joins ? waiting.removeLast().from : from, to));
  }

  /** Call after each pass. */
  void releaseReached() {
    byTimeline.entrySet().removeIf(each -> release(each.getKey(), each.getValue()));
  }

  /** Returns whether none is left. */
  private boolean release(int timeline, Deque<Stretch> waiting) {
    counts.moveTo(timeline);
    while (!waiting.isEmpty() && isReached(waiting.element().from)) {
      backlog.add(timeline, waiting.remove().to);
    }
    return waiting.isEmpty();
  }

  private boolean isReached(long place) {
    return counts.unreadBytes() == 0
        || place <= Math.max(counts.triedBytes(), counts.readBytes() + counts.dueBytes());
  }

  long length() {
    return byTimeline.values().stream()
        .flatMap(Deque::stream)
        .mapToLong(stretch -> stretch.to - stretch.from)
        .sum();
  }
}
