package io.cutwatch.server.raft.voting;

import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.server.raft.disk.Scrubber;
import io.cutwatch.server.raft.disk.SnapshotReceiver;
import io.cutwatch.server.raft.disk.SyncGate;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.Eras;
import io.cutwatch.server.raft.log.Identity;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Terms;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.transport.Dialer;
import io.cutwatch.server.transport.Frame;
import io.cutwatch.server.transport.RaftAnswers;
import io.cutwatch.server.transport.RaftCalls;
import io.cutwatch.server.transport.RatisTransport;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** One running Ratis server, under one identity. */
public final class Voter implements AutoCloseable {
  private static final long OPERATION_MILLIS = 3_000;

  /** Longer than between heartbeats, and shorter than any election timeout. */
  private static final Duration OUT_OF_TOUCH = Duration.ofMillis(250);

  /** At the supervisor's pace, many times as long as a round of an election. */
  private static final int IDLE_CANDIDATE_LOOKS = 20;

  private static final String CONTRADICTED = "the leader lacks entries that were committed";

  private final Ticket ticket;
  private final Identity identity;
  private final Replica replica;
  private final SyncGate gate;
  private final Scrubber scrubber;
  private final RaftCalls outgoing;
  private final RaftGroupId group;
  private final RaftSnapshots snapshots;
  private final RatisStateMachine machine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftAnswers answers;
  private final SnapshotReceiver receiver;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final AtomicLong appendsHeard = new AtomicLong();
  private volatile Map.@Nullable Entry<RaftConfiguration, Voters> parsed;
  private long votesAsked;
  private int idleCandidateLooks;

  /**
   * The right to start voting.
   *
   * @param fresh the identity is new, and so is its storage
   * @param lowestTerm a term that a quorum is known to have reached
   * @param floor the end of a log that has all that this disk may have forgotten
   * @param committed how far the disk's log, which has these {@code terms}, is known to be
   *     committed
   */
  public record Ticket(
      Identity identity,
      boolean fresh,
      long lowestTerm,
      Position floor,
      long committed,
      Terms terms) {
    public static Ticket fresh(Identity identity) {
      return new Ticket(identity, true, 0, Position.NONE, -1, Terms.NONE);
    }
  }

  /** How another voter keeps up with this one, which leads. */
  record Progress(Seat seat, long acknowledged, Duration silence) {}

  public Voter(
      Ticket ticket,
      VoterDisk disk,
      Replica replica,
      Dialer dialer,
      RatisStateMachine.Events events)
      throws IOException {
    this.ticket = ticket;
    this.replica = replica;
    identity = ticket.identity();
    group = RaftGroupId.valueOf(identity.group());
    snapshots = disk.snapshots(identity.group());
    gate = new SyncGate(disk.log(identity), disk.mark(), ticket.floor());
    scrubber = new Scrubber(disk.log(identity), snapshots);
    machine = new RatisStateMachine(replica, snapshots, gate, events, this::requireElected);
    Address self = identity.seat().address();
    RaftProperties properties = RatisSettings.of(disk.storage());
    outgoing = new RaftCalls(self.ledger(), dialer, gate, scrubber);
    Parameters parameters = RatisTransport.choose(properties, outgoing);
    server =
        RaftServer.newBuilder()
            .setServerId(identity.seat().toPeer().getId())
            .setGroup(RaftGroup.valueOf(group, peers(identity.founders())))
            .setOption(ticket.fresh() ? StartupOption.FORMAT : StartupOption.RECOVER)
            .setProperties(properties)
            .setParameters(parameters)
            .setThreadGroup(RatisThreads.GROUP)
            .setStateMachineRegistry(
                onlyGroup -> {
                  RatisSettings.sitOutBriefly(properties);
                  return machine;
                })
            .build();
    division = server.getDivision(group);
    answers =
        new RaftAnswers(
            server,
            division::getRaftLog,
            request -> outgoing.ownVote().lend(division, request),
            ticket.lowestTerm(),
            gate);
    receiver = new SnapshotReceiver(snapshots, answers, machine::applied, this::checkAgreement);
  }

