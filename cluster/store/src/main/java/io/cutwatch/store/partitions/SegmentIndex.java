package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.Coverage;
import io.cutwatch.store.bytes.Ranges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Says which segments to search for a byte. It keeps a few numbers for each history and none for
 * each segment, so it does not grow with a run's length.
 */
final class SegmentIndex {
  /** Bytes of a history that were filed in their order, so that their segments can be bisected. */
  static final class Span {
    final long from;
    final long firstSegment;
    volatile long to;
    volatile long lastSegment;

    /** The segment of the last read, which is mostly near that of the next. */
    volatile long hint;

    private Span(long from, long firstSegment) {
      this.from = from;
      this.firstSegment = firstSegment;
    }
  }

  private static final class History {
    final Ranges ranges = new Ranges();

    /** One more for each outage, whose bytes were filed after later ones. */
    final List<Span> spans = new ArrayList<>(1);
  }

  private final Long2ObjectHashMap<History> histories = new Long2ObjectHashMap<>();

  /** Call in the order of the segments. */
  void add(Segment segment, SegmentDirectory directory) {
    for (int i = 0; i < directory.size(); i++) {
      History history =
          histories.computeIfAbsent(directory.histories[i], (long id) -> new History());
      long from = directory.offsets[i];
      history.ranges.add(from, directory.end(i));
      Span span = history.spans.stream().filter(each -> each.to == from).findAny().orElse(null);
      if (span == null) {
        span = new Span(from, segment.first());
        history.spans.add(span);
      }
      span.lastSegment = segment.last();
      span.to = directory.end(i);
    }
  }

  /** The span with the first filed byte from an offset on, if any. */
  @Nullable Span spanFrom(long history, long offset) {
    History found = histories.get(history);
    Span best = null;
    for (Span span : found == null ? List.<Span>of() : found.spans) {
      best = span.to > offset && (best == null || span.from < best.from) ? span : best;
    }
    return best;
  }

  long firstMissing(long history, long from) {
    History found = histories.get(history);
    return found == null ? from : found.ranges.firstMissing(from);
  }

  long nextStart(long history, long after) {
    History found = histories.get(history);
    return found == null ? Long.MAX_VALUE : found.ranges.nextStart(after);
  }

  void cover(Coverage coverage) {
    histories.forEachLong((id, history) -> history.ranges.forEach(id, coverage));
  }

  /** Whether a copy has all these bytes, given what it first misses of a history from an offset. */
  boolean isWithin(LongBinaryOperator firstMissing) {
    return histories.entrySet().stream()
        .allMatch(
            entry ->
                entry.getValue().ranges.after(-1).stream()
                    .allMatch(
                        own -> own.to() <= firstMissing.applyAsLong(entry.getKey(), own.from())));
  }

  void forget(LongPredicate forgotten) {
    histories.keySet().removeIf(forgotten::test);
  }
}
