package io.cutwatch.curator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.Probe;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.CuratorListener;
import org.apache.curator.framework.listen.Listenable;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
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

  /**
   * @param session the one that holds the resource, or null if the client had none
   * @param stamps what earlier holders left, or null if that could not be read
   */
  record Found(@Nullable ZooKeeper session, @Nullable List<String> stamps) {}

  private final Probe probe;
  private final CuratorFramework client;
  private final Listenable<CuratorListener> clientEvents;
  private final String root;

  ReleaseStamps(Probe probe, CuratorFramework client, String root) {
    this.probe = probe;
    this.client = client;
    this.clientEvents = ClientEvents.of(client);
    this.root = root;
  }

  /** Call this as the resource is granted. */
  StampRead startReading(String path) {
    String node = nodeFor(path);
    return new StampRead(node, client.getZookeeperClient()::getZooKeeper, () -> read(path));
  }

  private List<String> read(String path) throws Exception {
    while (true) {
      try {
        List<String> stamps = new ArrayList<>(readOrCreate(nodeFor(path)));
        for (String node : nodesOfOtherNamespaces(path)) {
          stamps.addAll(readIfPresent(node));
        }
        return stamps;
      } catch (KeeperException.NodeExistsException | KeeperException.ConnectionLossException e) {
        LOG.log(System.Logger.Level.DEBUG, "reading the stamps of " + path + " again", e);
      }
    }
  }

  private List<String> readOrCreate(String node) throws Exception {
    try {
      return client.getChildren().forPath(node);
    } catch (KeeperException.NoNodeException e) {
      client.create().creatingParentsIfNeeded().forPath(node, new byte[0]);
      return List.of();
    }
  }

  /** It takes no rights to learn that a node is absent. */
  private List<String> readIfPresent(String absoluteNode) throws Exception {
    try {
      return client.usingNamespace(null).getChildren().forPath(absoluteNode);
    } catch (KeeperException.NoNodeException e) {
      return List.of();
    }
  }

  /** A client writes only in its own namespace, which may be any ancestor of the recipe's path. */
  private List<String> nodesOfOtherNamespaces(String path) {
    String whole = ZKPaths.makePath(client.getNamespace(), path);
    List<String> nodes = new ArrayList<>();
    for (int slash = 0; slash >= 0; slash = whole.indexOf('/', slash + 1)) {
      nodes.add(ZKPaths.makePath(whole.substring(0, slash), nodeFor(whole.substring(slash))));
    }
    nodes.remove(ZKPaths.makePath(client.getNamespace(), nodeFor(path)));
    return nodes;
  }

  void accept(Found found) {
    List<String> stamps = found.stamps();
    if (stamps == null) {
      probe.acceptLost();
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
  @Nullable StampWrite leave(String path, Found found) {
    ZooKeeper session = found.session();
    if (session == null) {
      return null;
    }
    List<String> accepted = found.stamps();
    StampWrite write =
        new StampWrite(
            session,
            clientEvents,
            ZKPaths.makePath(client.getNamespace(), nodeFor(path)),
            probe.stampText(),
            accepted == null ? List.of() : accepted);
    write.start();
    return write;
  }

  private String nodeFor(String path) {
    return ZKPaths.makePath(root, URLEncoder.encode(path, UTF_8));
  }
}
