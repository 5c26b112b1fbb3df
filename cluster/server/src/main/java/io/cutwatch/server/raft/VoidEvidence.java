package io.cutwatch.server.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Forgets that disks were seen at entries which a restore has given up. Until the log had grown
 * that far again, those disks would count as old at each restart.
 */
final class VoidEvidence {
  private final KnownPeers knownPeers;
  private final Replica replica;
  private final Barriers barriers;
  private final BooleanSupplier diskIsJudged;
  private Map<String, Long> aheadBefore = Map.of();
  private CompletableFuture<Void> check = CompletableFuture.completedFuture(null);

  /** Until its own disk is judged, a node needs the evidence to tell that its commits were lost. */
  VoidEvidence(
      KnownPeers knownPeers, Replica replica, Barriers barriers, BooleanSupplier diskIsJudged) {
    this.diskIsJudged = diskIsJudged;
    this.knownPeers = knownPeers;
    this.replica = replica;
    this.barriers = barriers;
  }

  /** Call now and then. What the replica has reached by the next call costs no barrier. */
  void look() {
    Map<String, Long> suspect = unreached(aheadBefore);
    aheadBefore = unreached(knownPeers.seen());
    if (!suspect.isEmpty() && check.isDone()) {
      // A barrier comes after every entry that the cluster still has.
      check = barriers.await().thenRun(() -> forgetUnreached(suspect));
    }
  }

  private void forgetUnreached(Map<String, Long> sightings) {
    if (diskIsJudged.getAsBoolean()) {
      knownPeers.forget(unreached(sightings));
    }
  }

  private Map<String, Long> unreached(Map<String, Long> sightings) {
    Map<String, Long> unreached = new HashMap<>(sightings);
    unreached.values().removeIf(index -> index <= replica.applied());
    return unreached;
  }
}
