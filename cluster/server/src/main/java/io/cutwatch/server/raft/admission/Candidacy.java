package io.cutwatch.server.raft.admission;

import io.cutwatch.ledger.Codec;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.Barriers;
import io.cutwatch.server.raft.log.Identity;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.StopSignal;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.raft.voting.Seating;
import io.cutwatch.server.raft.voting.Voter.Ticket;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's way to a vote: by founding a cluster, by returning with its disk, or as a new member. A
 * disk that is empty, damaged or old leads only to the last, and only through a real quorum.
 */
public final class Candidacy {
  private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);
  private static final Duration SECOND_LOOK = Duration.ofSeconds(5);
  private static final int PAUSES_BETWEEN_APPLICATIONS = 200;

  private final RaftLedgerConfig config;
  private final VoterDisk disk;
  private final Replica replica;
  private final KnownPeers knownPeers;
  private final Rpc rpc;
  private final Observer observer;
  private final Notice notice;
  private final Readmission readmission;

  public Candidacy(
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
    this.notice = new Notice(config.self(), knownPeers, stop);
    this.readmission = new Readmission(config, disk, replica, knownPeers, rpc, notice);
  }

  /** Nothing until the disk has been read: an early "I have none" would mislead the others. */
  public Optional<PeerState> state() {
    return notice.state();
  }

  public String waitingFor() {
    String waitingFor = notice.waitingFor();
    return waitingFor.isEmpty() ? readmission.waitingFor() : waitingFor;
  }

  public boolean isReadingDisk() {
    return notice.isReadingDisk();
  }

  /** Its server has stopped, or never started. What it last said of its disk is out of date. */
  public void stepBack(String cause) {
    Optional<PeerState> before = state().filter(said -> said.standing() == Standing.RETURNING);
    boolean unread = notice.isReadingDisk();
    notice.withdraw("its disk to work (" + cause + ")");
    if (unread) {
      readmission.postWithoutStarting();
    }
    before.ifPresent(
        said -> {
          Position last = Collections.max(List.of(said.last(), disk.mark().logged()));
          notice.post(said.id(), Standing.RETURNING, said.term(), last, knownPeers.voters());
        });
  }

  /**
   * Returns once this node may vote, which for most nodes of a large cluster is never.
   *
   * @param failing its files keep it from working, so start afresh if the others can do without it
   */
  public Ticket await(boolean failing) throws IOException, InterruptedException {
    Optional<Ticket> ticket = Optional.empty();
    while (ticket.isEmpty()) {
      notice.beginReading();
      readmission.recallLostCommits();
      replica.clearIfDamaged();
      if (disk.exists()) {
        ticket = readmission.comeBack(failing);
      } else if (config.initialise() && knownPeers.group() == null) {
        ticket = found();
      }
      if (ticket.isEmpty()) {
        ticket = join();
      }
    }
    notice.stopWaiting();
    readmission.forgetLoss();
    return ticket.get();
  }

  /**
   * Every founder must be there, with an empty disk. A mere majority could be one that has never
   * started and one that has been wiped, and they would begin the same cluster a second time.
   */
  private Optional<Ticket> found() throws IOException, InterruptedException {
    Seat self = Seat.fresh(config.self());
    notice.post(self.id(), Standing.FOUNDING, 0, Position.NONE, Voters.NONE);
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
        List<Seat> seated = seats.stream().limit(Seating.wantedOf(seats.size())).toList();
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
      notice.pause("all of the founders " + founders + " to be initialised");
    }
  }

  private Optional<Ticket> begin(Identity identity) {
    disk.begin(identity);
    return Optional.of(Ticket.fresh(identity));
  }

  /** Empties the directory. Files that this cluster cannot replace are kept beside it. */
  private void makeWayFor(UUID group) throws IOException {
    if (readmission.belongsElsewhere() || disk.holdsOtherThan(group)) {
      LOG.warn("The files of another ledger are kept in {}", disk.setAside());
      readmission.forgetLoss();
    }
    disk.erase();
  }

  /**
   * Observes, and applies for a vote: often while one seems to be free, otherwise now and then.
   * Returns nothing if no leader appears and the old files deserve another look, since they may
   * have become readable, or a user may have forced them.
   */
  private Optional<Ticket> join() throws IOException, InterruptedException {
    long ledNanos = System.nanoTime();
    boolean wasForced = disk.consent().isGiven();
    for (int pauses = 1; ; pauses++) {
      notice.postObserving(disk.exists() ? readmission.oldLog() : Position.NONE);
      replica.clearIfDamaged();
      UUID group = knownPeers.group();
      Optional<Observer.Source> source = observer.source();
      if (group == null || source.isEmpty()) {
        boolean newlyForced = !wasForced && disk.consent().isGiven();
        if (disk.exists()
            && (newlyForced || System.nanoTime() - ledNanos > SECOND_LOOK.toNanos())) {
          return Optional.empty();
        }
        askAround();
        notice.pause("a leader, elected by voters that have kept their disks");
        continue;
      }
      ledNanos = System.nanoTime();
      disk.consent().spend();
      knownPeers.save();
      Address leader = source.get().leader();
      Voters voters = knownPeers.voters();
      boolean worthAsking =
          voters.addresses().contains(config.self())
              || pauses % PAUSES_BETWEEN_APPLICATIONS == 0
              || (pauses % 10 == 0
                  && Seating.of(replica.state())
                      .beside(config.self(), voters.addresses(), leader)
                      .isPresent());
      boolean offered =
          worthAsking && rpc.agrees(leader, new Request.Apply(group, config.self(), null));
      // The old files go only once a quorum has shown that it can do without them.
      if ((offered || disk.exists())
          && rpc.agrees(leader, Barriers.newBarrier())
          && readmission.keepOldLogIfNeeded(leader)) {
        makeWayFor(group);
        if (offered) {
          return begin(new Identity(group, Seat.fresh(config.self()), List.of()));
        }
      }
      notice.pause("");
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
}
