package io.cutwatch.server.transport;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Sends a Ratis server's messages to its peers. {@link RaftAnswers} is the other end. */
public final class RaftCalls implements RaftServerRpc {
  /** For a message that waits for no disk, or that is of no use late. */
  private static final Duration PROMPT = Duration.ofSeconds(1);

  /**
   * Ratis skips the pre-vote in every round of a forced election, so a candidate that cannot win
   * would depose all others. It gives up only if every call ends within the round.
   */
  private static final Duration FORCED_VOTE = Duration.ofMillis(200);

  private static final Duration SYNC = Duration.ofSeconds(3);

  /** The last chunk is answered only once the snapshot is loaded. */
  private static final Duration SNAPSHOT = Duration.ofSeconds(20);

  private final Address own;
  private final Dialer dialer;
  private final Map<RaftPeerId, Address> addresses = new ConcurrentHashMap<>();
  private final Durability durability;
  private final DamageWatch damage;
  private final OwnVote ownVote = new OwnVote();
  private final AtomicLong votesAsked = new AtomicLong();
  private final Map<RaftPeerId, Long> answeredNanos = new ConcurrentHashMap<>();
  private final Map<RaftPeerId, Long> supportedTerms = new ConcurrentHashMap<>();
  private volatile long preVotedTerm = -1;
  private long ledTerm = -1;
  private long firstCommit;

  public RaftCalls(Address own, Dialer dialer, Durability durability, DamageWatch damage) {
    this.durability = durability;
    this.damage = damage;
    this.own = own;
    this.dialer = dialer;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    long term = request.getLeaderTerm();
    if (request.getLeaderCommit() > firstCommitIn(term, request.getLeaderCommit())) {
      durability.requireCommitted(term, request.getLeaderCommit());
    } else {
      durability.requireTerm(term, false);
    }
    Duration silence = request.getEntriesCount() == 0 ? PROMPT : SYNC;
    return AppendEntriesReplyProto.parseFrom(
        call(Frame.Kind.APPEND, request.getServerRequest(), request, silence));
  }

  /** What a leader's first message calls committed is of an earlier term, and durable already. */
  private synchronized long firstCommitIn(long term, long committed) {
    if (term > ledTerm) {
      ledTerm = term;
      firstCommit = committed;
    }
    return term == ledTerm ? firstCommit : -1;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    Duration silence = request.getSnapshotChunk().getDone() ? SNAPSHOT : SYNC;
    return InstallSnapshotReplyProto.parseFrom(
        call(Frame.Kind.SNAPSHOT, request.getServerRequest(), request, silence));
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    votesAsked.incrementAndGet();
    TermIndexProto last = request.getCandidateLastEntry();
    durability.requireElectable(last.getTerm(), last.getIndex());
    long term = request.getCandidateTerm();
    if (request.getPreVote()) {
      preVotedTerm = term;
    } else if (ownVote.claim(request)) {
      durability.requireTerm(term, true);
    } else {
      throw new IOException("its vote of term " + term + " has gone to another candidate");
    }
    boolean forced = !request.getPreVote() && term != preVotedTerm + 1;
    var reply =
        RequestVoteReplyProto.parseFrom(
            call(
                Frame.Kind.VOTE,
                request.getServerRequest(),
                request,
                forced ? FORCED_VOTE : PROMPT));
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      supportedTerms.merge(
          RaftPeerId.valueOf(request.getServerRequest().getReplyId()), term, Math::max);
    }
    return reply;
  }

  /** The ids of the other voters whose latest vote for this one was in this term. */
  public List<String> supportersIn(long term) {
    return supportedTerms.entrySet().stream()
        .filter(peer -> peer.getValue() == term)
        .map(peer -> peer.getKey().toString())
        .toList();
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        call(Frame.Kind.START_ELECTION, request.getServerRequest(), request, PROMPT));
  }

  /** Counts the requests for votes, which show that a candidate is at work. */
  public long votesAsked() {
    return votesAsked.get();
  }

  /** The ids of the voters that have answered any call so recently. */
  public List<String> answeredWithin(Duration span) {
    return answeredNanos.entrySet().stream()
        .filter(peer -> System.nanoTime() - peer.getValue() < span.toNanos())
        .map(peer -> peer.getKey().toString())
        .toList();
  }

  public OwnVote ownVote() {
    return ownVote;
  }

  DamageWatch damageWatch() {
    return damage;
  }

  private byte[] call(
      Frame.Kind kind, RaftRpcRequestProto header, MessageLite request, Duration silence)
      throws IOException {
    RaftPeerId peer = RaftPeerId.valueOf(header.getReplyId());
    Address address = addresses.get(peer);
    if (address == null) {
      throw new IOException("no address is known for " + peer);
    }
    byte[] answer = dialer.call(address, new Frame(kind, request.toByteArray()), silence);
    answeredNanos.put(peer, System.nanoTime());
    return answer;
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    peers.forEach(peer -> addresses.put(peer.getId(), Address.parseLedger(peer.getAddress())));
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return own.resolve();
  }

  @Override
  public RpcType getRpcType() {
    return new RatisTransport();
  }

  // The connections and the port belong to the ledger, and outlive its Raft servers.

  @Override
  public void start() {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}
