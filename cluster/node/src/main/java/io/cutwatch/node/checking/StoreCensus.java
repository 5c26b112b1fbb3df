package io.cutwatch.node.checking;

import io.cutwatch.checker.StoredLengths;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** Asks every node how much it holds of a run's histories. */
public final class StoreCensus {
  private StoreCensus() {}

  public static CompletableFuture<StoredLengths> take(
      Peers peers, ReplicaSets holders, String run) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<Address> nodes = peers.addresses();
          var answers = peers.ask(nodes, peer -> peer.histories(run));
          return of(answers, nodes.size(), holders::of);
        },
        task -> Daemons.named("census").newThread(task).start());
  }

  /** Confirmed bytes are on two stores, so one silent holder hides nothing. */
  static StoredLengths of(
      Map<Address, List<Peer.Held>> answers, int nodes, LongFunction<List<String>> holders) {
    if (2 * answers.size() <= nodes) {
      return StoredLengths.UNKNOWN;
    }
    Map<Long, Long> lengths = new HashMap<>();
    for (List<Peer.Held> answer : answers.values()) {
      answer.forEach(held -> lengths.merge(held.history(), held.length(), Math::max));
    }
    Set<String> heard =
        answers.keySet().stream().map(Address::toString).collect(Collectors.toSet());
    return new StoredLengths(
        lengths,
        history -> holders.apply(history).stream().filter(at -> !heard.contains(at)).count() <= 1);
  }
}
