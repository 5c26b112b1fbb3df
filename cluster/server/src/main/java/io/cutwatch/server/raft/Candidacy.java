package io.cutwatch.server.raft;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.DamagedFileException;
import io.cutwatch.server.raft.PeerState.Standing;
import io.cutwatch.server.raft.VoteAdmission.Proof;
import io.cutwatch.server.raft.Voter.Ticket;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's way to a vote: by founding a cluster, by returning with its disk, or as a new member. A
 * disk that is empty, damaged or old leads only to the last, and only through a real quorum.
 */
final class Candidacy {
  private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration WORTH_A_WARNING = Duration.ofSeconds(5);
  private static final Duration SECOND_LOOK = Duration.ofSeconds(5);
  private static final int PAUSES_BETWEEN_APPLICATIONS = 200;

  /**
   * A disk that is vouched for may have forgotten terms. Were one used again, Raft would take
   * different entries for the same, and nobody could tell that commits were lost.
   */
  private static final long TERMS_TO_SKIP = 1_000_000;

  private final RaftLedgerConfig config;
  private final VoterDisk disk;
  private final Replica replica;
  private final KnownPeers knownPeers;
  private final Rpc rpc;
  private final Observer observer;
  private final StopSignal stop;
  private volatile @Nullable PeerState state;
  private volatile String waitingFor = "";
  private volatile boolean reading = true;
  private volatile @Nullable Path contradicted;
  private long waitingSinceNanos;
  private boolean warned;
  private String lostBecause = "";
  private boolean belongsElsewhere;

  Candidacy(
      RaftLedgerConfig config,
      VoterDisk disk,
      Replica replica,
      KnownPeers knownPeers,
      Rpc rpc,
      Observer observer,
      StopSignal stop) {
    this.config = config;
    this.disk = disk;
    this.replica = replica;
    this.knownPeers = knownPeers;
    this.rpc = rpc;
    this.observer = observer;
    this.stop = stop;
  }

  /** Nothing until the disk has been read: an early "I have none" would mislead the others. */
  Optional<PeerState> state() {
    return Optional.ofNullable(state);
  }

  String waitingFor() {
    Path kept = contradicted;
    return waitingFor.isEmpty() && kept != null && Files.exists(kept)
        ? "a user to remove " + kept + ", which holds commits that the cluster has lost"
        : waitingFor;
  }

  boolean isReadingDisk() {
    return reading;
  }

  /** Its server has stopped, or never started. What it last said of its disk is out of date. */
  void stepBack(String cause) {
    PeerState before = state;
    state =
        before == null || before.standing() != Standing.RETURNING
            ? null
            : describe(
                before.id(),
                Standing.RETURNING,
                before.term(),
                Collections.max(List.of(before.last(), disk.mark().logged())),
                knownPeers.voters());
    reading = false;
    waitingFor = "its disk to work (" + cause + ")";
  }

  /**
   * Returns once this node may vote, which for most nodes of a large cluster is never.
   *
   * @param failing its files keep it from working, so start afresh if the others can do without it
   */
  Ticket await(boolean failing) throws IOException, InterruptedException {
    Optional<Ticket> ticket = Optional.empty();
    while (ticket.isEmpty()) {
      state = null;
      clearIfDamaged();
      reading = disk.exists();
      if (reading) {
        ticket = comeBack(failing);
      } else if (config.initialise() && knownPeers.group() == null) {
        ticket = found();
      }
      if (ticket.isEmpty()) {
        ticket = join();
      }
    }
    waitingFor = "";
    lostBecause = "";
    return ticket.get();
  }

  private void clearIfDamaged() {
    if (replica.isDamaged()) {
      replica.clear();
    }
  }

