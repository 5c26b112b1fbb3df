package io.cutwatch.curator;

import io.cutwatch.history.Caveats;
import io.cutwatch.probe.Probe;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.PathUtils;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * The node under which a client keeps its stamps. ZooKeeper has no id for an ensemble, so this
 * node's creation tells one ensemble or chroot from another. Thread-safe.
 */
final class StampRoot {
  final CuratorFramework client;
  final String path;
  private volatile @Nullable String creation;

  StampRoot(CuratorFramework client, String path) {
    this.client = client;
    this.path = PathUtils.validatePath(path);
  }

  /** Reads the node the first time, which takes as long as the client's retries do. */
  void declareScope(Probe probe, String flag, String keyPrefix) throws Exception {
    String known = creation;
    if (known == null) {
      Stat stat = client.checkExists().forPath(path);
      if (stat == null) {
        return;
      }
      known = stat.getCzxid() + " " + stat.getCtime();
      creation = known;
    }
    // Clients of one ensemble have other nodes if they have other namespaces.
    String keys = keyPrefix + " " + ZKPaths.makePath(client.getNamespace(), path);
    probe.flag(Caveats.scope(flag, keys, known));
  }
}
