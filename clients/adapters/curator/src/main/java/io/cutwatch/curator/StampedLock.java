package io.cutwatch.curator;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.jspecify.annotations.Nullable;

/** A lock that holds its resource from the outermost acquire to the outermost release. */
final class StampedLock implements InterProcessLock {
  /** A depth of 0 is a hold that another thread is releasing, which the lock may yet refuse. */
  private record Entered(Resource.Hold hold, int depth) {
    Entered deeper() {
      if (depth == 0) {
        hold.raiseFlag();
      }
      return new Entered(hold, depth + 1);
    }

    Entered shallower() {
      if (depth == 1) {
        hold.release();
      }
      return new Entered(hold, Math.max(0, depth - 1));
    }
  }

  private static final Map<Grant, Entered> ENTERED = new ConcurrentHashMap<>();

  private final InterProcessLock lock;
  private final Resource resource;

  private StampedLock(InterProcessLock lock, Resource resource) {
    this.lock = lock;
    this.resource = resource;
  }

  /** A lock that keeps the flag already is not wrapped again, or it would be two holds. */
  static InterProcessLock of(InterProcessLock lock, Resource resource) {
    return lock instanceof StampedLock wrapped && wrapped.resource.flag().equals(resource.flag())
        ? lock
        : new StampedLock(lock, resource);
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
        outer == null || outer.depth() == 0 ? new Entered(resource.acquired(), 1) : outer.deeper());
  }

  @Override
  public void release() throws Exception {
    Grant own = grant();
    Optional<Grant> others =
        isHeld(own) || LockThreads.refusesOthers(lock) ? Optional.empty() : grantOfAnotherThread();
    if (others.isPresent()) {
      releaseFor(others.get());
    } else {
      ENTERED.computeIfPresent(own, (same, entered) -> unlessEnded(entered.shallower()));
      lock.release();
    }
  }

  /** The flag must fall before the lock is free, so it rises again if the lock refuses. */
  private void releaseFor(Grant holder) throws Exception {
    Entered left = ENTERED.computeIfPresent(holder, (same, entered) -> entered.shallower());
    try {
      lock.release();
    } catch (Exception e) {
      if (lock.isAcquiredInThisProcess()) {
        // Unless the holder has released it, or acquired it anew, meanwhile.
        ENTERED.computeIfPresent(holder, (same, now) -> now.equals(left) ? now.deeper() : now);
      }
      throw e;
    } finally {
      ENTERED.computeIfPresent(holder, (same, now) -> unlessEnded(now));
    }
  }

  private static @Nullable Entered unlessEnded(Entered entered) {
    return entered.depth() == 0 ? null : entered;
  }

  /** Each thread has its own, since several may hold a lock that is made of read locks. */
  private Grant grant() {
    return new Grant(lock, resource.flag(), Thread.currentThread());
  }

  private Optional<Grant> grantOfAnotherThread() {
    return ENTERED.keySet().stream()
        .filter(grant()::isOfSameLock)
        .filter(StampedLock::isHeld)
        .findAny();
  }

  private static boolean isHeld(Grant grant) {
    Entered entered = ENTERED.get(grant);
    return entered != null && entered.depth() > 0;
  }

  @Override
  public boolean isAcquiredInThisProcess() {
    return lock.isAcquiredInThisProcess();
  }
}
