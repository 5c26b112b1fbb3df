package io.cutwatch.curator;

import java.io.EOFException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.listen.StandardListenerManager;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;
import org.jspecify.annotations.Nullable;

/**
 * A latch that changes its flag before the application can see a change of leadership. A listener
 * would not do: Curator calls listeners in no order, and on closing deletes its node before it
 * calls any. Curator changes leadership, and calls its listeners, under this object's monitor.
 */
final class StampedLatch extends LeaderLatch {
  private final StandardListenerManager<LeaderLatchListener> application =
      StandardListenerManager.standard();
  private volatile boolean leading;

  /** The last thing that the listeners were told was {@code isLeader}. */
  private boolean announced;

  private final Resource resource;

  /** Rises at each change of leadership, so that a reading that outlasts its own is dropped. */
  private long changes;

  /** Outlives a suspended connection, which ends the leadership but leaves the node in place. */
  private Resource.@Nullable Hold latest;

  StampedLatch(
      CuratorFramework client, String path, String id, CloseMode closeMode, Resource resource) {
    super(client, path, id, closeMode);
    this.resource = resource;
    super.addListener(
        new LeaderLatchListener() {
          @Override
          public void isLeader() {
            elected();
          }

          @Override
          public void notLeader() {
            deposed();
          }
        });
  }

  /** This is ZooKeeper's event thread, which must not wait, so the leadership is held back. */
  private synchronized void elected() {
    long election = ++changes;
    Resource.THREADS.execute(() -> lead(election, resource.granted()));
  }

  private synchronized void lead(long election, Resource.Hold hold) {
    if (election == changes) {
      hold.raiseFlag();
      latest = hold;
      leading = true;
      announced = true;
      application.forEach(LeaderLatchListener::isLeader);
      notifyAll();
    }
  }

  /** After a suspension the stamp arrives only if the session survives, as the node does. */
  private synchronized void deposed() {
    stopLeading();
    if (announced) {
      announced = false;
      application.forEach(LeaderLatchListener::notLeader);
      if (latest != null) {
        latest.suspend();
      }
    }
  }

  private void stopLeading() {
    leading = false;
    changes++;
    if (latest != null) {
      latest.lowerFlag();
    }
  }

  @Override
  public synchronized void close(CloseMode closeMode) throws IOException {
    Objects.requireNonNull(closeMode, "closeMode cannot be null");
    stopLeading();
    if (latest != null) {
      latest.release();
      latest = null;
    }
    super.close(closeMode);
  }

  /** Curator's own does not ask {@link #hasLeadership}. */
  @Override
  public synchronized void await() throws InterruptedException, EOFException {
    while (getState() == State.STARTED && !hasLeadership()) {
      wait();
    }
    if (getState() != State.STARTED) {
      throw new EOFException();
    }
  }

  @Override
  public boolean hasLeadership() {
    return leading && super.hasLeadership();
  }

  @Override
  public void addListener(LeaderLatchListener listener) {
    application.addListener(listener);
  }

  @Override
  public void addListener(LeaderLatchListener listener, Executor executor) {
    application.addListener(listener, executor);
  }

  @Override
  public void removeListener(LeaderLatchListener listener) {
    application.removeListener(listener);
  }
}
