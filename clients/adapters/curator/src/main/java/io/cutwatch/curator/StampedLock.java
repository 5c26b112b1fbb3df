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

  private static final Map<Grant, Entered> ENTERED = new ConcurrentHashMap<>();

  private final InterProcessLock lock;
  private final Resource resource;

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
    Entered outer = ENTERED.get(grant());
    ENTERED.put(
        grant(),
        outer == null
            ? new Entered(resource.acquired(), 1)
            : new Entered(outer.hold(), outer.depth() + 1));
  }

  @Override
  public void release() throws Exception {
    Grant ending = ending();
    Entered entered = ENTERED.remove(ending);
    if (entered != null && entered.depth() > 1) {
      ENTERED.put(ending, new Entered(entered.hold(), entered.depth() - 1));
    } else if (entered != null) {
      entered.hold().release();
    }
    lock.release();
  }

  /** Each thread has its own, since several may hold a lock that is made of read locks. */
  private Grant grant() {
    return new Grant(lock, resource.flag(), Thread.currentThread());
  }

  /** A mutex, and each half of a read-write lock, belongs to a thread. Other locks need not. */
  private Grant ending() {
    Grant own = grant();
    return lock instanceof InterProcessMutex || ENTERED.containsKey(own)
        ? own
        : ENTERED.keySet().stream().filter(own::isOfSameLock).findAny().orElse(own);
  }

  @Override
  public boolean isAcquiredInThisProcess() {
    return lock.isAcquiredInThisProcess();
  }
}
