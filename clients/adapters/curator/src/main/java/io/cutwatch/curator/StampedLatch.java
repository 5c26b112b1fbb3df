package io.cutwatch.curator;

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
 * calls any. Curator changes leadership under this object's monitor.
 */
final class StampedLatch extends LeaderLatch {
  private final StandardListenerManager<LeaderLatchListener> application =
      StandardListenerManager.standard();
  private volatile boolean leading;

  /** Outlives a suspended connection, which ends the leadership but leaves the node in place. */
  private Resource.@Nullable Hold latest;

  StampedLatch(
      CuratorFramework client, String path, String id, CloseMode closeMode, Resource resource) {
    super(client, path, id, closeMode);
    super.addListener(
        new LeaderLatchListener() {
          @Override
          public void isLeader() {
            latest = resource.acquired();
            leading = true;
            application.forEach(LeaderLatchListener::isLeader);
          }

          @Override
          public void notLeader() {
            leading = false;
            if (latest != null) {
              latest.lowerFlag();
            }
            application.forEach(LeaderLatchListener::notLeader);
          }
        });
  }

  @Override
  public synchronized void close(CloseMode closeMode) throws IOException {
    Objects.requireNonNull(closeMode, "closeMode cannot be null");
    leading = false;
    if (latest != null) {
      latest.release();
      latest = null;
    }
    super.close(closeMode);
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
