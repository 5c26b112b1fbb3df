package io.cutwatch.node.requests;

import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Lets threads wait for the ledger to change. */
public final class LedgerChanges implements LedgerListener, AutoCloseable {
  private long count;
  private boolean closed;

  @Override
  public synchronized void runChanged(String run) {
    count++;
    notifyAll();
  }

  @Override
  public void detectionsAdded(String run) {
    runChanged(run);
  }

  /** Waits until a condition on the ledger holds. Returns false if the time ran out. */
  boolean await(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      long seen = count();
      if (condition.getAsBoolean()) {
        return true;
      }
      if (!awaitChange(seen, deadlineNanos)) {
        return false;
      }
    }
  }

  private synchronized long count() {
    if (closed) {
      throw new UnavailableException("the node has stopped");
    }
    return count;
  }

  private synchronized boolean awaitChange(long seen, long deadlineNanos) {
    try {
      for (long left; (left = deadlineNanos - System.nanoTime()) > 0; ) {
        if (count != seen) {
          return true;
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
      return false;
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    runChanged("");
  }
}
