package io.cutwatch.checker.index;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Heap that all the watches of a run share for one purpose. It only spares work: whoever is refused
 * gets the same answer from the disk. Thread-safe.
 */
public final class HeapAllowance {
  private final AtomicLong used = new AtomicLong();
  private volatile long limit;

  void resize(long bytes) {
    limit = bytes;
  }

  public long used() {
    return used.get();
  }

  boolean isScarce() {
    return used.get() > limit / 2;
  }

  public Lease newLease() {
    return new Lease();
  }

  /** One holder's part, for one thread at a time. */
  public final class Lease {
    private long held;

    private Lease() {}

    /** Has so many bytes from now on, or returns false and keeps what it had. */
    public boolean hold(long bytes) {
      long more = bytes - held;
      if (more != 0 && used.addAndGet(more) > limit && more > 0) {
        used.addAndGet(-more);
        return false;
      }
      held = bytes;
      return true;
    }

    public void release() {
      hold(0);
    }
  }
}
