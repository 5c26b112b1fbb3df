package io.cutwatch.server.raft;

import io.cutwatch.os.DamagedFileException;
import io.cutwatch.server.raft.PeerState.Standing;
import io.cutwatch.server.raft.VoteAdmission.Proof;
import io.cutwatch.server.raft.Voter.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's way back to its vote with the disk that it had. */
final class Readmission {
  private static final Logger LOG = LoggerFactory.getLogger(Readmission.class);

  /**
   * A disk that is vouched for may have forgotten terms. Were one used again, Raft would take
   * different entries for the same, and nobody could tell that commits were lost.
   */
  private static final long TERMS_TO_SKIP = 1_000_000;

  private final RaftLedgerConfig config;
  private final VoterDisk disk;
  private final Replica replica;
  private final Divergence divergence;
  private final KnownPeers knownPeers;
  private final Rpc rpc;
  private final Notice notice;
  private volatile @Nullable Path contradicted;
  private String lostBecause = "";
  private boolean belongsElsewhere;

  Readmission(
      RaftLedgerConfig config,
      VoterDisk disk,
      Replica replica,
      Divergence divergence,
      KnownPeers knownPeers,
      Rpc rpc,
      Notice notice) {
    this.config = config;
    this.disk = disk;
    this.replica = replica;
    this.divergence = divergence;
    this.knownPeers = knownPeers;
    this.rpc = rpc;
    this.notice = notice;
  }

  /** Empty unless files that were set aside need a user's attention. */
  String waitingFor() {
    Path kept = contradicted;
    return kept != null && Files.exists(kept)
        ? "a user to remove " + kept + ", which holds commits that the cluster has lost"
        : "";
  }

  /** The disk that was last read is that of another address. */
  boolean belongsElsewhere() {
    return belongsElsewhere;
  }

  /** The disk that was last read has been admitted or replaced. */
  void forgetLoss() {
    lostBecause = "";
    belongsElsewhere = false;
  }

