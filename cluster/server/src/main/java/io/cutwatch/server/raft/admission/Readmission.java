package io.cutwatch.server.raft.admission;

import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.ledger.Member;
import io.cutwatch.os.DamagedFileException;
import io.cutwatch.server.raft.disk.Ballot;
import io.cutwatch.server.raft.disk.Consent;
import io.cutwatch.server.raft.disk.MemoryMark;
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
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.raft.voting.Voter.Ticket;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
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
  private volatile List<Path> contradicted = List.of();
  private String lostBecause = "";
  private boolean belongsElsewhere;
  private VoterDisk.@Nullable Content old;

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
    return contradicted.stream()
        .filter(Files::exists)
        .findFirst()
        .map(kept -> "a user to remove " + kept + ", which holds entries that the cluster has lost")
        .orElse("");
  }

  /** Finds the files that earlier processes have set aside too. */
  void recallLostCommits() {
    try {
      contradicted = disk.lostCommits();
    } catch (IOException e) {
      LOG.debug("The directory cannot be listed", e);
    }
  }

  /** The disk that was last read is that of another address. */
  boolean belongsElsewhere() {
    return belongsElsewhere;
  }

  /** Where the log that was last read ends, if its only fault is that it is old. */
  Position oldLog() {
    return old == null ? Position.NONE : old.last();
  }

  /**
   * Even an old disk may have commits that the cluster has lost, and is then set aside. Returns
   * false if the leader does not say.
   */
  boolean keepOldLogIfNeeded(Address leader) throws IOException {
    Optional<Boolean> held = old == null ? Optional.of(true) : holdsOwnCommits(leader, old);
    boolean settled = held.isPresent() && (held.get() || setAside(leader));
    if (settled) {
      old = null;
    }
    return settled;
  }

  /** The disk that was last read has been admitted or replaced. */
  void forgetLoss() {
    lostBecause = "";
    belongsElsewhere = false;
  }

  /** Returns nothing if the identity is lost. */
  Optional<Ticket> comeBack(boolean failing) throws IOException, InterruptedException {
    old = null;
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
    witnessMark(content);
    knownPeers.members().assumeDeparted(departedBy(content));
    learnVoters(content, new VoteAdmission(postReturning(content), List.of()));
    return awaitAdmission(content, failing);
  }

  /**
   * The mark starts afresh with each admission, so what it shows is kept with all other evidence.
   */
  private void witnessMark(VoterDisk.Content content) {
    long committed = disk.mark().committed();
    Position last = content.last();
    if (committed > last.index() && !disk.isBackupOfSameVoters(content)) {
      knownPeers.witnessCommit(new Sighting(Eras.of(last.term()), committed));
    } else if (content.proof() == Proof.CURRENT) {
      knownPeers.witness(content.identity().seat().id(), Sighting.of(content.log().at(committed)));
    }
  }

  /** The voters that the log has dropped, and the founders that its snapshot lacks. */
  private Set<Address> departedBy(VoterDisk.Content content) {
    List<String> members = replica.state().members().stream().map(Member::name).toList();
    Stream<Address> founders =
        content.identity().founders().stream()
            .map(Seat::address)
            .filter(node -> !members.isEmpty() && !members.contains(node.toString()));
    return Stream.concat(founders, content.log().formerVoters()).collect(Collectors.toSet());
  }

  /** The voters that the node remembers may be later than those of an old log. */
  private void learnVoters(VoterDisk.Content content, VoteAdmission admission) {
    if (!admission.lacksCommits() || knownPeers.voters().equals(Voters.NONE)) {
      knownPeers.learn(content.identity().group(), admission.voters());
    }
    knownPeers.hearOf(admission.named());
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
    var wait = new LeaderlessWait(config.self(), content, disk, knownPeers, rpc);
    while (true) {
      replica.clearIfDamaged();
      Optional<Consent.Plan> plan = disk.consent().plan();
      plan.ifPresent(given -> knownPeers.hearOf(List.of(given.from())));
      PeerState self = postReturning(content);
      List<PeerState> answers = wait.greet();
      var admission = new VoteAdmission(self, answers);
      learnVoters(content, admission);
      Sighting seen = admission.witnessed();
      Optional<PeerState> leader = confirmedLeader(answers);
      if (seen.isBeyond(last) && (plan.isEmpty() || leader.isPresent())) {
        return rolledBack(content, seen);
      }
      if (leader.isPresent()) {
        disk.consent().spend();
        Optional<Boolean> agrees = holdsOwnCommits(leader.get().address(), content);
        if (agrees.orElse(false)) {
          return comeBackUnder(leader.get(), content, failing);
        }
        if (agrees.isPresent() && setAside(leader.get().address())) {
          return Optional.empty();
        }
        notice.pause("the leader");
        continue;
      }
      Proof proof = proof(content, seen, plan.isPresent());
      Optional<String> obstacle = wait.obstacle(admission, proof, plan, ownCommits(content));
      if (obstacle.isEmpty()) {
        return goOnWithNoLeader(content, admission, proof, plan);
      }
      notice.pause(obstacle.get());
    }
  }

  private Optional<Ticket> goOnWithNoLeader(
      VoterDisk.Content content, VoteAdmission admission, Proof proof, Optional<Consent.Plan> plan)
      throws IOException {
    Sighting committed = admission.furthestCommit();
    if (plan.isPresent() && admission.lacksCommits()) {
      LOG.warn(
          "No voter that answers has the entries up to {}. They are given up, since this disk is"
              + " forced",
          committed.index());
    }
    long lowestTerm = content.termLost() ? admission.highestTerm() : 0;
    // A disk that may be old may have forgotten terms. Were one used again, Raft would take
    // different entries for the same, and nobody could tell that commits were lost.
    long spentTerm =
        plan.isPresent() || proof != Proof.CURRENT
            ? admission.termOfNewEra(plan.map(Consent.Plan::era).orElse(LedgerOutlook.ANY_ERA))
            : lowestTerm;
    Position planned = plan.map(Consent.Plan::last).orElse(Position.NONE);
    Position needed =
        proof == Proof.CURRENT
            ? Collections.max(List.of(content.last(), planned))
            : admission.best();
    Optional<Ticket> ticket = resume(content, lowestTerm, spentTerm, needed);
    if (plan.isPresent() && admission.lacksDisks()) {
      content.log().append(new Voters(List.of(content.identity().seat()), List.of()), spentTerm);
      LOG.warn(
          "Too few voters have their disks. This one is forced, so the ledger goes on from"
              + " its entry {}. Any later commits are lost",
          content.last().index());
    }
    plan.ifPresent(disk.consent()::spend);
    return ticket;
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
    if (disk.mark().isStuck()) {
      return lost("cannot replace " + MemoryMark.file(id));
    }
    return failing
        ? lost("keeps failing")
        : resume(content, leader.term(), content.termLost() ? leader.term() : 0, content.last());
  }

  /** Whether the leader has all that this disk knows to be committed. Empty if it is silent. */
  private Optional<Boolean> holdsOwnCommits(Address leader, VoterDisk.Content content) {
    try {
      return Optional.of(ownCommits(content).areHeldBy(leader, rpc));
    } catch (IOException e) {
      LOG.debug("No answer from the leader", e);
      return Optional.empty();
    }
  }

  private OwnCommits ownCommits(VoterDisk.Content content) {
    String id = content.identity().seat().id();
    return OwnCommits.of(content, knownPeers.seen().getOrDefault(id, Sighting.NONE));
  }

  /** Returns false, and moves nothing, if the leader cannot be told first. */
  private boolean setAside(Address leader) throws IOException {
    if (!new StrayNote(config.self(), rpc).leaveWith(leader)) {
      return false;
    }
    Path kept = disk.setAsideLostCommits();
    recallLostCommits();
    LOG.error(
        "The cluster has lost entries that this node may have committed, as when an old disk was"
            + " forced. Its files are kept in {}. It will rejoin as a new member",
        kept);
    return true;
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
    OwnCommits own = ownCommits(content);
    return Optional.of(
        new Ticket(content.identity(), false, lowestTerm, floor, own.known().index(), own.terms()));
  }

  private Optional<Ticket> rolledBack(VoterDisk.Content content, Sighting seen) {
    old = content;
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