  /**
   * Every founder must be there, with an empty disk. A mere majority could be one that has never
   * started and one that has been wiped, and they would begin the same cluster a second time.
   */
  private Optional<Ticket> found() throws IOException, InterruptedException {
    Seat self = Seat.fresh(config.self());
    state = describe(self.id(), Standing.FOUNDING, 0, Position.NONE, Voters.NONE);
    Set<Address> founders = new LinkedHashSet<>(config.peers());
    founders.add(config.self());
    while (true) {
      List<PeerState> answers = knownPeers.greet(founders);
      UUID group = knownPeers.group();
      for (PeerState peer : answers) {
        UUID theirs = peer.group();
        if (theirs != null && knownPeers.learn(theirs, peer.voters())) {
          group = theirs;
        }
      }
      List<Seat> seats = new ArrayList<>(List.of(self));
      answers.stream()
          .filter(peer -> peer.standing() == Standing.FOUNDING)
          .forEach(peer -> seats.add(new Seat(peer.id(), peer.address())));
      if (group == null && seats.size() == founders.size()) {
        seats.sort(Comparator.comparing(Seat::id));
        group = UUID.nameUUIDFromBytes(Codec.encode(seats));
        List<Seat> seated = seats.stream().limit(Leadership.wantedVoters(seats.size())).toList();
        knownPeers.learn(group, new Voters(seated, List.of()));
      }
      if (group != null) {
        Voters voters = knownPeers.voters();
        if (voters.find(self.id()).isEmpty()) {
          return Optional.empty();
        }
        makeWayFor(group);
        return begin(new Identity(group, self, voters.current()));
      }
      pause("all of the founders " + founders + " to be initialised");
    }
  }

