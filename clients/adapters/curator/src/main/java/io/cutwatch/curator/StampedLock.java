package io.cutwatch.curator;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.jspecify.annotations.Nullable;

/** A lock that holds its resource from the outermost acquire to the outermost release. */
final class StampedLock implements InterProcessLock {
  private record Entered(Resource.Hold hold, int depth) {}

  private final InterProcessLock lock;
  private final Resource resource;
  private final Map<Object, Entered> owners = new ConcurrentHashMap<>();

  StampedLock(InterProcessLock lock, Resource resource) {
    this.lock = lock;
    this.resource = resource;
  }

  @Override
  public void acquire() throws Exception {
    lock.acquire();
    enter();
  }

  /** As in Curator, the time limits the wait for other holders, and not for the server. */
  @Override
  public boolean acquire(long time, @Nullable TimeUnit unit) throws Exception {
    boolean acquired = lock.acquire(time, unit);
    if (acquired) {
      enter();
    }
    return acquired;
  }

  private void enter() {
    Entered outer = owners.get(owner());
    owners.put(
        owner(),
        outer == null
            ? new Entered(resource.acquired(), 1)
            : new Entered(outer.hold(), outer.depth() + 1));
  }

  @Override
  public void release() throws Exception {
    Entered entered = owners.remove(owner());
    if (entered != null && entered.depth() > 1) {
      owners.put(owner(), new Entered(entered.hold(), entered.depth() - 1));
    } else if (entered != null) {
      entered.hold().release();
    }
    lock.release();
  }

  /** A mutex, and each half of a read-write lock, belongs to a thread. Other locks do not. */
  private Object owner() {
    return lock instanceof InterProcessMutex ? Thread.currentThread() : this;
  }

  @Override
  public boolean isAcquiredInThisProcess() {
    return lock.isAcquiredInThisProcess();
  }
}
