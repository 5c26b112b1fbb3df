package io.cutwatch.grpc;

import io.grpc.SynchronizationContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Runs the steps of a call one at a time and in order, and holds them back while it has holds. It
 * starts with one. Thread-safe, and never blocks.
 */
final class Outbox {
  private final SynchronizationContext serially;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private final AtomicInteger holds = new AtomicInteger(1);
  private volatile boolean abandoned;

  /** The holds as callers have asked for them, though another thread may not have run that yet. */
  private final AtomicInteger holdsAskedFor = new AtomicInteger(1);

  Outbox(Consumer<Throwable> onFailure) {
    serially = new SynchronizationContext((thread, failure) -> onFailure.accept(failure));
  }

  boolean isHeld() {
    return abandoned || holdsAskedFor.get() > 0;
  }

  void add(Runnable step) {
    serially.execute(
        () -> {
          if (!abandoned) {
            waiting.add(step);
            drain();
          }
        });
  }

  /** Only for a step that was added: the rest of it, which waits if a hold has come meanwhile. */
  void continueWith(Runnable rest) {
    waiting.addFirst(rest);
  }

  /** Runs a step ahead of those that wait. */
  void now(Runnable step) {
    serially.execute(step);
  }

  /** No further step runs until a {@link #release}. A step may call this. */
  void hold() {
    holdsAskedFor.incrementAndGet();
    holds.incrementAndGet();
  }

  /** Ends one hold, and runs a step ahead of those that wait, unless the call was abandoned. */
  void release(Runnable first) {
    holdsAskedFor.decrementAndGet();
    serially.execute(
        () -> {
          if (!abandoned) {
            first.run();
            holds.decrementAndGet();
            drain();
          }
        });
  }

  /** Drops the waiting steps and all later ones. Only the first caller's {@code last} runs. */
  void abandon(Runnable last) {
    serially.execute(
        () -> {
          if (!abandoned) {
            abandoned = true;
            waiting.clear();
            last.run();
          }
        });
  }

  private void drain() {
    while (holds.get() == 0 && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
