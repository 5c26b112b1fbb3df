package io.cutwatch.node.retention;

import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.os.Headroom;
import io.cutwatch.wire.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Tells what goes before this node's work on a run's retention: another's, or a backlog. */
final class Precedence {
  private final Retainer.Parts parts;

  Precedence(Retainer.Parts parts) {
    this.parts = parts;
  }

  /** A pass over a large run can outlast any fixed wait, and the next in line are the racers. */
  boolean isAnotherWorking(Run run) {
    List<Address> others = new ArrayList<>(parts.peers().addresses());
    others.remove(parts.peers().self());
    return parts.peers().ask(others, peer -> peer.upkeep(run.name()).working()).containsValue(true);
  }

  boolean ownBacklogGoesFirst(Job lead) {
    return backlogGoesFirst(parts.peers().local().health(), lead);
  }

  /** Verifying takes this node's time, and explaining a racer's. */
  boolean backlogGoesBeforeEvidence(Run run) {
    Job lead = Split.leadOf(run);
    if (ownBacklogGoesFirst(lead)) {
      return true;
    }
    Collection<NodeHealth> racers =
        parts.peers().ask(parts.plans().of(run).racers(lead), Peer::health).values();
    return !racers.isEmpty() && racers.stream().allMatch(each -> backlogGoesFirst(each, lead));
  }

  /** It does while the node's disk has room for as much history again. */
  private static boolean backlogGoesFirst(NodeHealth health, Job lead) {
    NodeHealth.Checking checking = health.checking(lead);
    return checking != null
        && checking.behind()
        && health.diskFreeBytes() > Headroom.BYTES + health.store().diskBytes();
  }
}
