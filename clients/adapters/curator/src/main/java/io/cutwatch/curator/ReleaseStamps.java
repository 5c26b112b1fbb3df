package io.cutwatch.curator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.Probe;
import java.net.URLEncoder;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.imps.CuratorFrameworkState;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * The stamps that holders leave as they release. Each recipe has one node for them, and a stamp is
 * the name of a child, so leaving one needs no read and can be repeated. The node lies outside the
 * recipe's path, where every child is taken for a contender and an empty parent is deleted.
 * Thread-safe.
 */
final class ReleaseStamps {
  private static final System.Logger LOG = System.getLogger("io.cutwatch.curator");

  /** No stamp is one byte long, so the probe records a gap for this. */
  private static final byte[] LOST_STAMP = {0};

  /**
   * @param session the one that holds the resource, or null if the client had none
   * @param stamps what earlier holders left, or null if that could not be read
   */
  record Found(@Nullable ZooKeeper session, @Nullable List<String> stamps) {}

  private final Probe probe;
  private final CuratorFramework client;
  private final String root;

  ReleaseStamps(Probe probe, CuratorFramework client, String root) {
    this.probe = probe;
    this.client = client;
    this.root = root;
  }

  /** Call this as the resource is granted. */
  StampRead startReading(String path) {
    String node = nodeFor(path);
    return new StampRead(node, client.getZookeeperClient()::getZooKeeper, () -> read(node));
  }

  private List<String> read(String node) throws Exception {
    while (true) {
      try {
        try {
          return client.getChildren().forPath(node);
        } catch (KeeperException.NoNodeException e) {
          client.create().creatingParentsIfNeeded().forPath(node, new byte[0]);
          return List.of();
        }
      } catch (KeeperException.NodeExistsException | KeeperException.ConnectionLossException e) {
        LOG.log(System.Logger.Level.DEBUG, "reading " + node + " again", e);
      }
    }
  }

  void accept(Found found) {
    List<String> stamps = found.stamps();
    if (stamps == null) {
      probe.accept(LOST_STAMP);
    } else {
      stamps.forEach(probe::acceptText);
    }
  }

  /**
   * Leaves a stamp in place of those that were accepted, which it covers. Any others stay: they are
   * of holders that shared the resource with this one.
   *
   * <p>This does not wait. ZooKeeper keeps the order of a session's requests, so the stamp is there
   * before the recipe's own delete, or the client's close, frees the resource. A session that has
   * expired writes nothing, and rightly: no successor had to wait for this release.
   */
  void leave(String path, Found found) {
    ZooKeeper session = found.session();
    if (session != null) {
      List<String> accepted = found.stamps();
      write(
          session,
          ZKPaths.makePath(client.getNamespace(), nodeFor(path)),
          probe.stampText(),
          accepted == null ? List.of() : accepted);
    }
  }

  /**
   * Curator's own background calls would be retried in no order. This one is queued again before
   * Curator hears that the delete behind it failed too.
   */
  private void write(ZooKeeper session, String node, String stamp, List<String> covered) {
    session.create(
        ZKPaths.makePath(node, stamp),
        new byte[0],
        ZooDefs.Ids.READ_ACL_UNSAFE, // It has no data. The parent says who may list or delete it.
        CreateMode.PERSISTENT,
        (result, child, unused, name) -> {
          Code code = Code.get(result);
          if (code == Code.CONNECTIONLOSS) {
            if (client.getState() == CuratorFrameworkState.STARTED) {
              write(session, node, stamp, covered);
            }
          } else if (code != Code.OK && code != Code.NODEEXISTS && code != Code.SESSIONEXPIRED) {
            LOG.log(
                System.Logger.Level.WARNING,
                "cutwatch: could not leave a stamp in {0} ({1}), so this handover may look like an"
                    + " overlap",
                node,
                code);
          }
        },
        null);
    for (String older : covered) {
      if (!older.equals(stamp)) {
        session.delete(ZKPaths.makePath(node, older), -1, (result, child, unused) -> {}, null);
      }
    }
  }

  private String nodeFor(String path) {
    return ZKPaths.makePath(root, URLEncoder.encode(path, UTF_8));
  }
}
