package io.cutwatch.server;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Member;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** This node's place in the cluster: it gets in, and notices being taken out. */
final class Membership {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final Ledger ledger;
  private final Map<String, Address> parsed = new ConcurrentHashMap<>();

  Membership(NodeConfig config, Ledger ledger) {
    this.config = config;
    this.ledger = ledger;
  }

  List<Address> members() {
    return ledger.view().members().stream()
        .map(member -> parsed.computeIfAbsent(member.name(), Address::parse))
        .toList();
  }

  /** Asks a majority before it says yes: a ledger that is refilling lacks members too. */
  boolean wasRemoved() {
    if (isMember()) {
      return false;
    }
    catchUp();
    return !isMember();
  }

  private boolean isMember() {
    return members().contains(config.self());
  }

  /** Throws an {@link UnavailableException} if no majority answers. */
  private void catchUp() {
    Threads.await(ledger.barrier(), PATIENCE);
  }

  /**
   * Makes this node a member. Each founder enters all of the founders before its store starts, or a
   * store could take itself for the only one, and confirm a single copy.
   */
  void enter() {
    catchUp();
    boolean unused = ledger.view().runs().isEmpty() && ledger.view().deletedRuns().isEmpty();
    if (config.start() == NodeConfig.Start.INITIALISE && unused) {
      add(config.peers());
    } else if (config.start() == NodeConfig.Start.JOIN || unused) {
      add(List.of(config.self()));
    } else if (!isMember()) {
      throw new BadInputException(
          config.self() + " is not a member of the cluster; start it with the order to join");
    }
  }

  private void add(List<Address> nodes) {
    if (!members().containsAll(nodes)) {
      List<Member> members =
          nodes.stream().map(node -> new Member(node.toString(), Map.of())).toList();
      Threads.await(ledger.submit(new Command.PutMembers(members)), PATIENCE);
    }
  }
}