  /** Returns nothing if the identity is lost. */
  Optional<Ticket> comeBack(boolean failing) throws IOException, InterruptedException {
    VoterDisk.Content content;
    try {
      Identity identity = disk.identity();
      belongsElsewhere = !identity.seat().address().equals(config.self());
      if (belongsElsewhere) {
        return lost("belongs to " + identity.seat().address());
      }
      if (!knownPeers.learn(identity.group(), Voters.NONE)) {
        return lost("belongs to another cluster");
      }
      content = disk.inspect(snapshots -> snapshots.load(replica), knownPeers.voters());
    } catch (DamagedFileException | NoSuchFileException e) {
      return lost("is damaged (" + e.getMessage() + ")");
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        throw e;
      }
      return lost("cannot be read (" + e.getMessage() + ")");
    }
    knownPeers.learn(content.identity().group(), content.voters());
    return awaitAdmission(content, failing);
  }

  /**
   * Tells the others how far the disk has got, though the node cannot start, since they may be
   * waiting to hear that. It stays silent if it cannot find out: it may hold the only copy of a
   * commit.
   */
  void postWithoutStarting() {
    try {
      Identity identity = disk.identity();
      if (identity.seat().address().equals(config.self())
          && knownPeers.learn(identity.group(), Voters.NONE)) {
        postReturning(disk.inspect(RaftSnapshots::check, knownPeers.voters()));
      } else {
        notice.postObserving();
      }
    } catch (DamagedFileException | NoSuchFileException e) {
      notice.postObserving();
    } catch (IOException | RuntimeException e) {
      LOG.debug("The disk cannot be read", e);
    }
  }

  private PeerState postReturning(VoterDisk.Content content) {
    String id = content.identity().seat().id();
    return notice.post(
        id, Standing.RETURNING, content.ballot().term(), content.last(), content.voters());
  }

  private Optional<Ticket> awaitAdmission(VoterDisk.Content content, boolean failing)
      throws IOException, InterruptedException {
    String id = content.identity().seat().id();
    Position last = content.last();
    long quorumSinceNanos = System.nanoTime();
    while (true) {
      replica.clearIfDamaged();
      PeerState self = postReturning(content);
      List<PeerState> answers = knownPeers.greet(knownPeers.contacts());
      var admission = new VoteAdmission(self, answers);
      knownPeers.learn(content.identity().group(), admission.voters());
      boolean vouched = disk.vouching().isGiven();
      long seenAt = admission.witnessed();
      Optional<PeerState> leader = confirmedLeader(answers);
      if (seenAt > last.index() && (!vouched || leader.isPresent())) {
        return rolledBack(id, seenAt);
      }
      if (leader.isPresent()) {
        Optional<Boolean> agrees = holdsOwnCommits(leader.get(), content);
        if (agrees.isPresent()) {
          return agrees.get() ? comeBackUnder(leader.get(), content, failing) : contradicted();
        }
        notice.pause("the leader");
        continue;
      }
      if (!admission.quorumAnswers()) {
        quorumSinceNanos = System.nanoTime();
      }
      // A user's word does not outweigh evidence. It lets an old disk vote as a copy does.
      boolean old = Math.max(seenAt, disk.mark().committed()) > last.index();
      Proof proof = old ? Proof.COPY : vouched ? Proof.CURRENT : content.proof();
      Optional<String> obstacle =
          admission.obstacle(proof, Duration.ofNanos(System.nanoTime() - quorumSinceNanos));
      if (obstacle.isEmpty()) {
        if (seenAt > admission.best().index()) {
          LOG.warn(
              "All voters are back, and none has entries {} to {}. They are given up, since this"
                  + " disk is vouched for",
              admission.best().index() + 1,
              seenAt);
        }
        long highest = answers.stream().mapToLong(PeerState::term).max().orElse(0);
        Position needed = proof == Proof.CURRENT ? last : admission.best();
        long skipTo = Math.max(highest, content.ballot().term()) + TERMS_TO_SKIP;
        long lowestTerm = content.termLost() ? highest : 0;
        return resume(content, lowestTerm, vouched ? skipTo : lowestTerm, needed);
      }
      notice.pause(obstacle.get());
    }
  }

  /** A quorum without this node has every commit, so whatever its disk forgot does no harm. */
  private Optional<Ticket> comeBackUnder(
      PeerState leader, VoterDisk.Content content, boolean failing) throws IOException {
    String id = content.identity().seat().id();
    Map<String, Long> acknowledged = Objects.requireNonNull(leader.acknowledged());
    if (leader.voters().find(id).isEmpty()) {
      return lost("is no longer a voter's");
    }
    long confirmed = acknowledged.getOrDefault(id, -1L);
    if (confirmed > content.last().index()) {
      return rolledBack(id, confirmed);
    }
    return failing
        ? lost("keeps failing")
        : resume(content, leader.term(), content.termLost() ? leader.term() : 0, content.last());
  }

  /** Whether the leader has all that this disk knows to be committed. Empty if it is silent. */
  private Optional<Boolean> holdsOwnCommits(PeerState leader, VoterDisk.Content content) {
    long committed = knownPeers.seen().getOrDefault(content.identity().seat().id(), -1L);
    if (content.proof() == Proof.CURRENT) {
      committed = Math.max(committed, disk.mark().committed());
    }
    Position entry = content.log().at(Math.min(committed, content.last().index()));
    var question = new Request.MayHold(entry);
    try {
      return Optional.of(
          entry.index() < 0 || rpc.await(leader.address(), question, Boolean.class, Rpc.QUESTION));
    } catch (IOException e) {
      LOG.debug("No answer from the leader", e);
      return Optional.empty();
    }
  }

  private Optional<Ticket> contradicted() throws IOException {
    contradicted = disk.setAside();
    divergence.found();
    LOG.error(
        "The cluster has lost entries that this node has committed, as when an old disk was"
            + " vouched for. Its files are kept in {}. It will rejoin as a new member",
        contradicted);
    return Optional.empty();
  }

  /**
   * A voter that lost its term comes here only once it has heard from a quorum without it, or from
   * every voter. No election in which it took part can then be in a later term and still matter.
   *
   * @param spentTerm it gives no vote up to this term
   */
  private Optional<Ticket> resume(
      VoterDisk.Content content, long lowestTerm, long spentTerm, Position needed)
      throws IOException {
    Ballot ballot = content.ballot();
    if (spentTerm > ballot.term()) {
      ballot = new Ballot(spentTerm, content.identity().seat().id());
    }
    disk.resume(content, ballot, needed);
    Position floor = needed.compareTo(content.last()) > 0 ? needed : Position.NONE;
    return Optional.of(new Ticket(content.identity(), false, lowestTerm, floor));
  }

  private Optional<Ticket> rolledBack(String id, long seenAt) {
    knownPeers.witness(id, seenAt); // The witness may be away at the next start.
    knownPeers.save();
    return lost("is older than it has been seen to be");
  }

  private Optional<Ticket> lost(String reason) {
    if (!reason.equals(lostBecause)) {
      lostBecause = reason;
      LOG.warn("The ledger in {} {}. It will rejoin as a new member", config.directory(), reason);
    }
    return Optional.empty();
  }

  /** The leader, if it can commit an entry now, which is without this node. */
  private Optional<PeerState> confirmedLeader(List<PeerState> answers) throws InterruptedException {
    for (PeerState peer : answers) {
      if (peer.leads() && rpc.agrees(peer.address(), Barriers.newBarrier())) {
        return knownPeers.greet(List.of(peer.address())).stream()
            .filter(PeerState::leads)
            .findFirst();
      }
    }
    return Optional.empty();
  }
}
