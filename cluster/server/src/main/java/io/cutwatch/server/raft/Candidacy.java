package io.cutwatch.server.raft;

import io.cutwatch.ledger.Codec;
import io.cutwatch.server.raft.PeerState.Standing;
import io.cutwatch.server.raft.Voter.Ticket;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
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
  private static final Duration SECOND_LOOK = Duration.ofSeconds(15);
  private static final int PAUSES_BETWEEN_APPLICATIONS = 200;

  private final RaftLedgerConfig config;
  private final VoterDisk disk;
  private final Replica replica;
  private final KnownPeers knownPeers;
  private final Rpc rpc;
  private final Observer observer;
  private final StopSignal stop;
  private volatile @Nullable PeerState state;
  private volatile String waitingFor = "";
  private long waitingSinceNanos;
  private boolean warned;
  private String lostBecause = "";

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
    return waitingFor;
  }

  /**
   * Returns once this node may vote, which for most nodes of a large cluster is never.
   *
   * @param failing its Raft server keeps stopping, so start afresh if the others can do without it
   */
  Ticket await(boolean failing) throws IOException, InterruptedException {
    Optional<Ticket> ticket = Optional.empty();
    while (ticket.isEmpty()) {
      state = null;
      clearIfDamaged();
      if (disk.exists()) {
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
        disk.erase();
        return Optional.of(new Ticket(new Identity(group, self, voters.current()), true, 0));
      }
      pause("all of the founders " + founders + " to be initialised");
    }
  }

  /** Returns nothing if the identity is lost. */
  private Optional<Ticket> comeBack(boolean failing) throws IOException, InterruptedException {
    VoterDisk.Content content;
    try {
      content = disk.inspect(replica);
    } catch (IOException e) {
      return lost("is damaged (" + e.getMessage() + ")");
    }
    Identity identity = content.identity();
    String id = identity.seat().id();
    if (!identity.seat().address().equals(config.self())) {
      return lost("belongs to " + identity.seat().address());
    }
    if (!knownPeers.learn(identity.group(), content.voters())) {
      return lost("belongs to another cluster");
    }
    long quorumSinceNanos = System.nanoTime();
    while (true) {
      PeerState self =
          describe(id, Standing.RETURNING, content.term(), content.last(), content.voters());
      state = self;
      List<PeerState> answers = knownPeers.greet(knownPeers.contacts());
      var admission = new VoteAdmission(self, answers);
      knownPeers.learn(identity.group(), admission.voters());
      if (admission.witnessed() > content.last().index()) {
        return rolledBack(id, admission.witnessed());
      }
      Optional<PeerState> leader = confirmedLeader(answers);
      if (leader.isPresent()) {
        return comeBackUnder(leader.get(), content, failing);
      }
      if (!admission.quorumAnswers()) {
        quorumSinceNanos = System.nanoTime();
      }
      Optional<String> obstacle =
          admission.obstacle(
              (content.copied() || content.termLost()) && !Files.exists(disk.vouchingFile()),
              Duration.ofNanos(System.nanoTime() - quorumSinceNanos));
      if (obstacle.isEmpty()) {
        long highest = answers.stream().mapToLong(PeerState::term).max().orElse(0);
        return resume(content, content.termLost() ? highest : 0);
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
    return failing ? lost("keeps failing") : resume(content, leader.term());
  }

  /**
   * A voter that lost its term comes here only once it has heard from a quorum without it, or from
   * every voter. No election in which it took part can then be in a later term and still matter.
   */
  private Optional<Ticket> resume(VoterDisk.Content content, long lowestTerm) throws IOException {
    if (content.termLost()) {
      disk.restoreTerm(content.identity(), Math.max(content.term(), lowestTerm));
    }
    return Optional.of(new Ticket(content.identity(), false, lowestTerm));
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
   * have been unreadable only for want of space.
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
        disk.erase();
        if (offered) {
          var identity = new Identity(group, Seat.fresh(config.self()), List.of());
          return Optional.of(new Ticket(identity, true, 0));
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
