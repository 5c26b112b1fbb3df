package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.wire.Address;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Puts a question to whichever node has the checker for it closest to hand. */
public final class Explainers {
  private Explainers() {}

  public static <T> T ask(Peers peers, Plan plan, Job job, Function<Peer, T> question) {
    if (peers.local().index(job) == Peer.Index.OPEN) {
      return question.apply(peers.local());
    }
    List<Address> members = peers.addresses();
    Map<Address, Peer.Index> indexes = peers.ask(members, peer -> peer.index(job));
    // Among equals, a racer: the others may have stepped in for only a part of the run.
    Address best =
        indexes.keySet().stream()
            .min(
                Comparator.comparing((Address node) -> Objects.requireNonNull(indexes.get(node)))
                    .thenComparing(plan.sparingTheFirst(job)))
            .orElseThrow(() -> new UnavailableException("no node answers"));
    try {
      return question.apply(peers.at(best));
    } catch (UncheckedIOException e) {
      throw new UnavailableException(best + ": " + e.getMessage());
    }
  }
}