  /** Returns nothing if the identity is lost. */
  private Optional<Ticket> comeBack(boolean failing) throws IOException, InterruptedException {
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
      content = disk.inspect(replica);
    } catch (DamagedFileException | NoSuchFileException e) {
      return lost("is damaged (" + e.getMessage() + ")");
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        throw e;
      }
      return lost("cannot be read (" + e.getMessage() + ")");
    } finally {
      reading = false;
    }
    knownPeers.learn(content.identity().group(), content.voters());
    return awaitAdmission(content, failing);
  }

  private Optional<Ticket> awaitAdmission(VoterDisk.Content content, boolean failing)
      throws IOException, InterruptedException {
    String id = content.identity().seat().id();
    Position last = content.last();
    long quorumSinceNanos = System.nanoTime();
    while (true) {
      clearIfDamaged();
      PeerState self =
          describe(id, Standing.RETURNING, content.ballot().term(), last, content.voters());
      state = self;
      List<PeerState> answers = knownPeers.greet(knownPeers.contacts());
      var admission = new VoteAdmission(self, answers);
      knownPeers.learn(content.identity().group(), admission.voters());
      boolean vouched = Files.exists(disk.vouchingFile());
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
        pause("the leader");
        continue;
      }
      if (!admission.quorumAnswers()) {
        quorumSinceNanos = System.nanoTime();
      }
      // A user's word does not outweigh evidence. It lets an old disk vote as a copy does.
      boolean old = Math.max(seenAt, disk.mark().committed()) > last.index();
      Proof proof = old ? Proof.COPY : vouched ? Proof.CURRENT : content.proof();
      Optional<String> obstacle =
          seenAt > admission.best().index()
              ? Optional.of("a voter that has entry " + seenAt + ", which this disk has lost")
              : admission.obstacle(proof, Duration.ofNanos(System.nanoTime() - quorumSinceNanos));
      if (obstacle.isEmpty()) {
        long highest = answers.stream().mapToLong(PeerState::term).max().orElse(0);
        Position needed = proof == Proof.CURRENT ? last : admission.best();
        long skipTo = Math.max(highest, content.ballot().term()) + TERMS_TO_SKIP;
        long lowestTerm = content.termLost() ? highest : 0;
        return resume(content, lowestTerm, vouched ? skipTo : lowestTerm, needed);
      }
      pause(obstacle.get());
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
          entry.index() < 0 || rpc.await(leader.address(), question, Boolean.class, PATIENCE));
    } catch (IOException e) {
      LOG.debug("No answer from the leader", e);
      return Optional.empty();
    }
  }

  private Optional<Ticket> contradicted() throws IOException {
    contradicted = disk.setAside();
    replica.clear();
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

  private Optional<Ticket> begin(Identity identity) {
    disk.begin(identity);
    return Optional.of(Ticket.fresh(identity));
  }

  /** Empties the directory. Files that this cluster cannot replace are kept beside it. */
  private void makeWayFor(UUID group) throws IOException {
    if (belongsElsewhere || disk.holdsOtherThan(group)) {
      LOG.warn("The files of another ledger are kept in {}", disk.setAside());
      belongsElsewhere = false;
    }
    disk.erase();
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
      if (peer.leads() && commits(peer.address())) {
        return knownPeers.greet(List.of(peer.address())).stream()
            .filter(PeerState::leads)
            .findFirst();
      }
    }
    return Optional.empty();
  }

  private boolean commits(Address leader) {
    return ask(leader, Barriers.newBarrier());
  }

  /**
   * Observes, and applies for a vote: often while one seems to be free, otherwise now and then.
   * Returns nothing if no leader appears and the old files deserve another look, since they may
   * have become readable, or a user may have vouched for them.
   */
  private Optional<Ticket> join() throws IOException, InterruptedException {
    long ledNanos = System.nanoTime();
    for (int pauses = 1; ; pauses++) {
      state = describe("", Standing.OBSERVING, 0, Position.NONE, knownPeers.voters());
      clearIfDamaged();
      UUID group = knownPeers.group();
      Optional<Observer.Source> source = observer.source();
      if (group == null || source.isEmpty()) {
        if (disk.exists() && System.nanoTime() - ledNanos > SECOND_LOOK.toNanos()) {
          return Optional.empty();
        }
        askAround();
        pause("a leader, elected by voters that have kept their disks");
        continue;
      }
      ledNanos = System.nanoTime();
      knownPeers.save();
      Address leader = source.get().leader();
      Voters voters = knownPeers.voters();
      boolean worthAsking =
          voters.addresses().contains(config.self())
              || pauses % PAUSES_BETWEEN_APPLICATIONS == 0
              || (pauses % 10 == 0
                  && voters.current().size() < Leadership.wantedVoters(replica.state()));
      boolean offered = worthAsking && ask(leader, new Request.Apply(group, config.self(), null));
      // The old files go only once a quorum has shown that it can do without them.
      if ((offered || disk.exists()) && commits(leader)) {
        makeWayFor(group);
        if (offered) {
          return begin(new Identity(group, Seat.fresh(config.self()), List.of()));
        }
      }
      pause("");
    }
  }

  /** The peers that the user gave may be observers, which know the voters. */
  private void askAround() throws InterruptedException {
    for (PeerState peer : knownPeers.greet(knownPeers.contacts())) {
      UUID group = peer.group();
      if (group != null) {
        knownPeers.learn(group, peer.voters());
      }
    }
  }

  private boolean ask(Address leader, Request request) {
    try {
      return rpc.await(leader, request, Boolean.class, PATIENCE);
    } catch (IOException e) {
      LOG.debug("No answer from the leader", e);
      return false;
    }
  }

  private PeerState describe(
      String id, Standing standing, long term, Position last, Voters voters) {
    UUID group = standing == Standing.FOUNDING ? null : knownPeers.group();
    return new PeerState(
        config.self(), group, id, standing, term, last, -1, voters, knownPeers.seen(), null);
  }

  private void pause(String reason) throws InterruptedException {
    if (!reason.equals(waitingFor)) {
      waitingFor = reason;
      waitingSinceNanos = System.nanoTime();
      warned = false;
    }
    boolean longWait =
        !reason.isEmpty() && System.nanoTime() - waitingSinceNanos > WORTH_A_WARNING.toNanos();
    if (longWait && !warned) {
      warned = true;
      LOG.warn("The ledger is waiting for {}", reason);
    }
    stop.sleep(longWait ? PAUSE.multipliedBy(5) : PAUSE);
  }
}
