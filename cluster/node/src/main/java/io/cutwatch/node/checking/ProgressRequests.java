package io.cutwatch.node.checking;

import io.cutwatch.model.WatchProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out where a checker's watches stand, a few of them between two steps, so that no page waits
 * for a report. Any thread asks, and the checker's own answers.
 */
final class ProgressRequests {
  private static final long LEAST_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** A checker that is behind takes few steps, so a slice may take this part of each. */
  private static final int STEP_DIVISOR = 8;

  private final LongSupplier nanoTime;
  private final AtomicReference<@Nullable CompletableFuture<List<WatchProgress>>> next =
      new AtomicReference<>();
  private final Queue<Supplier<Optional<WatchProgress>>> unasked = new ArrayDeque<>();
  private final List<WatchProgress> answers = new ArrayList<>();
  private @Nullable CompletableFuture<List<WatchProgress>> current;
  private volatile List<WatchProgress> last = List.of();

  ProgressRequests(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** An account that is begun after this call, or the last one if that takes too long. */
  CompletableFuture<List<WatchProgress>> ask(Duration patience) {
    return Objects.requireNonNull(
            next.updateAndGet(old -> old == null ? new CompletableFuture<>() : old))
        .copy()
        .completeOnTimeout(last, patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  List<WatchProgress> last() {
    return last;
  }

  /** Call after a step that took so long. Returns whether there is more to do at once. */
  boolean work(Supplier<List<Supplier<Optional<WatchProgress>>>> watches, long stepNanos) {
    if (current == null && next.get() == null) {
      return false;
    }
    long endNanos = nanoTime.getAsLong() + Math.max(LEAST_SLICE_NANOS, stepNanos / STEP_DIVISOR);
    if (current == null) {
      current = next.getAndSet(null);
      unasked.addAll(watches.get());
    }
    while (!unasked.isEmpty()) {
      unasked.remove().get().ifPresent(answers::add);
      if (nanoTime.getAsLong() - endNanos >= 0) {
        return true;
      }
    }
    last = List.copyOf(answers);
    endCurrent();
    return next.get() != null;
  }

  /** The checker takes no more steps, and this answers all who have asked. */
  void endWith(List<WatchProgress> account) {
    last = account;
    endCurrent();
    current = next.getAndSet(null);
    endCurrent();
  }

  private void endCurrent() {
    unasked.clear();
    answers.clear();
    if (current != null) {
      current.complete(last);
      current = null;
    }
  }
}
