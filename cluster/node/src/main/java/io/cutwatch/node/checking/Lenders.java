package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.SnapshotSource;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.node.snapshots.Manifest;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.node.snapshots.StateTransfer;
import io.cutwatch.wire.Address;
import java.lang.System.Logger.Level;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Finds another node's snapshot of a job. */
@FunctionalInterface
public interface Lenders {
  Lenders NONE = (job, states) -> null;

  /** A snapshot, and the way to its pages. */
  record Found(Offer offer, LongFunction<byte[]> chunks, Runnable endLease) {
    /** Null if there is no snapshot on offer. */
    static @Nullable Found at(SnapshotSource source, Job job, Offer offer) {
      return offer.manifest() == null
          ? null
          : new Found(
              offer,
              offset -> source.chunk(job, offer.lease(), offset),
              () -> source.endLease(job, offer.lease()));
    }

    public Manifest manifest() {
      return Objects.requireNonNull(offer.manifest());
    }

    public StateTransfer transferTo(DiskPageFile pages) {
      return new StateTransfer(pages, offer.chunks(), chunks);
    }
  }

  /** Null if no node in one of these states has one. */
  @Nullable Found find(Job job, Set<Peer.Index> states);

  /** Asks these nodes in their order, but those that keep up first. */
  static @Nullable Found among(Peers peers, List<Address> nodes, Job job, Set<Peer.Index> states) {
    System.Logger log = System.getLogger(Lenders.class.getName());
    List<Address> bestFirst =
        peers.ask(nodes, peer -> peer.index(job)).entrySet().stream()
            .filter(answer -> states.contains(answer.getValue()))
            .sorted(Comparator.comparing(answer -> answer.getValue() != Peer.Index.OPEN))
            .map(Map.Entry::getKey)
            .toList();
    for (Address node : bestFirst) {
      try {
        Peer lender = peers.at(node);
        Found found = Found.at(lender.snapshots(), job, lender.offer(job));
        if (found != null) {
          log.log(
              Level.INFO, "The work on {0} goes on from the snapshot of {1}", job.describe(), node);
          return found;
        }
      } catch (RuntimeException e) {
        log.log(Level.INFO, "Cannot get a snapshot from {0}: {1}", node, e);
      }
    }
    return null;
  }
}
