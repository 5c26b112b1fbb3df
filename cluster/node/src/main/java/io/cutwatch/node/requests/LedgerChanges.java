package io.cutwatch.node.requests;

import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Lets threads wait for a run to change in the ledger. */
public final class LedgerChanges implements LedgerListener, AutoCloseable {
  private record Waiter(String run, Semaphore news) {}

  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  @Override
  public void runChanged(String run) {
    for (Waiter waiter : waiters) {
      if (waiter.run.equals(run)) {
        waiter.news.release();
      }
    }
  }

  @Override
  public void detectionsAdded(String run) {
    runChanged(run);
  }

  /** A snapshot of another ledger may have replaced any run. */
  @Override
  public void clusterChanged() {
    waiters.forEach(waiter -> waiter.news.release());
  }

  /** Waits until a condition on one run holds. Returns false if the time ran out. */
  boolean await(String run, BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var waiter = new Waiter(run, new Semaphore(0));
    waiters.add(waiter);
    try {
      do {
        waiter.news.drainPermits();
        if (closed) {
          throw new UnavailableException("the node has stopped");
        }
        if (condition.getAsBoolean()) {
          return true;
        }
      } while (awaitNews(waiter, deadlineNanos));
      return false;
    } finally {
      waiters.remove(waiter);
    }
  }

  private static boolean awaitNews(Waiter waiter, long deadlineNanos) {
    try {
      long leftNanos = deadlineNanos - System.nanoTime();
      return leftNanos > 0 && waiter.news.tryAcquire(leftNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    }
  }

  @Override
  public void close() {
    closed = true;
    clusterChanged();
  }
}
