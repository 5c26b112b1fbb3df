package io.cutwatch.server.raft.admission;

import io.cutwatch.os.DamagedFileException;
import io.cutwatch.server.raft.disk.Ballot;
import io.cutwatch.server.raft.disk.VoteAdmission;
import io.cutwatch.server.raft.disk.VoteAdmission.Proof;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.Barriers;
import io.cutwatch.server.raft.log.Eras;
import io.cutwatch.server.raft.log.Identity;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.raft.voting.Voter.Ticket;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's way back to its vote with the disk that it had. */
final class Readmission {
  private static final Logger LOG = LoggerFactory.getLogger(Readmission.class);

  private final RaftLedgerConfig config;
  private final VoterDisk disk;
  private final Replica replica;
  private final KnownPeers knownPeers;
  private final Rpc rpc;
  private final Notice notice;
  private volatile @Nullable Path contradicted;
  private String lostBecause = "";
  private boolean belongsElsewhere;
  private Position oldLog = Position.NONE;

  Readmission(
      RaftLedgerConfig config,
      VoterDisk disk,
      Replica replica,
      KnownPeers knownPeers,
      Rpc rpc,
      Notice notice) {
    this.config = config;
    this.disk = disk;
    this.replica = replica;
    this.knownPeers = knownPeers;
    this.rpc = rpc;
    this.notice = notice;
  }

  /** Empty unless files that were set aside need a user's attention. */
  String waitingFor() {
    Path kept = contradicted;
    return kept != null && Files.exists(kept)
        ? "a user to remove " + kept + ", which holds entries that the cluster has lost"
        : "";
  }

  /** The disk that was last read is that of another address. */
  boolean belongsElsewhere() {
    return belongsElsewhere;
  }

  /** Where the log that was last read ends, if its only fault is that it is old. */
  Position oldLog() {
    return oldLog;
  }

  /** The disk that was last read has been admitted or replaced. */
  void forgetLoss() {
    lostBecause = "";
    belongsElsewhere = false;
  }

