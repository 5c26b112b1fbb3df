package io.cutwatch.node.handover;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Asks the nodes for their copies of runs. One that fails to answer is not asked again. */
public final class RemainsSurvey {
  private final LedgerView ledger;
  private final Peers peers;
  private final Duration patience;
  private final List<Address> nodes;
  private Set<Address> answering;

  public RemainsSurvey(LedgerView ledger, Peers peers) {
    this(ledger, peers, Peers.PATIENCE);
  }

  public RemainsSurvey(LedgerView ledger, Peers peers, Duration patience) {
    this.ledger = ledger;
    this.peers = peers;
    this.patience = patience;
    nodes = peers.addresses();
    answering = Set.copyOf(nodes);
  }

  /** Takes all other nodes for silent, so that it does not wait for them again. */
  public RemainsSurvey among(Set<Address> heard) {
    answering = heard;
    return this;
  }

  /** What the nodes that answer have. */
  public Remains of(String run) {
    return Remains.survey(
        ledger,
        run,
        () -> {
          var copies = peers.ask(answeringNodes(), peer -> peer.copies(run), patience);
          answering = copies.keySet();
          return copies.values();
        });
  }

  /** All that remains. That is not known while a node is silent, since it may have the rest. */
  public Optional<Remains> ofAll(String run) {
    return silentNodes().isEmpty()
        ? Optional.of(of(run)).filter(found -> silentNodes().isEmpty())
        : Optional.empty();
  }

  public List<Address> answeringNodes() {
    return nodes.stream().filter(answering::contains).toList();
  }

  public List<Address> silentNodes() {
    return nodes.stream().filter(node -> !answering.contains(node)).toList();
  }
}
