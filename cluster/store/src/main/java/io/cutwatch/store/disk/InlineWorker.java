package io.cutwatch.store.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs jobs on the store's own thread for as long as they are quick, since waking another thread
 * and being woken by it costs as much as a sync. After a slow job they go to another worker for a
 * while, so that a slow disk keeps the store from its links for only a small share of the time. A
 * job must have reported before the next is submitted.
 */
public final class InlineWorker implements Worker {
  private static final long SLOW_MILLIS = 10;
  private static final int REST_FACTOR = 10;

  private final Executor storeThread;
  private final Worker other;
  private final LongSupplier millis;
  private volatile long inlineAtMillis;

  public InlineWorker(Executor storeThread, Worker other, LongSupplier millis) {
    this.storeThread = storeThread;
    this.other = other;
    this.millis = millis;
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    if (millis.getAsLong() < inlineAtMillis) {
      other.submit(() -> runTimed(job), done, failed);
    } else {
      storeThread.execute(() -> runHere(job, done, failed));
    }
  }

  private <T> void runHere(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    T result;
    try {
      result = runTimed(job);
    } catch (IOException e) {
      failed.accept(e);
      return;
    } catch (UncheckedIOException e) {
      failed.accept(e.getCause());
      return;
    }
    done.accept(result);
  }

  private <T> T runTimed(Job<T> job) throws IOException {
    long startMillis = millis.getAsLong();
    try {
      return job.run();
    } finally {
      long endMillis = millis.getAsLong();
      if (endMillis - startMillis >= SLOW_MILLIS) {
        inlineAtMillis =
            Math.max(inlineAtMillis, endMillis + REST_FACTOR * (endMillis - startMillis));
      }
    }
  }
}
