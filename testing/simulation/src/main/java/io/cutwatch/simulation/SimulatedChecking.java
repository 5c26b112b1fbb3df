package io.cutwatch.simulation;

import io.cutwatch.node.checking.CheckerHost;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.node.checking.MemoryAccount;
import io.cutwatch.node.checking.NodeContext;
import io.cutwatch.node.checking.Resumption;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.store.Store;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.GrowthListener;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Gives a node's real checking and committing its simulated surroundings. */
final class SimulatedChecking {
  private SimulatedChecking() {}

  /** The world says which nodes check, and draws which of them take themselves for the first. */
  static CheckerHost start(
      World world, SimulatedNode node, Store store, SimulatedReplica ledger, Checkers checkers) {
    Histories histories = new StoreHistories(world, node, store);
    var context =
        new NodeContext(
            new SimulatedScheduler(world, node.life),
            ledger,
            histories,
            new SavedJobs(world, node, histories),
            new MemoryAccount(
                (world.spreading.isEnabled() ? 6L * SimulatedSpreading.MAX_SHARES : 4L) << 20));
    var host =
        new CheckerHost(
            checkers,
            context,
            run -> run.name().equals(World.RUN) ? world.spreading.jobsOf(node, run) : Set.of(),
            job -> world.random.nextBoolean());
    host.start();
    return host;
  }

  private record SavedJobs(World world, SimulatedNode node, Histories histories)
      implements Resumption.SavedJobs {

    @Override
    public Resumption of(Job job, Runnable wake) {
      return new SimulatedResumption(world, node, job, histories, wake);
    }

    @Override
    public boolean saves() {
      return true;
    }

    @Override
    public boolean hasSaved(Job job) {
      return node.workspace(job).manifest != null;
    }

    @Override
    public void release(Job job) {}

    @Override
    public void erase(String run) {}
  }

  private record StoreHistories(World world, SimulatedNode node, Store store) implements Histories {
    @Override
    public void mirror(String run, boolean wanted) {
      store.mirror(run, wanted);
    }

    @Override
    public void list(String run, GrowthListener into) {
      store.histories(run, into);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A fetch may fail.
    public void read(String run, long history, long offset, byte[] into, int length) {
      try {
        store.read(run, history, offset, into, length);
      } catch (UncheckedIOException notHere) {
        CompletableFuture<byte[]> fetched = store.fetch(run, history, offset, length);
        if (fetched == null) {
          throw notHere;
        }
        fetched.thenAccept(
            bytes -> world.time.after(0, () -> world.promises.checkBytes(history, offset, bytes)));
        if (world.nodes.stream()
            .noneMatch(peer -> readsFrom(peer, history, offset, into, length))) {
          throw notHere;
        }
      }
    }

    /** A node waits for its fetch. The one thread here cannot, so it looks at the peer directly. */
    private boolean readsFrom(
        SimulatedNode peer, long history, long offset, byte[] into, int length) {
      Store other = peer.store();
      if (other == null || !node.reaches(peer)) {
        return false;
      }
      try {
        other.read(World.RUN, history, offset, into, length);
        return true;
      } catch (UncheckedIOException notThere) {
        return false;
      }
    }

    @Override
    public StoreStatus status() {
      return store.status();
    }

    @Override
    public void close() {}
  }
}
