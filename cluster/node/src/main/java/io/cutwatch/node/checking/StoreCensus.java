package io.cutwatch.node.checking;

import io.cutwatch.checker.StoredLengths;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.Witnesses;
import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Asks every node how much it holds of a run's histories. */
public final class StoreCensus {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private StoreCensus() {}

  public record Answer(NodeHealth.Store store, List<Peer.Held> histories) {}

  public static CompletableFuture<StoredLengths> take(Peers peers, LedgerView ledger, String run) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<Address> nodes = peers.addresses();
          // In this order, so that a store vouches for no lengths from before its refill ended.
          var answers =
              peers.ask(
                  nodes, peer -> new Answer(peer.health().store(), peer.histories(run)), PATIENCE);
          return of(answers, nodes, node -> ledger.wasAloneWith(node, run));
        },
        task -> Daemons.named("census").newThread(task).start());
  }

  /**
   * Any node counts as a holder: it may have a history that no other knows, or one that has moved.
   */
  public static StoredLengths of(
      Map<Address, Answer> answers, List<Address> nodes, Predicate<String> wasAlone) {
    if (2 * answers.size() <= nodes.size()) {
      return StoredLengths.UNKNOWN;
    }
    Map<Long, Long> lengths = new HashMap<>();
    Map<String, NodeHealth.Store> stores = new HashMap<>();
    answers.forEach(
        (node, answer) -> {
          stores.put(node.toString(), answer.store());
          answer.histories().forEach(h -> lengths.merge(h.history(), h.length(), Math::max));
        });
    var witnesses = new Witnesses(stores, wasAlone);
    return witnesses.mayMissCopiesAmong(nodes.stream().map(Address::toString).toList())
        ? StoredLengths.UNKNOWN
        : new StoredLengths(lengths, true);
  }
}
