package io.cutwatch.server.raft;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.ConclusionBatches;
import io.cutwatch.ledger.DetectionBatches;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.PacedListeners;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Daemons;
import io.cutwatch.os.DirectoryLock;
import io.cutwatch.server.raft.LedgerStatus.Role;
import io.cutwatch.server.raft.admission.Divergence;
import io.cutwatch.server.raft.admission.KnownPeers;
import io.cutwatch.server.raft.admission.Observer;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.server.raft.admission.StrayNote;
import io.cutwatch.server.raft.log.Barriers;
import io.cutwatch.server.raft.log.Forwarder;
import io.cutwatch.server.raft.log.Lag;
import io.cutwatch.server.raft.log.LogEntry;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.StopSignal;
import io.cutwatch.server.raft.log.Submitter;
import io.cutwatch.server.raft.voting.EarlyElection;
import io.cutwatch.server.raft.voting.ReverseForwarder;
import io.cutwatch.server.raft.voting.Voter;
import io.cutwatch.server.transport.Acceptor;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ledger of a cluster, on Apache Ratis. Three or five nodes {@linkplain
 * io.cutwatch.server.raft.voting.Seating vote}; the others observe. To be offered a new seat, a
 * node must be a {@link io.cutwatch.ledger.Member} whose name is its address.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks pass every outcome on.
public final class RaftLedger implements Ledger {

  private static final Duration WITNESS_PAUSE = Duration.ofSeconds(1);
  private static final String STALLED =
      "its disk or a transfer: for %d s it has applied none of the others' commits"
          .formatted(Lag.PATIENCE.toSeconds());

  private final Address self;
  private final DirectoryLock lock;
  private final StopSignal stop = new StopSignal();
  private final Rpc rpc;
  private final Submitter submitter;
  private final Forwarder forwarder;
  private final RequestHandler requestHandler;
  private final Barriers barriers;
  private final Replica replica;
  private final Divergence divergence;
  private final PacedListeners listeners = new PacedListeners();
  private final ConclusionBatches conclusions;
  private final DetectionBatches detections;
  private final EarlyElection election;
  private final KnownPeers knownPeers;
  private final Supervisor supervisor;
  private final Outreach outreach;
  private final CommitTimer timer;
  private final List<Thread> threads = new ArrayList<>();
  private volatile @Nullable Acceptor acceptor;

  private RaftLedger(RaftLedgerConfig config, DirectoryLock lock, UnaryOperator<Address> dial) {
    this.self = config.self();
    this.lock = lock;
    rpc = new Rpc(config.credential(), dial);
    submitter = new Submitter(this::send, this::checkLeader);
    election = new EarlyElection(rpc);
    forwarder = new Forwarder(rpc);
    var reverseForwarder = new ReverseForwarder(rpc, submitter);
    barriers = new Barriers(submitter);
    replica = new Replica(config.directory().resolve("scratch"), submitter);
    divergence = new Divergence(replica, this::halt, new StrayNote(self, rpc));
    replica.state().addListener(listeners);
    conclusions = new ConclusionBatches(replica.state(), this::submit);
    detections = new DetectionBatches(batch -> commit(UUID.randomUUID(), batch), submitter.timer());
    knownPeers = new KnownPeers(config, rpc);
    supervisor =
        new Supervisor(
            config,
            replica,
            divergence,
            knownPeers,
            rpc,
            reverseForwarder,
            submitter::resendAll,
            stop);
    outreach = new Outreach(supervisor, knownPeers, rpc, stop);
    Path synced = config.directory().resolve("scratch").resolve("timed-sync");
    timer = new CommitTimer(self, synced, this, this::status, rpc, stop);
    requestHandler =
        new RequestHandler(supervisor, knownPeers, submitter, reverseForwarder, election, timer);
  }

  /** Returns once the ledger listens. It finds its cluster in the background. */
  public static RaftLedger start(RaftLedgerConfig config) {
    return start(config, Address::ledger);
  }

  /** {@code dial} says where to connect for a node's {@link Request}s. */
  static RaftLedger start(RaftLedgerConfig config, UnaryOperator<Address> dial) {
    Credential.requireBeyondLoopback(config.self(), config.credential());
    Credential.requireBeyondLoopback(config.listen(), config.credential());
    config.peers().forEach(peer -> Credential.requireBeyondLoopback(peer, config.credential()));
    var ledger = new RaftLedger(config, lock(config.directory()), dial);
    try {
      ledger.acceptor =
          new Acceptor(config.listen().ledger(), config.credential(), ledger.requestHandler);
    } catch (IOException e) {
      ledger.close();
      throw new BadInputException(
          "cannot listen on " + config.listen().ledger() + ": " + e.getMessage());
    }
    ledger.threads.add(Daemons.named("ledger-supervise").newThread(ledger.supervisor));
    ledger.threads.add(Daemons.named("ledger-observe").newThread(ledger.supervisor.observer()));
    ledger.threads.add(Daemons.named("ledger-witness").newThread(ledger::bearWitness));
    ledger.threads.add(Daemons.named("ledger-time").newThread(ledger.timer));
    ledger.threads.add(Daemons.named("ledger-outreach").newThread(ledger.outreach));
    ledger.threads.forEach(Thread::start);
    return ledger;
  }

