package io.cutwatch.curator;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ownership.Handovers;
import io.cutwatch.probe.ownership.Handovers.Found;
import io.cutwatch.probe.ownership.OwnedFlag;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * What a recipe guards, with the flag that says that this process holds it.
 *
 * @param queue the parent of the contenders' nodes
 * @param isExclusive whether it is known to have one holder at a time
 */
record Resource(
    Probe probe,
    CuratorFramework client,
    OwnedFlag flag,
    Scope scope,
    StampNode stamps,
    String queue,
    boolean isExclusive) {
  /** The client's retries may be endless, so they do not run on the application's threads. */
  static final ExecutorService THREADS =
      Executors.newCachedThreadPool(ThreadUtils.newGenericThreadFactory("cutwatch-curator"));

  /** As {@link StampRoot#declareScope}, for this flag. */
  interface Scope {
    void declare() throws Exception;
  }

  /** Call this once ZooKeeper has granted the resource, before the application is told. */
  Hold acquired() {
    Hold hold = granted();
    hold.raiseFlag();
    return hold;
  }

  /** Reads the earlier holders' stamps, for a hold whose flag is yet to rise. */
  Hold granted() {
    Hold hold = new Hold(this);
    Reading reading = Handovers.await(THREADS.submit(hold::read));
    if (reading != null) {
      hold.reading = reading;
    }
    return hold;
  }

  private record Reading(Found found, @Nullable Turn turn) {}

  /** One grant of the resource. Its callers make one call at a time. */
  static final class Hold {
    private final Resource resource;
    private volatile @Nullable ZooKeeper session;
    private Reading reading = new Reading(Found.NOTHING, null);
    private io.cutwatch.probe.@Nullable Hold ofFlag;

    private Hold(Resource resource) {
      this.resource = resource;
    }

    private Reading read() throws Exception {
      session = resource.client.getZookeeperClient().getZooKeeper();
      Stat queue = resource.client.checkExists().forPath(resource.queue);
      Turn turn = queue == null ? null : Turn.of(queue);
      Found found = resource.stamps.read(turn);
      resource.scope.declare();
      return new Reading(found, turn);
    }

    void raiseFlag() {
      Handovers.accept(resource.probe, List.of(reading.found()));
      ofFlag = resource.flag.addOwner(null);
    }

    void lowerFlag() {
      if (ofFlag != null) {
        ofFlag.close();
        ofFlag = null;
      }
    }

    /** Call this just before the recipe deletes its node. It does not wait. */
    void release() {
      Turn turn = reading.turn();
      leaveStamp(resource.isExclusive && turn != null ? turn.next().name() : null);
    }

    /** For a holder that keeps its node, and so may hold again in the same turn. */
    void suspend() {
      leaveStamp(null);
    }

    private void leaveStamp(@Nullable String nextTurn) {
      lowerFlag();
      ZooKeeper holding = session;
      if (holding != null) {
        List<String> covered = reading.found().inRunOf(resource.probe).entries();
        resource.stamps.write(holding, Handovers.entry(resource.probe, nextTurn), covered);
      }
    }
  }
}
