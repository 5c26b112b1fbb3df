package io.cutwatch.node;

import io.cutwatch.checker.Checker;
import io.cutwatch.store.GrowthListener;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.collections.Long2LongHashMap;

/** What other threads leave for a checker's thread. Offering never waits for the checker. */
final class Inbox implements GrowthListener {
  private Growth filling = new Growth();
  private Growth spare = new Growth();
  private boolean woken;
  private long lastInputNanos = System.nanoTime();
  private final AtomicBoolean runChanged = new AtomicBoolean();

  /** The latest state of each history that has grown. */
  private static final class Growth {
    final Long2LongHashMap lengths = new Long2LongHashMap(-1);
    final Long2LongHashMap aliveMicros = new Long2LongHashMap(-1);
  }

  @Override
  public synchronized void historyGrew(String run, long history, long length, long aliveMicros) {
    filling.lengths.put(history, Math.max(length, filling.lengths.get(history)));
    filling.aliveMicros.put(
        history, Math.max(Math.max(aliveMicros, 0), filling.aliveMicros.get(history)));
    wake();
  }

  void runChanged() {
    runChanged.set(true);
    wake();
  }

  synchronized void wake() {
    if (!woken) {
      woken = true;
      notifyAll();
    }
  }

  /** Passes on the growth since the last call. */
  void drainInto(Checker checker) {
    Growth taken;
    synchronized (this) {
      woken = false;
      if (filling.lengths.isEmpty()) {
        return;
      }
      taken = filling;
      filling = spare;
      spare = taken;
      lastInputNanos = System.nanoTime();
    }
    try {
      taken.lengths.forEachLong(
          (history, length) ->
              checker.historyGrew(history, length, taken.aliveMicros.get(history)));
    } finally {
      taken.lengths.clear();
      taken.aliveMicros.clear();
    }
  }

  synchronized boolean takeRunChanged() {
    boolean changed = runChanged.getAndSet(false);
    if (changed) {
      lastInputNanos = System.nanoTime();
    }
    return changed;
  }

  synchronized boolean hasInput() {
    return runChanged.get() || !filling.lengths.isEmpty();
  }

  synchronized long quietNanos() {
    return System.nanoTime() - lastInputNanos;
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops, and an early return does no harm.
  synchronized void await(long timeoutMillis) throws InterruptedException {
    if (!woken) {
      wait(timeoutMillis);
    }
  }
}
