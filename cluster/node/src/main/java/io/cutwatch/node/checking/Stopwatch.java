package io.cutwatch.node.checking;

import io.cutwatch.api.Timing;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times the stages of a job's live detections, and keeps the latest. Only {@link #latest}, and what
 * {@link #found} returns, are for any thread.
 */
final class Stopwatch {
  private static final int KEPT_TIMINGS = 1_000;

  /** Pages are remembered for so long, unless they have more pieces in all than the limit. */
  private static final long REMEMBERED_MICROS = 2_000_000;

  private static final int MAX_PIECES = 100_000;

  /** Looking for a detection's page takes tens of microseconds, so a flood is only sampled. */
  private static final long SAMPLE_MICROS = 5_000;

  private record Page(long[] histories, int count, Inbox.PageTimes times) {
    boolean has(long history) {
      for (int i = 0; i < count; i++) {
        if (histories[i] == history) {
          return true;
        }
      }
      return false;
    }
  }

  private final LongSupplier wallMicros;
  private final Deque<Page> newestFirst = new ArrayDeque<>();
  private final Deque<Timing> timings = new ArrayDeque<>();
  private int pieces;
  private long forgottenMicros;
  private long searchMicros;
  private long sampledMicros = Long.MIN_VALUE;

  Stopwatch(LongSupplier wallMicros) {
    this.wallMicros = wallMicros;
  }

  /** The checker has been given this page. */
  void given(Inbox.Arrival page) {
    newestFirst.addFirst(new Page(page.pieces().histories(), page.pieces().count(), page.times()));
    pieces += page.pieces().count();
    long oldMicros = page.times().confirmedMicros() - REMEMBERED_MICROS;
    while (!newestFirst.isEmpty()
        && (pieces > MAX_PIECES || newestFirst.getLast().times().confirmedMicros() < oldMicros)) {
      Page oldest = newestFirst.removeLast();
      pieces -= oldest.count();
      forgottenMicros = Math.max(forgottenMicros, oldest.times().shippedMicros());
    }
  }

  /** The checker goes to work, on new input or after a wait. */
  void searchBegins() {
    searchMicros = wallMicros.getAsLong();
  }

  /** Returns what to run once the detection is committed, or null if it is not timed. */
  @Nullable Runnable found(Detection detection) {
    long foundMicros = wallMicros.getAsLong();
    if (foundMicros < sampledMicros + SAMPLE_MICROS && foundMicros >= sampledMicros) {
      return null;
    }
    sampledMicros = foundMicros;
    CutEntry last =
        detection.cut().stream().max(Comparator.comparingLong(Stopwatch::start)).orElse(null);
    Inbox.PageTimes page = last == null ? null : pageOf(last);
    if (last == null || page == null) {
      return null;
    }
    long beganMicros = searchMicros;
    return () ->
        keep(
            new Timing(
                detection.watch(),
                detection.instance(),
                start(last),
                page.shippedMicros(),
                page.receivedMicros(),
                page.confirmedMicros(),
                beganMicros,
                foundMicros,
                wallMicros.getAsLong()));
  }

  private static long start(CutEntry entry) {
    return Objects.requireNonNullElse(entry.startMicros(), 0L);
  }

  /** The first page of its history that was sent after it started, if that is remembered. */
  private Inbox.@Nullable PageTimes pageOf(CutEntry entry) {
    long history = HistoryIds.parse(entry.history());
    long startMicros = start(entry);
    Inbox.PageTimes first = null;
    for (Page page : newestFirst) {
      if (page.has(history)) {
        if (page.times().shippedMicros() < startMicros) {
          break;
        }
        first = page.times();
      }
    }
    return startMicros > forgottenMicros ? first : null;
  }

  private synchronized void keep(Timing timing) {
    if (timings.size() == KEPT_TIMINGS) {
      timings.remove();
    }
    timings.add(timing);
  }

  synchronized List<Timing> latest() {
    return List.copyOf(timings);
  }
}
