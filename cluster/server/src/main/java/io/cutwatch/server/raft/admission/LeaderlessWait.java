package io.cutwatch.server.raft.admission;

import io.cutwatch.server.raft.disk.Consent.Plan;
import io.cutwatch.server.raft.disk.MemoryMark;
import io.cutwatch.server.raft.disk.VoteAdmission;
import io.cutwatch.server.raft.disk.VoteAdmission.Proof;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One disk's wait for its vote while there is no leader. It gathers the answers that {@link
 * VoteAdmission} judges, keeps the times, and adds what only the disk or a further question shows.
 */
final class LeaderlessWait {
  /** A running cluster greets a member that was away at least once in this span. */
  private static final Duration LISTENING = Duration.ofSeconds(3);

  private final Address self;
  private final VoterDisk.Content content;
  private final VoterDisk disk;
  private final KnownPeers knownPeers;
  private final Rpc rpc;
  private final long startNanos = System.nanoTime();
  private long quorumSinceNanos = startNanos;
  private long aloneSinceNanos = startNanos;

  /** The nodes that must answer, though no list of voters names them. */
  private Set<Address> required = Set.of();

  private Set<Address> asked = Set.of();
  private List<Address> silent = List.of();

  LeaderlessWait(
      Address self, VoterDisk.Content content, VoterDisk disk, KnownPeers knownPeers, Rpc rpc) {
    this.self = self;
    this.content = content;
    this.disk = disk;
    this.knownPeers = knownPeers;
    this.rpc = rpc;
  }

  List<PeerState> greet() throws InterruptedException {
    asked = new HashSet<>(knownPeers.contacts());
    asked.addAll(required);
    asked.add(self);
    KnownPeers.Survey survey = knownPeers.survey(asked);
    silent = survey.silent();
    return survey.answers();
  }

  /** What the disk must wait for, by the answers to the last greeting. */
  Optional<String> obstacle(
      VoteAdmission admission, Proof proof, Optional<Plan> plan, OwnCommits own) {
    if (!admission.quorumAnswers()) {
      quorumSinceNanos = System.nanoTime();
    }
    boolean alone = plan.isPresent() && admission.lacksDisks();
    boolean unconfirmed = plan.isEmpty() && admission.mayAllBeOld() && proof != Proof.CURRENT;
    required = unconfirmed ? possibleVoters(proof) : Set.of();
    Optional<String> ofVoters =
        alone
            ? admission.obstacleToGoingAlone()
            : admission.obstacle(proof, since(quorumSinceNanos));
    Optional<String> obstacle =
        obstacleOfMark()
            .or(() -> ofVoters)
            .or(() -> plan.flatMap(given -> obstacleToPlan(given, admission)))
            .or(() -> unconfirmed ? obstacleToFewDisks(admission) : Optional.empty());
    if (!alone || obstacle.isPresent()) {
      aloneSinceNanos = System.nanoTime();
    }
    boolean hasty =
        (alone && since(aloneSinceNanos).compareTo(VoteAdmission.GRACE) < 0)
            || (unconfirmed && since(startNanos).compareTo(LISTENING) < 0)
            || !asked.containsAll(required)
            || !asked.containsAll(admission.named());
    return obstacle
        .or(() -> hasty ? Optional.of("the remaining nodes") : Optional.empty())
        .or(() -> admission.bestVoter().flatMap(best -> obstacleToFollowing(best, own)));
  }

  private Optional<String> obstacleOfMark() {
    return disk.mark().isStuck()
        ? Optional.of(
            MemoryMark.file(content.identity().seat().id()) + " to be writable, or deleted")
        : Optional.empty();
  }

  private Optional<String> obstacleToPlan(Plan plan, VoteAdmission admission) {
    return admission.canFollow(plan) && (!admission.lacksDisks() || plan.from().equals(self))
        ? Optional.empty()
        : Optional.of(plan.from() + " to go on from its entry " + plan.last().index());
  }

  /** A node that had left when a copy was made may have joined again. */
  private Set<Address> possibleVoters(Proof proof) {
    return proof == Proof.COPY ? knownPeers.possibleVotersAndPeers() : knownPeers.possibleVoters();
  }

  /** The cluster may have grown since the disk was as it is now. */
  private Optional<String> obstacleToFewDisks(VoteAdmission admission) {
    Position noted = disk.mark().logged();
    if (admission.isOnlyVoter()
        && noted.compareTo(content.last()) > 0
        && !disk.isBackupOfSameVoters(content)) {
      return Optional.of(VoteAdmission.lostEntry(noted.index()));
    }
    List<Address> missing = silent.stream().filter(required::contains).toList();
    return admission.couldHaveGoneOn(missing.size())
        ? Optional.of(VoteAdmission.unproven(missing))
        : Optional.empty();
  }

  /** Raft would take different entries of one term and index for the same. */
  private Optional<String> obstacleToFollowing(Address best, OwnCommits own) {
    try {
      return own.knownOnesAreHeldBy(best, rpc)
          ? Optional.empty()
          : Optional.of("a majority without it, as " + best + " lacks entries that were committed");
    } catch (IOException e) {
      return Optional.of(best + " to answer");
    }
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
