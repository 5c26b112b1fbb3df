package io.cutwatch.curator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.ownership.Handovers;
import io.cutwatch.probe.ownership.Handovers.Found;
import java.net.URLEncoder;
import java.util.ArrayList;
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
 * The entries that one recipe's holders leave. Each is the name of a child, so leaving one needs no
 * read. The node lies outside the recipe's path, where every child is taken for a contender and an
 * empty parent is deleted. Thread-safe.
 */
final class StampNode {
  private final CuratorFramework client;
  private final String root;
  private final String path;

  StampNode(CuratorFramework client, String root, String path) {
    this.client = client;
    this.root = root;
    this.path = path;
  }

  /** Takes as long as the client's retries do. */
  Found read(@Nullable Turn turn) throws Exception {
    String turnName = turn == null ? null : turn.name();
    List<String> own = entriesIn(client, nodeFor(path));
    // Only the first holder makes the node. The turn alone would not do: it starts again from
    // nothing whenever ZooKeeper has deleted the recipe's empty parent.
    boolean isFirst = own == null && create() && turn != null && turn.departures() == 0;
    Found near = new Found(own == null ? List.of() : own, turnName, false);
    if (near.isComplete()) {
      return near;
    }
    List<String> entries = new ArrayList<>(near.entries());
    for (String node : nodesOfOtherNamespaces()) {
      List<String> others = entriesIn(client.usingNamespace(null), node);
      if (others != null) {
        isFirst = false;
        entries.addAll(others);
      }
    }
    return new Found(entries, turnName, isFirst);
  }

  /** Null if the node is absent, which it takes no rights to learn. */
  private static @Nullable List<String> entriesIn(CuratorFramework client, String node)
      throws Exception {
    try {
      return client.getChildren().forPath(node);
    } catch (KeeperException.NoNodeException e) {
      return null;
    }
  }

  private boolean create() throws Exception {
    try {
      client.create().creatingParentsIfNeeded().forPath(nodeFor(path), new byte[0]);
      return true;
    } catch (KeeperException.NodeExistsException e) {
      return false;
    }
  }

  /** A client writes only in its own namespace, which may be any ancestor of the recipe's path. */
  private List<String> nodesOfOtherNamespaces() {
    String whole = ZKPaths.makePath(client.getNamespace(), path);
    List<String> nodes = new ArrayList<>();
    for (int slash = 0; slash >= 0; slash = whole.indexOf('/', slash + 1)) {
      nodes.add(ZKPaths.makePath(whole.substring(0, slash), nodeFor(whole.substring(slash))));
    }
    nodes.remove(ownNode());
    return nodes;
  }

  /**
   * Stores the entry in place of those that it covers. Any others stay: they are of holders that
   * shared the resource with this one.
   *
   * <p>This need not wait. ZooKeeper keeps the order of a session's requests, so the entry is there
   * before the recipe's own delete, or the client's close, frees the resource. A session that has
   * expired writes nothing, and rightly: no successor had to wait for this release.
   */
  void write(ZooKeeper session, String entry, List<String> covered) {
    session.create(
        ZKPaths.makePath(ownNode(), entry),
        new byte[0],
        ZooDefs.Ids.READ_ACL_UNSAFE, // It has no data. Its parent says who may list or delete it.
        CreateMode.PERSISTENT,
        (result, child, unused, name) -> {
          Code code = Code.get(result);
          if (code == Code.CONNECTIONLOSS && isOpen(session)) {
            // A lost connection drops the recipe's delete too, which Curator then sends again.
            write(session, entry, covered);
          } else if (code != Code.OK && code != Code.NODEEXISTS) {
            Handovers.warn(code + " for " + ownNode());
          }
        },
        null);
    for (String older : covered) {
      if (!older.equals(entry)) {
        session.delete(ZKPaths.makePath(ownNode(), older), -1, (result, child, unused) -> {}, null);
      }
    }
  }

  private boolean isOpen(ZooKeeper session) {
    return session.getState().isAlive() && client.getState() == CuratorFrameworkState.STARTED;
  }

  private String ownNode() {
    return ZKPaths.makePath(client.getNamespace(), nodeFor(path));
  }

  private String nodeFor(String recipe) {
    return ZKPaths.makePath(root, URLEncoder.encode(recipe, UTF_8));
  }
}
