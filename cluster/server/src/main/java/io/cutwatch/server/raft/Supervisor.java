package io.cutwatch.server.raft;

import static java.util.stream.Collectors.toSet;

import io.cutwatch.server.raft.admission.Candidacy;
import io.cutwatch.server.raft.admission.Divergence;
import io.cutwatch.server.raft.admission.KnownPeers;
import io.cutwatch.server.raft.admission.Observer;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.server.raft.disk.VoteAdmission;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.Identity;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.StopSignal;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.raft.voting.Leadership;
import io.cutwatch.server.raft.voting.RatisStateMachine;
import io.cutwatch.server.raft.voting.ReverseForwarder;
import io.cutwatch.server.raft.voting.Voter;
import io.cutwatch.server.raft.voting.Voter.Ticket;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's Raft server whenever its {@link Candidacy} allows, and starts over when the server
 * stops.
 */
final class Supervisor implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration LOOK = Duration.ofMillis(100);

  /** Even if nothing has changed, since the last write may have failed. */
  private static final int LOOKS_PER_REMEMBERING = 20;

  private static final Duration SEATING = Duration.ofSeconds(30);
  private static final Duration REST = Duration.ofSeconds(1);

  /** How long a voter waits for the better log that it was admitted behind to be elected. */
  private static final Duration FLOOR_STANDS = VoteAdmission.PATIENCE.plusSeconds(5);

  private final Address self;
  private final VoterDisk disk;
  private final Replica replica;
  private final KnownPeers knownPeers;
  private final Rpc rpc;
  private final ReverseForwarder reverseForwarder;
  private final Runnable routeChanged;
  private final StopSignal stop;
  private final Observer observer;
  private final Candidacy candidacy;
  private volatile @Nullable Office office;
  private List<Object> remembered = List.of();
  private int looksSinceRemembered;

  /** A voter with damage that it cannot mend, and without which the others are a majority. */
  private volatile @Nullable Voter dispensable;

  /** A running voter. */
  record Office(Voter voter, Leadership leadership) {}

  Supervisor(
      RaftLedgerConfig config,
      Replica replica,
      Divergence divergence,
      KnownPeers knownPeers,
      Rpc rpc,
      ReverseForwarder reverseForwarder,
      Runnable routeChanged,
      StopSignal stop) {
    this.self = config.self();
    this.disk = new VoterDisk(config.directory().resolve("voter"));
    this.replica = replica;
    this.knownPeers = knownPeers;
    this.rpc = rpc;
    this.reverseForwarder = reverseForwarder;
    this.routeChanged = routeChanged;
    this.stop = stop;
    Path download = config.directory().resolve("download");
    this.observer =
        new Observer(
            replica,
            divergence,
            knownPeers,
            rpc::await,
            download,
            this::observerMustRest,
            routeChanged,
            stop);
    this.candidacy = new Candidacy(config, disk, replica, knownPeers, rpc, observer, stop);
  }

  /** A leader feeds the replica, or the disk is being read, which may spare a download. */
  private boolean observerMustRest() {
    return raftLeader().isPresent() || candidacy.isReadingDisk();
  }

  Address self() {
    return self;
  }

  Observer observer() {
    return observer;
  }

  Candidacy candidacy() {
    return candidacy;
  }

  VoterDisk disk() {
    return disk;
  }

  /** Nothing while the disk is being read. */
  Optional<PeerState> state() {
    return voter().map(voter -> voter.describe(knownPeers.seen())).or(candidacy::state);
  }

  Optional<Office> office() {
    return Optional.ofNullable(office);
  }

  Office requireOffice() throws IOException {
    return office().orElseThrow(() -> new IOException(self + " does not vote"));
  }

  Optional<Voter> voter() {
    return office().map(Office::voter);
  }

  /** As the node's own Raft server has them if that has a seat, and otherwise as it last heard. */
  Voters voters() {
    return voter().filter(Voter::isSeated).map(Voter::voters).orElseGet(knownPeers::voters);
  }

  /**
   * The leader that this node's own Raft server hears from. One without a seat runs no election
   * timer, so it would name for ever a leader that was deposed while seating it.
   */
  Optional<Address> raftLeader() {
    return voter().filter(Voter::isSeated).flatMap(Voter::leader);
  }

  Optional<Address> leader() {
    return raftLeader().or(() -> observer.source().map(Observer.Source::leader));
  }

  @Override
  public void run() {
    var setbacks = new Setbacks();
    String lastCause = "";
    try (disk) {
      while (!stop.isRaised()) {
        long startedNanos = System.nanoTime();
        long loggedBefore = Long.MAX_VALUE;
        try {
          Ticket ticket = candidacy.await(setbacks.blameFiles());
          setbacks = ticket.fresh() ? new Setbacks() : setbacks;
          startedNanos = System.nanoTime();
          loggedBefore = disk.mark().logged().index();
          serve(ticket);
        } catch (IOException | RuntimeException e) {
          if (stop.isRaised()) {
            break;
          }
          String cause = e.toString();
          candidacy.stepBack(cause);
          long failedNanos = System.nanoTime();
          boolean hadWorked = disk.mark().committed() > loggedBefore;
          setbacks.note(
              startedNanos,
              failedNanos,
              hadWorked || !replica.codeFault().isEmpty() || !disk.works());
          if (!cause.equals(lastCause)
              || failedNanos - startedNanos > Setbacks.PATIENCE.toNanos()) {
            LOG.warn("The ledger stops voting for now: {}", cause);
          }
          lastCause = cause;
          LOG.debug("The cause", e);
          stop.sleep(REST);
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("The supervisor stops");
    }
  }

  /**
   * Returns if the node has no seat after all. With no leader, it also returns if a user forces it,
   * or if the log that it must catch up with may be gone.
   */
  private void serve(Ticket ticket) throws IOException, InterruptedException {
    var events =
        new RatisStateMachine.Events() {
          @Override
          public void storageReady() throws IOException {
            disk.claim(ticket.identity());
          }

          @Override
          public void leaderChanged() {
            routeChanged.run();
          }
        };
    try (var voter = new Voter(ticket, disk, replica, rpc.dialer(), events)) {
      voter.start();
      var leadership = new Leadership(voter, replica.state());
      office = new Office(voter, leadership);
      routeChanged.run();
      CompletableFuture<Boolean> seating = CompletableFuture.completedFuture(true);
      long ledNanos = System.nanoTime();
      while (!replica.isDamaged()) {
        voter.maintain();
        if (voter.leader().isPresent() || voter.hasLogged(ticket.floor())) {
          ledNanos = System.nanoTime();
        } else if (System.nanoTime() - ledNanos > FLOOR_STANDS.toNanos()) {
          return;
        }
        if (disk.consent().isGiven()) {
          if (voter.leader().isEmpty()) {
            return;
          }
          disk.consent().spend();
        }
        if (voter.equals(dispensable)) {
          throw new IOException("its snapshot is damaged");
        }
        leadership.look();
        reverseForwarder.look(voter);
        if (seating.isDone() && !voter.isSeated()) {
          if (!seating.join()) {
            return;
          }
          seating = applyForSeat(ticket.identity());
        }
        try {
          stop.sleep(LOOK);
        } finally {
          rememberMembers(voter);
        }
      }
      throw new IOException("the table of detections has failed");
    } finally {
      office = null;
    }
  }

  private void rememberMembers(Voter voter) {
    List<Object> now = List.of(voter, voter.voters(), replica.state().members());
    if (now.equals(remembered) && ++looksSinceRemembered < LOOKS_PER_REMEMBERING) {
      return;
    }
    disk.mark().votesWith(voter.voters());
    if (!voter.leads() && voter.followedLeader().isEmpty()) {
      return; // Its replica may show no more than its snapshot.
    }
    remembered = now;
    looksSinceRemembered = 0;
    Identity identity = voter.identity();
    Set<Address> present =
        replica.state().members().stream().map(m -> Address.parse(m.name())).collect(toSet());
    knownPeers
        .members()
        .update(
            present,
            identity.founders().stream().map(Seat::address).toList(),
            node -> replica.state().hasLeft(node.toString()));
  }

  /** Completes with false only if the leader says no. */
  private CompletableFuture<Boolean> applyForSeat(Identity identity) {
    var request = new Request.Apply(identity.group(), self, identity.seat().id());
    return leader()
        .map(leader -> rpc.call(leader, request, Boolean.class, SEATING).exceptionally(e -> true))
        .orElse(CompletableFuture.completedFuture(true));
  }

  /** Exchanges and stores how far each voter's disk has got. Call about once a second. */
  void bearWitness() throws InterruptedException {
    Office held = office;
    if (held != null) {
      Voter voter = held.voter();
      knownPeers.learn(voter.identity().group(), voter.voters());
      knownPeers.witness(voter.identity().seat().id(), voter.sighting());
      List<PeerState> others = knownPeers.greet(voter.voters().addresses());
      knownPeers.save();
      if (voter.isBeyondMending()) {
        retire(voter, others);
      }
    } else if (observer.source().isPresent()) {
      long applied = replica.applied();
      knownPeers.witnessCommit(new Sighting(replica.eraAt(applied), applied));
    }
  }

  /** It cannot start again, so it votes on until the others can do without it. */
  @SuppressWarnings("FutureReturnValueIgnored") // A hand-over that fails is tried again.
  private void retire(Voter voter, List<PeerState> others) {
    List<PeerState> voting =
        others.stream()
            .filter(peer -> peer.standing() == PeerState.Standing.VOTING)
            .filter(peer -> voter.voters().find(peer.id()).isPresent())
            .sorted(Comparator.comparing(PeerState::last).reversed())
            .toList();
    try {
      if (voter.leads() && !voting.isEmpty()) {
        voter.handOver(new Seat(voting.get(0).id(), voting.get(0).address()));
      } else if (voter.voters().isQuorum(voting.stream().map(PeerState::id).collect(toSet()))) {
        dispensable = voter;
      }
    } catch (IOException e) {
      LOG.debug("No hand-over", e);
    }
  }
}
