package io.cutwatch.node.requests;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Gap;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.os.Daemons;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.wire.Address;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The finished runs that have {@link VanishedHistory}, as of the last look. Followers poll the list
 * of runs, and must not wait for a silent node, so the looks are taken beside them. Thread-safe.
 */
final class VanishedRuns {
  private static final long LOOK_NANOS = Duration.ofSeconds(10).toNanos();

  /** History vanishes with a restore, so a node that has just started waits for its first look. */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(3);

  private final LedgerView ledger;
  private final Peers peers;
  private final CompletableFuture<Void> first = new CompletableFuture<>();
  private volatile Map<String, List<Gap>> gapsByRun = Map.of();
  private long nextLookNanos = System.nanoTime();
  private boolean looking;

  VanishedRuns(LedgerView ledger, Peers peers) {
    this.ledger = ledger;
    this.peers = peers;
  }

  Map<String, List<Gap>> gaps() {
    if (ledger.runs().stream().anyMatch(run -> run.facts().finished())) {
      lookIfDue();
      first.completeOnTimeout(null, FIRST_PATIENCE.toNanos(), TimeUnit.NANOSECONDS).join();
    }
    return gapsByRun;
  }

  private synchronized void lookIfDue() {
    if (!looking && System.nanoTime() - nextLookNanos >= 0) {
      looking = true;
      Daemons.start("vanished", this::look);
    }
  }

  /** Asking for each run's copies would not scale, so the nodes first say what they lack. */
  private void look() {
    try {
      var history = new VanishedHistory(ledger, peers);
      List<Address> nodes = peers.addresses();
      Map<Address, Peer.Inventory> inventories = peers.ask(nodes, Peer::inventory);
      gapsByRun =
          inventories.values().stream()
              .filter(each -> inventories.size() == nodes.size())
              .flatMap(each -> each.unfillable().stream())
              .map(StoreStatus.Lack::run)
              .distinct()
              .flatMap(name -> ledger.findRun(name).stream())
              .filter(run -> run.facts().finished())
              .collect(Collectors.toMap(Run::name, history::gaps));
    } catch (RuntimeException e) {
      System.getLogger(getClass().getName()).log(Level.DEBUG, "Cannot survey the stores", e);
    } finally {
      lookEnded();
      first.complete(null);
    }
  }

  private synchronized void lookEnded() {
    looking = false;
    nextLookNanos = System.nanoTime() + LOOK_NANOS;
  }
}
