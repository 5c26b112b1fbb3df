package io.cutwatch.curator;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ownership.OwnedFlag;
import java.util.Objects;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderSelectorListener;
import org.apache.curator.framework.recipes.locks.InterProcessLock;
import org.apache.curator.framework.recipes.locks.InterProcessMutex;
import org.apache.curator.framework.recipes.locks.InterProcessReadWriteLock;
import org.apache.curator.framework.recipes.locks.InterProcessSemaphoreMutex;
import org.apache.curator.framework.recipes.locks.Lease;
import org.apache.curator.utils.PathUtils;
import org.apache.curator.utils.ZKPaths;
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
  /** Where a semaphore keeps its holders' nodes, under its path. */
  private static final String LEASES = "leases";

  private final Probe probe;
  private final CuratorFramework client;
  private final StampRoot stampRoot;
  private final String keyPrefix;

  /** Keeps the stamps under {@code /cutwatch}, in the client's namespace. */
  public CuratorOwnership(Probe probe, CuratorFramework client) {
    this(probe, client, "/cutwatch");
  }

  /**
   * @param stampRoot the node under which stamps are kept: the same in every process, and outside
   *     every recipe's path
   */
  public CuratorOwnership(Probe probe, CuratorFramework client, String stampRoot) {
    this(probe, new StampRoot(client, stampRoot), "");
  }

  private CuratorOwnership(Probe probe, StampRoot stampRoot, String keyPrefix) {
    this.probe = probe;
    this.client = stampRoot.client;
    this.stampRoot = stampRoot;
    this.keyPrefix = keyPrefix;
  }

  /** A copy whose keys start with this text, to tell one path of two ensembles or chroots apart. */
  public CuratorOwnership withKeyPrefix(String prefix) {
    return new CuratorOwnership(probe, stampRoot, prefix);
  }

  /** A new latch, whose flag is true while {@link LeaderLatch#hasLeadership} is. */
  public LeaderLatch latch(String flag, String path, String id) {
    return latch(flag, path, id, LeaderLatch.CloseMode.SILENT);
  }

  /** A new latch, whose flag is true while {@link LeaderLatch#hasLeadership} is. */
  public LeaderLatch latch(String flag, String path, String id, LeaderLatch.CloseMode closeMode) {
    return probe.isEnabled()
        ? new StampedLatch(client, path, id, closeMode, exclusive(flag, path))
        : new LeaderLatch(client, path, id, closeMode);
  }

  /** Wraps the listener of a selector. The flag is true throughout its {@code takeLeadership}. */
  public LeaderSelectorListener selectorListener(
      String flag, String path, LeaderSelectorListener application) {
    return probe.isEnabled()
        ? new SelectorListener(application, exclusive(flag, path), client)
        : application;
  }

  /**
   * Wraps a lock. The flag is true from an acquire to its release, whatever becomes of the session.
   * Give the two halves of a read-write lock the same path, and different flags.
   */
  public InterProcessLock lock(String flag, String path, InterProcessLock lock) {
    if (!probe.isEnabled()) {
      return lock;
    }
    boolean isMutex =
        lock instanceof InterProcessMutex && !(lock instanceof InterProcessReadWriteLock.ReadLock);
    Resource resource =
        lock instanceof InterProcessSemaphoreMutex
            ? resource(flag, path, ZKPaths.makePath(path, LEASES), /* isExclusive= */ true)
            : resource(flag, path, path, isMutex);
    return StampedLock.of(lock, resource);
  }

  /**
   * Wraps a lease that a semaphore has just given. The flag is true until it is closed. Null, which
   * a timed acquire gives when its time runs out, stays null.
   */
  public @Nullable Lease lease(String flag, String path, @Nullable Lease lease) {
    return lease == null || !probe.isEnabled()
        ? lease
        : StampedLease.of(
            lease, resource(flag, path, ZKPaths.makePath(path, LEASES), /* isExclusive= */ false));
  }

  private Resource exclusive(String flag, String path) {
    return resource(flag, path, path, /* isExclusive= */ true);
  }

  private Resource resource(String flag, String path, String queue, boolean isExclusive) {
    // Older releases of Curator give null after usingNamespace(null).
    String namespace = Objects.requireNonNullElse(client.getNamespace(), "");
    String key = (namespace.isEmpty() ? "" : "/" + namespace) + PathUtils.validatePath(path);
    OwnedFlag owned = new OwnedFlag(probe.keyedFlag(flag), keyPrefix + key);
    StampNode stamps = new StampNode(client, stampRoot.path, path);
    Resource.Scope scope = () -> stampRoot.declareScope(probe, flag, keyPrefix);
    return new Resource(probe, client, owned, scope, stamps, queue, isExclusive);
  }
}
