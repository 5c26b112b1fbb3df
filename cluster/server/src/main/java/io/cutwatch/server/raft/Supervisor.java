package io.cutwatch.server.raft;

import io.cutwatch.server.raft.Voter.Ticket;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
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
  private static final Duration SEATING = Duration.ofSeconds(30);
  private static final Duration STEADY_AFTER = Duration.ofSeconds(30);
  private static final int FAILURES_TO_GIVE_UP_DISK = 3;
  private static final int LONGEST_REST_SECONDS = 10;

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

  /** A running voter. */
  record Office(Voter voter, Leadership leadership) {}

  Supervisor(
      RaftLedgerConfig config,
      Replica replica,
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
            replica, knownPeers, rpc, download, this::observerMustRest, routeChanged, stop);
    this.candidacy = new Candidacy(config, disk, replica, knownPeers, rpc, observer, stop);
  }

  /**
   * A leader feeds the replica, or the disk is being read. A snapshot on it is checked as it is
   * loaded, which would not happen if a newer one had been copied first.
   */
  private boolean observerMustRest() {
    return raftLeader().isPresent() || candidacy.state().isEmpty();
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
    int failures = 0;
    int unexplained =
        0; // A full disk stops the server too, but leaves its files as good as before.
    try {
      while (!stop.isRaised()) {
        long startedNanos = System.nanoTime();
        try {
          Ticket ticket = candidacy.await(unexplained >= FAILURES_TO_GIVE_UP_DISK);
          startedNanos = System.nanoTime();
          serve(ticket);
        } catch (IOException | RuntimeException e) {
          boolean wasSteady = System.nanoTime() - startedNanos > STEADY_AFTER.toNanos();
          failures = wasSteady ? 0 : failures + 1;
          unexplained = wasSteady || !disk.hasRoom() ? 0 : unexplained + 1;
          if (stop.isRaised()) {
            break;
          }
          LOG.warn("The ledger stops voting for now: {}", e.toString());
          LOG.debug("The cause", e);
          stop.sleep(Duration.ofSeconds(Math.min(failures, LONGEST_REST_SECONDS)));
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("The supervisor stops");
    }
  }

  /** Returns if the node has no seat after all. */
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
      while (!replica.isDamaged()) {
        voter.maintain();
        leadership.checkOwnDisk();
        leadership.checkReachable();
        reverseForwarder.look(voter);
        if (seating.isDone() && !voter.isSeated()) {
          if (!seating.join()) {
            return;
          }
          seating = applyForSeat(ticket.identity());
        }
        stop.sleep(LOOK);
      }
      throw new IOException("the table of detections has failed");
    } finally {
      office = null;
    }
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
      knownPeers.witness(voter.identity().seat().id(), voter.durable());
      knownPeers.greet(voter.voters().addresses());
      knownPeers.save();
    }
  }
}
