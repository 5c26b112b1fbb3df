package io.cutwatch.curator;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.framework.recipes.locks.InterProcessSemaphoreMutex;
import org.jspecify.annotations.Nullable;

/** A lock that holds its resource from the outermost acquire to the outermost release. */
final class StampedLock implements InterProcessLock {
  private record Entered(Resource.Hold hold, int depth, StampedLock wrapper) {}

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
            ? new Entered(resource.acquired(), 1, this)
            : new Entered(outer.hold(), outer.depth() + 1, outer.wrapper()));
  }

  @Override
  public void release() throws Exception {
    Grant ending = ending();
    Entered entered = ENTERED.remove(ending);
    if (entered != null && entered.depth() > 1) {
      ENTERED.put(ending, new Entered(entered.hold(), entered.depth() - 1, entered.wrapper()));
    } else if (entered != null) {
      entered.hold().release();
    }
    lock.release();
  }

  /** Each thread has its own, since several may hold a lock that is made of read locks. */
  private Grant grant() {
    return new Grant(lock, resource.flag(), Thread.currentThread());
  }

  private Grant ending() {
    Grant own = grant();
    return ENTERED.containsKey(own)
        ? own
        : ENTERED.entrySet().stream()
            .filter(other -> own.isOfSameLock(other.getKey()) && mayEnd(other.getValue()))
            .map(Map.Entry::getKey)
            .findAny()
            .orElse(own);
  }

  /** Only a mutex and a semaphore say whether Curator lets this thread release another's hold. */
  private boolean mayEnd(Entered ofAnotherThread) {
    return lock instanceof InterProcessSemaphoreMutex
        || (!(lock instanceof InterProcessMutex) && equals(ofAnotherThread.wrapper()));
  }

  @Override
  public boolean isAcquiredInThisProcess() {
    return lock.isAcquiredInThisProcess();
  }
}