  private static DirectoryLock lock(Path directory) {
    try {
      return DirectoryLock.tryTake(directory, "lock")
          .orElseThrow(() -> new BadInputException(directory + " is in use by another node"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public CompletableFuture<Void> submit(UUID request, Command command) {
    if (command instanceof Command.Conclude conclude) {
      return conclusions.submit(conclude);
    } else if (command instanceof Command.RecordDetections found) {
      return detections.submit(found);
    }
    return commit(request, command);
  }

  @Override
  public CompletableFuture<Void> record(Command.RecordDetections found, Runnable onCommit) {
    return detections.submit(found, onCommit);
  }

  private CompletableFuture<Void> commit(UUID request, Command command) {
    byte[] entry = new LogEntry(request, command).encode();
    if (entry.length > LogEntry.MAX_BYTES) {
      return CompletableFuture.failedFuture(
          new BadInputException(
              "an entry of the ledger has at most %d bytes, not %d"
                  .formatted(LogEntry.MAX_BYTES, entry.length)));
    }
    CompletableFuture<Optional<String>> outcome = submitter.submit(request, entry);
    CompletableFuture<Void> done =
        outcome.thenAccept(
            refusal -> {
              if (refusal.isPresent()) {
                throw new BadInputException(refusal.get());
              }
            });
    done.whenComplete((ignored, failure) -> outcome.cancel(false));
    return done;
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return barriers.await();
  }

  @Override
  public LedgerView view() {
    return replica.state();
  }

  @Override
  public void addListener(LedgerListener listener) {
    listeners.add(listener);
  }

  @Override
  public void removeListener(LedgerListener listener) {
    listeners.remove(listener);
  }

  /**
   * Takes a node, running or dead, out of the voters and the members, and blocks meanwhile. A spare
   * member gets its seat. A repeated request only finishes what the first began.
   *
   * @param handOverCopies runs once the node is marked as leaving, and throws if it must stay
   * @throws BadInputException if the other voters have no live majority, or a live spare does not
   *     take the seat
   */
  public void removeNode(UUID request, Address node, Runnable handOverCopies) {
    var succession = new Succession(view(), supervisor, knownPeers);
    new Removal(this, supervisor, rpc, succession, node).run(request, handOverCopies);
  }

  /**
   * From now on, the view never goes back to an earlier history. If the cluster does, as in a
   * restore, this ledger halts instead of starting afresh.
   */
  public void haltIfSetBack() {
    divergence.rely();
  }

  /** Whether it has {@linkplain #haltIfSetBack halted}. It then commits and applies nothing. */
  public boolean wasSetBack() {
    return divergence.hasHalted();
  }

  /** Whether it has yet to find out if its disk has commits that the cluster lacks. */
  public boolean mayHaveLostCommits() {
    return supervisor.state().map(PeerState::hasUnjudgedLog).orElse(true);
  }

  /** The members as far as this node can tell with no majority, by name. */
  public List<Address> rememberedMembers() {
    Set<Address> remembered = knownPeers.members().present();
    return Stream.concat(
            Stream.of(self),
            (remembered.isEmpty() ? knownPeers.possibleVoters() : remembered).stream())
        .distinct()
        .sorted(Comparator.comparing(Address::toString))
        .toList();
  }

  public Forcing forcing() {
    return new Forcing(this, supervisor, knownPeers);
  }

  /** Does not block. */
  public boolean hearsOfCommits() {
    return supervisor.leader().isPresent() && !replica.lag().isStalled();
  }

  public LedgerStatus status() {
    Optional<Voter> voter = supervisor.voter().filter(Voter::hasFullVote);
    Optional<Address> leader = supervisor.leader();
    boolean stalled = leader.isPresent() && replica.lag().isStalled();
    Stream<String> obstacles =
        Stream.of(
            outreach.waitingFor(),
            replica.codeFault(),
            supervisor.observer().faults().waitingFor(),
            submitter.faults().waitingFor(),
            supervisor.candidacy().waitingFor(),
            stalled ? STALLED : "",
            leader.isEmpty() ? "a leader" : "");
    return new LedgerStatus(
        voter.map(v -> v.leads() ? Role.LEADER : Role.VOTER).orElse(Role.OBSERVER),
        voter.map(v -> v.identity().seat().id()).orElse(null),
        leader.orElse(null),
        supervisor.voters().addresses(),
        replica.applied(),
        stalled,
        obstacles.filter(each -> !each.isEmpty()).findFirst().orElse(""));
  }

  /** The leader itself if Raft connects this node to it, or else the voter that it observes. */
  private Optional<Address> nextHop() {
    return supervisor
        .raftLeader()
        .or(() -> supervisor.observer().source().map(Observer.Source::voter));
  }

  private CompletableFuture<?> send(UUID request, byte[] entry) throws IOException {
    Address hop = nextHop().orElseThrow(() -> new IOException("no leader is known"));
    if (hop.equals(self)) {
      return supervisor.requireOffice().voter().append(entry);
    }
    var append = new Request.Append(request, entry, supervisor.raftLeader().isEmpty());
    return forwarder.send(hop, append);
  }

  private void checkLeader() {
    supervisor.voter().ifPresent(election::checkLeader);
  }

  private void bearWitness() {
    try {
      while (true) {
        replica.keepReserve();
        stop.sleep(WITNESS_PAUSE);
        supervisor.bearWitness();
        supervisor.voter().ifPresent(election::rehearse);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void halt() {
    stop.raise();
    submitter.close();
  }

  @Override
  public void close() {
    halt();
    detections.close();
    listeners.close();
    rpc.close();
    Optional.ofNullable(acceptor).ifPresent(Acceptor::close);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
      knownPeers.save();
      replica.close();
      lock.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
