package io.cutwatch.curator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.Probe;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ThreadUtils;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/**
 * The stamps that holders leave as they release. Each recipe has one node for them, one to a line.
 * It lies outside the recipe's path, where every child is taken for a contender and an empty parent
 * is deleted. A failure is logged and never thrown. Thread-safe.
 */
final class ReleaseStamps {
  private static final System.Logger LOG = System.getLogger("io.cutwatch.curator");
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * A latch calls from ZooKeeper's event thread, without which an expired session is never
   * replaced. So the client's retries, which may be endless, run here, under a time limit.
   */
  private static final ExecutorService CALLS =
      Executors.newCachedThreadPool(ThreadUtils.newGenericThreadFactory("cutwatch-curator"));

  /**
   * @param session the one in which the stamps were read, or empty if they could not be
   */
  record Accepted(List<String> stamps, OptionalLong session) {}

  private final Probe probe;
  private final CuratorFramework client;
  private final String root;

  ReleaseStamps(Probe probe, CuratorFramework client, String root) {
    this.probe = probe;
    this.client = client;
    this.root = root;
  }

  /** Accepts what earlier holders left. */
  Accepted accept(String path) {
    String node = nodeFor(path);
    Optional<Accepted> found =
        attempt(
            "read",
            node,
            () ->
                new Accepted(read(node, new Stat()).orElse(List.of()), OptionalLong.of(session())));
    found.ifPresentOrElse(
        accepted -> accepted.stamps().forEach(probe::acceptText), () -> probe.acceptText(null));
    return found.orElse(new Accepted(List.of(), OptionalLong.empty()));
  }

  /**
   * Leaves a stamp in place of those that were accepted, which it covers. Any others stay: they are
   * of holders that shared the resource with this one.
   */
  void leave(String path, Accepted accepted) {
    String node = nodeFor(path);
    String stamp = probe.stampText();
    attempt("write", node, () -> replace(node, accepted, stamp));
  }

  /** Returns whether the stamp was written. */
  private boolean replace(String node, Accepted accepted, String stamp) throws Exception {
    while (true) {
      Stat stat = new Stat();
      Optional<List<String>> stored = read(node, stat);
      if (accepted.session().isPresent() && accepted.session().getAsLong() != session()) {
        // The session's expiry freed the resource. No successor had to wait for this release.
        return false;
      }
      Set<String> stamps = new LinkedHashSet<>(stored.orElse(List.of()));
      accepted.stamps().forEach(stamps::remove);
      stamps.add(stamp);
      byte[] data = String.join("\n", stamps).getBytes(UTF_8);
      try {
        if (stored.isPresent()) {
          client.setData().withVersion(stat.getVersion()).forPath(node, data);
        } else {
          client.create().creatingParentsIfNeeded().forPath(node, data);
        }
        return true;
      } catch (KeeperException.BadVersionException | KeeperException.NodeExistsException e) {
        LOG.log(System.Logger.Level.DEBUG, "another holder wrote {0} first", node);
      }
    }
  }

  private Optional<List<String>> read(String node, Stat stat) throws Exception {
    try {
      byte[] data = client.getData().storingStatIn(stat).forPath(node);
      return Optional.of(data == null ? List.of() : new String(data, UTF_8).lines().toList());
    } catch (KeeperException.NoNodeException e) {
      return Optional.empty();
    }
  }

  private long session() throws Exception {
    return client.getZookeeperClient().getZooKeeper().getSessionId();
  }

  private String nodeFor(String path) {
    return ZKPaths.makePath(root, URLEncoder.encode(path, UTF_8));
  }

  /** Keeps an interrupt for later: a selector is closed by one, and still hands over. */
  private static <T> Optional<T> attempt(String verb, String node, Callable<T> call) {
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    Future<T> result = CALLS.submit(call);
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return Optional.of(result.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS));
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    } catch (ExecutionException | TimeoutException e) {
      result.cancel(true);
      LOG.log(
          System.Logger.Level.WARNING,
          "cutwatch: could not %s the stamps in %s, so this handover may look like an overlap"
              .formatted(verb, node),
          e);
      return Optional.empty();
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
