package io.cutwatch.node.checking;

import io.cutwatch.ledger.Run;
import io.cutwatch.store.GrowthListener;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** What other threads leave for a checker's thread. Offering never waits for the checker. */
final class Inbox implements GrowthListener {
  private Growth filling = new Growth();
  private Growth spare = new Growth();
  private boolean woken;

  /** Woken by something other than growth. */
  private boolean called;

  private long lastInputNanos = System.nanoTime();
  private @Nullable Run run;
  private boolean runChanged;

  /** Takes the news of a history. */
  interface Reader {
    void historyGrew(long history, long length, long aliveMicros);
  }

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
    rouse();
  }

  synchronized void runIsNow(Run latest) {
    if (!latest.equals(run)) {
      run = latest;
      repeatRun();
    }
  }

  /** For a checker that starts again. */
  synchronized void repeatRun() {
    runChanged = true;
    lastInputNanos = System.nanoTime();
    wake();
  }

  synchronized void wake() {
    if (!called) {
      called = true;
      ring();
    }
  }

  private void rouse() {
    if (!woken) {
      ring();
    }
  }

  private void ring() {
    woken = true;
    notifyAll();
  }

  /** Passes on the growth since the last call. */
  void drainInto(Reader reader) {
    Growth taken;
    synchronized (this) {
      woken = false;
      called = false;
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
          (history, length) -> reader.historyGrew(history, length, taken.aliveMicros.get(history)));
    } finally {
      taken.lengths.clear();
      taken.aliveMicros.clear();
    }
  }

  /** The run as the ledger has it, or null if it has not changed since the last call. */
  synchronized @Nullable Run takeRun() {
    Run changed = runChanged ? run : null;
    runChanged = false;
    return changed;
  }

  synchronized boolean hasInput() {
    return runChanged || !filling.lengths.isEmpty();
  }

  synchronized long quietNanos() {
    return System.nanoTime() - lastInputNanos;
  }

  /** Waits so long, however much the histories grow, unless it is woken for anything else. */
  synchronized void doze(Duration time) throws InterruptedException {
    long endNanos = System.nanoTime() + time.toNanos();
    for (long left = time.toNanos(); !called && left > 0; left = endNanos - System.nanoTime()) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops, and an early return does no harm.
  synchronized void await(long timeoutMillis) throws InterruptedException {
    if (!woken) {
      wait(timeoutMillis);
    }
  }
}
