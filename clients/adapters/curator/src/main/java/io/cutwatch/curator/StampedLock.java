package io.cutwatch.curator;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.jspecify.annotations.Nullable;

/** A lock that holds its resource from the outermost acquire to the outermost release. */
final class StampedLock implements InterProcessLock {
  private record Entered(Resource.Hold hold, int depth) {}

  private static final System.Logger LOG = System.getLogger("io.cutwatch.curator");
  private static final Map<Grant, Entered> ENTERED = new ConcurrentHashMap<>();

  private final InterProcessLock lock;
  private final Resource resource;
  private final boolean isOfAnyThread;

  /**
   * @param isOfAnyThread whether a thread may release what another has acquired
   */
  StampedLock(InterProcessLock lock, Resource resource, boolean isOfAnyThread) {
    this.isOfAnyThread = isOfAnyThread;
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
    Grant own = grant();
    Optional<Grant> ending = ENTERED.containsKey(own) ? Optional.of(own) : grantOfAnotherThread();
    if (ending.isEmpty() || ending.get().equals(own) || isOfAnyThread) {
      ending.ifPresent(StampedLock::exit);
      lock.release();
      return;
    }
    // Curator may refuse, so the flag stays true until it has agreed.
    lock.release();
    exit(ending.get());
    LOG.log(
        System.Logger.Level.WARNING,
        "cutwatch: another thread released {0}, so its flag fell late. Wrap it with lockOfAnyThread",
        resource.flag().key());
  }

  private static void exit(Grant grant) {
    Entered entered = ENTERED.remove(grant);
    if (entered != null && entered.depth() > 1) {
      ENTERED.put(grant, new Entered(entered.hold(), entered.depth() - 1));
    } else if (entered != null) {
      entered.hold().release();
    }
  }

  /** Each thread has its own, since several may hold a lock that is made of read locks. */
  private Grant grant() {
    return new Grant(lock, resource.flag(), Thread.currentThread());
  }

  private Optional<Grant> grantOfAnotherThread() {
    return ENTERED.keySet().stream().filter(grant()::isOfSameLock).findAny();
  }

  @Override
  public boolean isAcquiredInThisProcess() {
    return lock.isAcquiredInThisProcess();
  }
}
