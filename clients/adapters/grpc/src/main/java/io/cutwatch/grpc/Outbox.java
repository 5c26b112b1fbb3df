package io.cutwatch.grpc;

import io.grpc.SynchronizationContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Runs the steps of a call one at a time and in order, and holds them back until it is released.
 * Thread-safe, and never blocks.
 */
final class Outbox {
  private final SynchronizationContext serially;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private volatile boolean held = true;
  private boolean abandoned;

  Outbox(Consumer<Throwable> onFailure) {
    serially = new SynchronizationContext((thread, failure) -> onFailure.accept(failure));
  }

  boolean isHeld() {
    return held;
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

  /** Runs a step ahead of those that wait. */
  void now(Runnable step) {
    serially.execute(step);
  }

  /** Runs {@code first}, the waiting steps and {@code last}, unless the call has been abandoned. */
  void release(Runnable first, Runnable last) {
    serially.execute(
        () -> {
          if (!abandoned) {
            first.run();
            held = false;
            drain();
            last.run();
          }
        });
  }

  /** Drops the waiting steps and all later ones. Only the first caller's {@code last} runs. */
  void abandon(Runnable last) {
    serially.execute(
        () -> {
          if (!abandoned) {
            abandoned = true;
            held = true;
            waiting.clear();
            last.run();
          }
        });
  }

  private void drain() {
    while (!held && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }
}