  /** Returns nothing if the identity is lost. */
  Optional<Ticket> comeBack(boolean failing) throws IOException, InterruptedException {
    oldLog = Position.NONE;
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
        notice.postObserving(Position.NONE);
      }
    } catch (DamagedFileException | NoSuchFileException e) {
      notice.postObserving(Position.NONE);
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
    Position last = content.last();
    long quorumSinceNanos = System.nanoTime();
    long aloneSinceNanos = System.nanoTime();
    List<Address> named = List.of();
    while (true) {
      replica.clearIfDamaged();
      PeerState self = postReturning(content);
      List<PeerState> answers =
          knownPeers.greet(
              Stream.concat(knownPeers.contacts().stream(), named.stream()).distinct().toList());
      var admission = new VoteAdmission(self, answers);
      knownPeers.learn(content.identity().group(), admission.voters());
      boolean forced = disk.consent().covers(last);
      boolean alone = forced && admission.lacksDisks();
      named = alone ? admission.named() : List.of();
      Sighting seen = admission.witnessed();
      Optional<PeerState> leader = confirmedLeader(answers);
      if (seen.isBeyond(last) && (!forced || leader.isPresent())) {
        return rolledBack(content, seen);
      }
      if (leader.isPresent()) {
        Optional<Boolean> agrees = holdsOwnCommits(leader.get(), content);
        if (agrees.isPresent()) {
          return agrees.get() ? comeBackUnder(leader.get(), content, failing) : contradicted();
        }
        aloneSinceNanos = System.nanoTime();
        notice.pause("the leader");
        continue;
      }
      if (!admission.quorumAnswers()) {
        quorumSinceNanos = System.nanoTime();
      }
      Proof proof = proof(content, seen, forced);
      Optional<String> obstacle =
          alone
              ? admission.obstacleToGoingAlone()
              : admission.obstacle(proof, since(quorumSinceNanos));
      if (!alone || obstacle.isPresent()) {
        aloneSinceNanos = System.nanoTime();
      } else if (since(aloneSinceNanos).compareTo(VoteAdmission.GRACE) < 0) {
        obstacle = Optional.of("the remaining nodes");
      }
      if (obstacle.isPresent()) {
        notice.pause(obstacle.get());
        continue;
      }
      if (seen.isBeyond(admission.best())) {
        LOG.warn(
            "All voters answer, and none has the entries up to {}. They are given up, since this"
                + " disk is forced",
            seen.index());
      }
      long highest = answers.stream().mapToLong(PeerState::term).max().orElse(0);
      long lowestTerm = content.termLost() ? highest : 0;
      // A disk that may be old may have forgotten terms. Were one used again, Raft would take
      // different entries for the same, and nobody could tell that commits were lost.
      long era = Math.max(seen.era(), Eras.of(Math.max(highest, content.ballot().term())));
      long spentTerm = forced || proof != Proof.CURRENT ? Eras.termBeyond(era) : lowestTerm;
      Position needed = proof == Proof.CURRENT ? last : admission.best();
      Optional<Ticket> ticket = resume(content, lowestTerm, spentTerm, needed);
      if (alone) {
        LOG.warn(
            "Most voters have lost their disks. This one is forced, so the ledger goes on from"
                + " its entry {}. Any later commits are lost",
            last.index());
        content.log().append(new Voters(List.of(content.identity().seat()), List.of()), spentTerm);
      }
      return ticket;
    }
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }

  /** A user's consent does not outweigh evidence. */
  private Proof proof(VoterDisk.Content content, Sighting seen, boolean forced) {
    if (seen.isBeyond(content.last()) || disk.mark().committed() > content.last().index()) {
      return forced ? Proof.RESTORED : Proof.COPY;
    }
    return forced ? Proof.CURRENT : content.proof();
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
      return rolledBack(content, new Sighting(Eras.of(content.last().term()), confirmed));
    }
    return failing
        ? lost("keeps failing")
        : resume(content, leader.term(), content.termLost() ? leader.term() : 0, content.last());
  }

  /** Whether the leader has all that this disk knows to be committed. Empty if it is silent. */
  private Optional<Boolean> holdsOwnCommits(PeerState leader, VoterDisk.Content content) {
    Sighting own = knownPeers.seen().getOrDefault(content.identity().seat().id(), Sighting.NONE);
    long committed = Math.min(own.index(), content.last().index());
    if (Eras.of(content.log().at(committed).term()) != own.era()) {
      committed = -1; // A restore has given up what was seen.
    }
    if (content.proof() == Proof.CURRENT) {
      committed = Math.max(committed, disk.mark().committed());
    }
    Position entry = content.log().at(Math.min(committed, content.last().index()));
    var question = new Request.MayHold(entry, content.log().print(entry.index()));
    Position last = content.last();
    try {
      // A disk hears of a commit late, so its last entries count too if a new era has replaced
      // them.
      long era =
          rpc.await(leader.address(), new Request.EraAt(last.index()), Long.class, Rpc.QUESTION);
      if (last.index() >= 0 && era > Eras.of(last.term())) {
        return Optional.of(false);
      }
      return Optional.of(
          entry.index() < 0 || rpc.await(leader.address(), question, Boolean.class, Rpc.QUESTION));
    } catch (IOException e) {
      LOG.debug("No answer from the leader", e);
      return Optional.empty();
    }
  }

  private Optional<Ticket> contradicted() throws IOException {
    contradicted = disk.setAside();
    LOG.error(
        "The cluster has lost entries that this node may have committed, as when an old disk was"
            + " forced. Its files are kept in {}. It will rejoin as a new member",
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

  private Optional<Ticket> rolledBack(VoterDisk.Content content, Sighting seen) {
    oldLog = content.last();
    // The witness may be away at the next start.
    knownPeers.witness(content.identity().seat().id(), seen);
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
