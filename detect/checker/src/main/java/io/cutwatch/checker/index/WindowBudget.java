package io.cutwatch.checker.index;

import java.util.ArrayList;
import java.util.List;

/**
 * Divides a fixed amount of memory among the {@link Window}s of a run. Half is shared equally, so
 * that a slow process is remembered for long. Half follows their rates, so that a hub is remembered
 * for long enough. A window that stays idle gives its memory back.
 */
final class WindowBudget {
  /** For windows that hold one block, and must overwrite nothing. */
  static final WindowBudget UNBOUNDED = new WindowBudget(Long.MAX_VALUE);

  private static final int MAX_ENTRIES = 1 << 26;
  private static final int IDLE_REVIEWS = 16;

  /** A review visits every window, so it waits until each has had about this much on average. */
  private static final int WORDS_PER_VISIT = 64;

  private long words;
  private final List<Window> active = new ArrayList<>();
  private long writtenSinceReview;

  WindowBudget(long bytes) {
    words = bytes / Long.BYTES;
  }

  /** Call it while nobody reads the windows. */
  void resize(long bytes) {
    words = bytes / Long.BYTES;
    review();
  }

  /** An idle window is being written again. Thread-safe. */
  void admit(Window window) {
    if (this == UNBOUNDED) {
      window.limit = Integer.MAX_VALUE;
      return;
    }
    synchronized (this) {
      active.add(window);
      window.endAtReview = window.end();
      window.idleReviews = 0;
      window.limit = entries(window, 0);
    }
  }

  /** About so many words have been added to the windows. Call it while nobody reads them. */
  void wrote(long written) {
    writtenSinceReview += written;
    if (writtenSinceReview >= Math.max(words / 8, (long) WORDS_PER_VISIT * active.size())) {
      writtenSinceReview = 0;
      review();
    }
  }

  private void review() {
    double total = 1;
    for (Window window : active) {
      long added = window.end() - window.endAtReview;
      window.idleReviews = added == 0 ? window.idleReviews + 1 : 0;
      total += (double) added * window.width();
      if (window.idleReviews == IDLE_REVIEWS) {
        window.allow(0, Window.MIN_ENTRIES);
      }
    }
    active.removeIf(window -> window.limit == 0);
    for (Window window : active) {
      int limit = entries(window, (window.end() - window.endAtReview) * window.width() / total);
      window.endAtReview = window.end();
      // A window a little over its limit stays as it is, or noise would resize it at each review.
      boolean fits = window.capacity() <= limit + limit / 2;
      window.allow(limit, fits ? window.capacity() : Integer.highestOneBit(limit));
    }
  }

  private int entries(Window window, double shareOfWrites) {
    double entries = words / 2.0 * (1.0 / active.size() + shareOfWrites) / window.width();
    return (int) Math.max(Window.MIN_ENTRIES, Math.min(MAX_ENTRIES, entries));
  }
}
