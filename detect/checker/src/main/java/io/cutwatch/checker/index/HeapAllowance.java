package io.cutwatch.checker.index;

/**
 * Heap that all the watches of a run share for one purpose. It only spares work: whoever is refused
 * gets the same answer from the disk. Thread-safe.
 */
public final class HeapAllowance {
  private volatile long used;
  private volatile long limit;

  void resize(long bytes) {
    limit = bytes;
  }

  public long used() {
    return used;
  }

  private synchronized boolean change(long more) {
    long next = used + more;
    if (more > 0 && next > limit) {
      return false;
    }
    used = next;
    return true;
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
      if (bytes != held && !change(bytes - held)) {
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