  public void start() throws IOException {
    server.start();
  }

  /** Answers another voter's message of Raft. */
  public byte[] answer(Frame message) throws IOException {
    if (message.kind() == Frame.Kind.APPEND || message.kind() == Frame.Kind.SNAPSHOT) {
      appendsHeard.incrementAndGet();
    }
    byte[] reply =
        switch (message.kind()) {
          case APPEND -> append(AppendEntriesRequestProto.parseFrom(message.body()));
          case SNAPSHOT -> receiver.answer(message);
          default -> answers.answer(message);
        };
    throwIfFailed();
    return reply;
  }

  private byte[] append(AppendEntriesRequestProto request) throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    if (header.getReplyId().equals(server.getId().toByteString())) {
      checkAgreement(request);
      throwIfFailed();
      replica.lag().hearOfCommit(request.getLeaderCommit());
    }
    return answers.append(request).toByteArray();
  }

  /**
   * Ratis would only refuse, for ever, a leader whose log contradicts what it has committed. What
   * it had committed before this start, it would overwrite.
   */
  private void checkAgreement(AppendEntriesRequestProto request) {
    long committed = Math.max(durable(), ticket.committed());
    TermIndexProto previous = request.getPreviousLog();
    Stream<Position> named =
        Stream.concat(
            Stream.of(new Position(previous.getTerm(), previous.getIndex()))
                .filter(any -> request.hasPreviousLog()),
            request.getEntriesList().stream().map(e -> new Position(e.getTerm(), e.getIndex())));
    if (named.anyMatch(entry -> entry.index() <= committed && !mayHold(entry))
        && request.getLeaderTerm() >= Math.max(term(), ticket.lowestTerm())) {
      machine.fail(new IOException(CONTRADICTED));
    }
  }

  /** A snapshot that ends at this index is about to replace the log. */
  private void checkAgreement(Eras snapshot, long index) throws IOException {
    long applied = durable();
    if (snapshot.lacks(ticket.terms(), Math.min(index, ticket.committed()))
        || snapshot.lacks(eras().terms(), Math.min(index, applied))) {
      machine.fail(new IOException(CONTRADICTED));
    }
    throwIfFailed();
  }

  /**
   * Ratis counts votes without the server's lock (RATIS-2761), and then takes office in whatever
   * term it has reached by then, if it is a candidate again.
   */
  private void requireElected() throws IOException {
    long term = division.getInfo().getCurrentTerm();
    gate.requireVoteFor(identity.seat().id(), term);
    Set<String> votes = new HashSet<>(outgoing.supportersIn(term));
    votes.add(identity.seat().id());
    // Ratis lets a sole voter that is adding a second elect itself.
    if (!voters().isQuorum(votes) && !voters().previous().equals(List.of(identity.seat()))) {
      throw new IOException("it has not won the election of term " + term);
    }
  }

  private void throwIfFailed() throws IOException {
    gate.throwIfFailed();
    Throwable failure = machine.failure();
    if (failure != null) {
      throw SyncGate.failureOf(failure);
    }
  }

  public Identity identity() {
    return identity;
  }

  public RaftSnapshots snapshots() {
    return snapshots;
  }

  public Voters voters() {
    RaftConfiguration configuration = division.getRaftConf();
    Map.Entry<RaftConfiguration, Voters> known = parsed;
    if (known == null || !known.getKey().equals(configuration)) {
      known = Map.entry(configuration, Voters.of(configuration));
      parsed = known;
    }
    return known.getValue();
  }

  public boolean isSeated() {
    return voters().find(identity.seat().id()).isPresent();
  }

  /**
   * The voter counts in every majority. While a new seat is being agreed, the old voters are still
   * needed.
   */
  public boolean hasFullVote() {
    Voters voters = voters();
    return voters.current().contains(identity.seat())
        && (voters.previous().isEmpty() || voters.previous().contains(identity.seat()));
  }

  public boolean leads() {
    return division.getInfo().isLeaderReady();
  }

  public Optional<Address> leader() {
    RaftPeerId id = division.getInfo().getLeaderId();
    return id == null || !division.getInfo().isAlive()
        ? Optional.empty()
        : voters().find(id.toString()).map(Seat::address);
  }

  /**
   * The voter has this id and has won an election, though it may not be ready for entries yet. One
   * that can be called but cannot call out is of no more use than a dead one.
   */
  public boolean isElected(String id) {
    if (!identity.seat().id().equals(id) || !division.getInfo().isLeader()) {
      return false;
    }
    Set<String> inTouch = new HashSet<>(outgoing.answeredWithin(OUT_OF_TOUCH));
    inTouch.add(id);
    return voters().isQuorum(inTouch);
  }

  /** Empty unless this voter is a follower with a full vote. */
  public Optional<Seat> followedLeader() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .filter(id -> division.getInfo().isFollower() && hasFullVote())
        .flatMap(id -> voters().find(id.toString()));
  }

  /** Counts the messages of leaders. */
  long appendsHeard() {
    return appendsHeard.get();
  }

  Position lastLogged() {
    return Position.of(division.getRaftLog().getLastEntryTermIndex());
  }

  public boolean hasLogged(Position entry) {
    return Collections.max(List.of(lastLogged(), snapshots.latestPosition())).compareTo(entry) >= 0;
  }

  public long term() {
    return division.getInfo().getCurrentTerm();
  }

  /** Stands as if the leader had handed over. Ratis refuses if that leader's term is over. */
  public boolean stand(Request.Stand request) throws IOException {
    Position last = request.last();
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RaftPeerId.valueOf(request.leader()).toByteString())
            .setReplyId(server.getId().toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group));
    var handOver =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderLastEntry(TermIndex.valueOf(last.term(), last.index()).toProto());
    return followedLeader().isPresent()
        && last.equals(lastLogged())
        && answers.stand(handOver.build()).getServerReply().getSuccess();
  }

  public long durable() {
    return machine.applied();
  }

  public Sighting sighting() {
    return Sighting.of(Position.of(machine.getLastAppliedTermIndex()));
  }

  public long flushed() {
    return division.getRaftLog().getFlushIndex();
  }

  public PeerState describe(Map<String, Sighting> seen) {
    Position logged;
    try {
      logged = lastLogged();
    } catch (IllegalStateException closed) {
      throw new UnavailableException("its Raft server has just stopped");
    }
    Position applied = Position.of(machine.getLastAppliedTermIndex());
    return new PeerState(
        identity.seat().address(),
        identity.group(),
        identity.seat().id(),
        Standing.VOTING,
        division.getInfo().getCurrentTerm(),
        Collections.max(List.of(logged, applied)),
        Sighting.of(applied),
        voters(),
        seen,
        leads()
            ? followers().stream()
                .collect(Collectors.toMap(f -> f.seat().id(), Progress::acknowledged, Math::max))
            : null);
  }

  /** Empty unless this voter leads. */
  List<Progress> followers() {
    long[] acknowledged = division.getInfo().getFollowerMatchIndices();
    List<ServerRpcProto> followers =
        division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    if (acknowledged == null || acknowledged.length != followers.size()) {
      return List.of();
    }
    List<Progress> all = new ArrayList<>();
    for (int i = 0; i < acknowledged.length; i++) {
      Seat seat = Seat.of(ProtoUtils.toRaftPeer(followers.get(i).getId()));
      Duration silence = Duration.ofMillis(followers.get(i).getLastRpcElapsedTimeMs());
      all.add(new Progress(seat, acknowledged[i], silence));
    }
    return all;
  }

  /** Throws if the server has stopped or can no longer write. Takes a snapshot when one is due. */
  @SuppressWarnings(
      "FutureReturnValueIgnored") // A snapshot that fails is still due at the next call.
  public void maintain() throws IOException {
    throwIfFailed();
    if (!division.getInfo().isAlive()) {
      throw new IOException("the Raft server has stopped");
    }
    checkCandidacy();
    scrubber.look();
    receiver.dropOvertaken();
    snapshots.dropSuperseded(System.nanoTime());
    if (machine.wantsSnapshot(scrubber.wantsSnapshot())) {
      server.snapshotManagementAsync(
          SnapshotManagementRequest.newCreate(
              client, server.getId(), group, calls.incrementAndGet(), OPERATION_MILLIS, 1));
    }
  }

  /** Whatever ends the thread of an election leaves a candidate that never stands again. */
  private void checkCandidacy() throws IOException {
    boolean idle = division.getInfo().isCandidate() && votesAsked == outgoing.votesAsked();
    votesAsked = outgoing.votesAsked();
    idleCandidateLooks = idle ? idleCandidateLooks + 1 : 0;
    if (idleCandidateLooks > IDLE_CANDIDATE_LOOKS) {
      throw new IOException("its election has stopped");
    }
  }

  /** Its snapshot is damaged, and only another voter's can replace it. */
  public boolean isBeyondMending() {
    return scrubber.isBeyondMending();
  }

  public boolean mayHold(Request.MayHold question) throws IOException {
    long applied = Math.min(durable(), question.entry().index());
    return !eras().lacks(question.terms(), applied)
        && mayHold(question.entry())
        && !feed().contradicts(question.print());
  }

  /**
   * False if the log shows that this entry is not part of it. One in the snapshot can be told only
   * by its era.
   */
  public boolean mayHold(Position entry) {
    Position snapshot = snapshots.latestPosition();
    if (entry.index() <= snapshot.index()) {
      return entry.index() < snapshot.index()
          ? !Eras.differ(machine.eraAt(entry.index()), Eras.of(entry.term()))
          : entry.equals(snapshot);
    }
    TermIndex held = division.getRaftLog().getTermIndex(entry.index());
    return held == null
        ? entry.index() <= snapshots.latestPosition().index()
        : held.getTerm() == entry.term();
  }

  /** Completes once the entry is committed. Fails unless this voter leads. */
  public CompletableFuture<Boolean> append(byte[] entry) throws IOException {
    // The server would only hand the request to its division, on another thread, and wait.
    var direct = (RaftClientAsynchronousProtocol) division;
    return succeeded(
        direct.submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(group)
                .setCallId(calls.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .build()));
  }

  /** Fails unless this voter leads, and the voters are still {@code from}. */
  public CompletableFuture<Boolean> changeVoters(List<Seat> from, List<Seat> to)
      throws IOException {
    if (isBeyondMending() && from.size() > 1) {
      throw new IOException("the leader's snapshot is damaged, so it is handing over");
    }
    scrubber.suspect(); // After the change, this voter's disk may be needed for a majority.
    var change =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(peers(from))
            .setListenersInCurrentConf(List.of())
            .setServersInNewConf(peers(to))
            .build();
    return succeeded(
        server.setConfigurationAsync(
            new SetConfigurationRequest(
                client, server.getId(), group, calls.incrementAndGet(), change)));
  }

  public CompletableFuture<Boolean> handOver(Seat to) throws IOException {
    return succeeded(
        server.transferLeadershipAsync(
            new TransferLeadershipRequest(
                client, server.getId(), group, calls.incrementAndGet(), to.toPeer().getId(), 500)));
  }

  public Eras eras() {
    return replica.eras();
  }

  public ObserverFeed feed() {
    return new ObserverFeed(this, division.getRaftLog(), machine, scrubber);
  }

  private static CompletableFuture<Boolean> succeeded(CompletableFuture<RaftClientReply> call) {
    return call.thenApply(
        reply -> {
          if (!reply.isSuccess()) {
            throw new CompletionException(reply.getException());
          }
          return true;
        });
  }

  private static List<RaftPeer> peers(List<Seat> seats) {
    return seats.stream().map(Seat::toPeer).toList();
  }

  @Override
  public void close() throws IOException {
    scrubber.close();
    RatisThreads.close(division);
    machine.fail(new IOException("the voter is closed"));
    server.close();
  }
}
