package io.cutwatch.curator;

import io.cutwatch.probe.Probe;
import java.util.Objects;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderSelectorListener;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.Lease;
import org.apache.curator.utils.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a flag true while this process holds one of Curator's recipes, and passes a stamp through
 * ZooKeeper from each holder to the next. The flag's key is the recipe's path, with the client's
 * namespace. Thread-safe: make one for each client.
 *
 * <pre>{@code
 * var ownership = new CuratorOwnership(probe, client);
 * LeaderLatch latch = ownership.latch("leader", "/election", id);
 * InterProcessLock lock = ownership.lock("lock", path, new InterProcessMutex(client, path));
 * // two-leaders: leader[$path]@$a AND leader[$path]@$b WHILE ALIVE
 * }</pre>
 */
public final class CuratorOwnership {
  /** A flag belongs to its probe, and a process may hold one path through several clients. */
  private static final HoldCounts COUNTS = new HoldCounts();

  private final Probe probe;
  private final CuratorFramework client;
  private final String stampRoot;

  /** Keeps the stamps under {@code /cutwatch}, in the client's namespace. */
  public CuratorOwnership(Probe probe, CuratorFramework client) {
    this(probe, client, "/cutwatch");
  }

  /**
   * @param stampRoot the node under which stamps are kept: the same in every process, and outside
   *     every recipe's path
   */
  public CuratorOwnership(Probe probe, CuratorFramework client, String stampRoot) {
    this.probe = probe;
    this.client = client;
    this.stampRoot = PathUtils.validatePath(stampRoot);
  }

  /** A new latch, whose flag is true while {@link LeaderLatch#hasLeadership} is. */
  public LeaderLatch latch(String flag, String path, String id) {
    return latch(flag, path, id, LeaderLatch.CloseMode.SILENT);
  }

  /** A new latch, whose flag is true while {@link LeaderLatch#hasLeadership} is. */
  public LeaderLatch latch(String flag, String path, String id, LeaderLatch.CloseMode closeMode) {
    return probe.isEnabled()
        ? new StampedLatch(client, path, id, closeMode, resource(flag, path))
        : new LeaderLatch(client, path, id, closeMode);
  }

  /** Wraps the listener of a selector. The flag is true throughout its {@code takeLeadership}. */
  public LeaderSelectorListener selectorListener(
      String flag, String path, LeaderSelectorListener application) {
    return probe.isEnabled()
        ? new SelectorListener(application, resource(flag, path), client)
        : application;
  }

  /**
   * Wraps a lock. The flag is true from an acquire to its release, whatever becomes of the session.
   * Give the two halves of a read-write lock the same path, and different flags.
   */
  public InterProcessLock lock(String flag, String path, InterProcessLock lock) {
    return probe.isEnabled() ? new StampedLock(lock, resource(flag, path)) : lock;
  }

  /**
   * Wraps a lease that a semaphore has just given. The flag is true until it is closed. Null, which
   * a timed acquire gives when its time runs out, stays null.
   */
  public @Nullable Lease lease(String flag, String path, @Nullable Lease lease) {
    return lease == null || !probe.isEnabled()
        ? lease
        : StampedLease.of(lease, resource(flag, path));
  }

  private Resource resource(String flag, String path) {
    // Older releases of Curator give null after usingNamespace(null).
    String namespace = Objects.requireNonNullElse(client.getNamespace(), "");
    String key = (namespace.isEmpty() ? "" : "/" + namespace) + PathUtils.validatePath(path);
    ReleaseStamps stamps = new ReleaseStamps(probe, client, stampRoot);
    return new Resource(path, stamps, new HoldCounts.Key(probe.keyedFlag(flag), key), COUNTS);
  }
}
