package io.cutwatch.server.transport;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;

/** Hands other voters' messages to a Ratis server, with the checks that it lacks. */
public final class RaftAnswers implements Acceptor.Handler {
  private final RaftServer server;
  private final Supplier<RaftLog> log;
  private final UnaryOperator<RequestVoteRequestProto> lendOwnVote;
  private final long lowestTerm;
  private final Durability durability;
  private final Object appending = new Object();

  /** Leaders of a term below {@code lowestTerm} are deposed, even if this disk has forgotten it. */
  public RaftAnswers(
      RaftServer server,
      Supplier<RaftLog> log,
      UnaryOperator<RequestVoteRequestProto> lendOwnVote,
      long lowestTerm,
      Durability durability) {
    this.lendOwnVote = lendOwnVote;
    this.log = log;
    this.durability = durability;
    this.server = server;
    this.lowestTerm = lowestTerm;
  }

  @Override
  public byte[] answer(Frame frame) throws IOException {
    return switch (frame.kind()) {
      case APPEND -> append(AppendEntriesRequestProto.parseFrom(frame.body())).toByteArray();
      case VOTE -> {
        var request = RequestVoteRequestProto.parseFrom(frame.body());
        checkRecipient(request.getServerRequest());
        // Ratis ignores a vote that shows an empty log, for fear of a wiped disk. Here that would
        // be another member, so this is a founder that is only behind, and may be needed.
        yield vote(request).toBuilder().clearLastEntry().build().toByteArray();
      }
      case START_ELECTION -> {
        var request = StartLeaderElectionRequestProto.parseFrom(frame.body());
        checkRecipient(request.getServerRequest());
        yield stand(request).toByteArray();
      }
      default -> throw new IOException("not a message of Raft: " + frame.kind());
    };
  }

  /**
   * One batch at a time: Ratis acknowledges at once a batch that repeats one still being written.
   * Heartbeats pass, so that a slow disk costs no election.
   */
  public AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    if (request.getEntriesCount() == 0) {
      return appendInTerm(commitOnlyInOwnTerm(request));
    }
    synchronized (appending) {
      TermIndex last = TermIndex.valueOf(request.getEntries(request.getEntriesCount() - 1));
      AppendEntriesReplyProto reply =
          log.get().contains(last) ? acknowledgeAgain(request, last) : appendInTerm(request);
      if (reply.getResult() == AppendResult.SUCCESS) {
        durability.requireAppended(last.getTerm(), last.getIndex());
      }
      return reply;
    }
  }

  /**
   * A deposed leader's batch may be about to replace the entry that a heartbeat names, unless that
   * entry is of the heartbeat's own term.
   */
  private static AppendEntriesRequestProto commitOnlyInOwnTerm(
      AppendEntriesRequestProto heartbeat) {
    return heartbeat.getPreviousLog().getTerm() == heartbeat.getLeaderTerm()
        ? heartbeat
        : heartbeat.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build();
  }

  /**
   * Ratis forgets every list of voters from a batch's first entry on, even if the log keeps them.
   * So a batch that the log holds already is passed on as a heartbeat.
   */
  private AppendEntriesReplyProto acknowledgeAgain(AppendEntriesRequestProto batch, TermIndex last)
      throws IOException {
    AppendEntriesReplyProto reply =
        appendInTerm(batch.toBuilder().clearEntries().setPreviousLog(last.toProto()).build());
    if (reply.getResult() != AppendResult.SUCCESS) {
      return reply;
    }
    if (log.get().getFlushIndex() < last.getIndex()) {
      throw new IOException("entry " + last.getIndex() + " is not written yet");
    }
    return reply.toBuilder()
        .setMatchIndex(last.getIndex())
        .setNextIndex(last.getIndex() + 1)
        .build();
  }

  /**
   * Has Ratis store the files in a chunk of a snapshot, and no more. It would take the sender's
   * voters from any chunk, even one that it refuses, and forget all later ones.
   */
  public InstallSnapshotReplyProto gather(InstallSnapshotRequestProto request) throws IOException {
    var files = request.toBuilder().clearLastRaftConfigurationLogEntryProto();
    files.getSnapshotChunkBuilder().setDone(false);
    return pass(files);
  }

  /**
   * Replaces the whole log and its voters by a snapshot that has been {@linkplain #gather
   * gathered}, unless the log has all of that. Ratis would keep any file that reaches beyond the
   * snapshot, with its uncommitted entries, and could not append to it.
   *
   * @param voters the entry that named the voters as of the snapshot
   */
  public InstallSnapshotReplyProto install(
      InstallSnapshotRequestProto last, Optional<LogEntryProto> voters) throws IOException {
    var request = last.toBuilder().clearLastRaftConfigurationLogEntryProto();
    SnapshotChunkProto.Builder chunk = last.getSnapshotChunk().toBuilder().clearFileChunks();
    TermIndex end = TermIndex.valueOf(chunk.getTermIndex());
    synchronized (appending) {
      RaftLog own = log.get();
      if (own.getLastCommittedIndex() >= end.getIndex() || own.contains(end)) {
        return InstallSnapshotReplyProto.newBuilder()
            .setResult(InstallSnapshotResult.ALREADY_INSTALLED)
            .build();
      }
      // The voters come first, or an election could go by old voters and the new log.
      var naming = request.clone().setSnapshotChunk(next(chunk).setDone(false));
      voters.ifPresent(naming::setLastRaftConfigurationLogEntryProto);
      InstallSnapshotReplyProto reply = pass(naming);
      if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
        return reply;
      }
      if (own.getTermIndex(end.getIndex()) != null) {
        IOUtils.getFromFuture(own.truncate(end.getIndex()), () -> "dropping an uncommitted tail");
      }
      return pass(request.setSnapshotChunk(next(chunk).setDone(true)));
    }
  }

  private static SnapshotChunkProto.Builder next(SnapshotChunkProto.Builder chunk) {
    return chunk.setRequestIndex(chunk.getRequestIndex() + 1);
  }

  /**
   * Not during a batch: Ratis drops the writes that are still queued (RATIS-2902), so the batch
   * would never end, and would hold up every later batch and vote.
   */
  private InstallSnapshotReplyProto pass(InstallSnapshotRequestProto.Builder request)
      throws IOException {
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    synchronized (appending) {
      InstallSnapshotReplyProto reply = server.installSnapshot(request.build());
      durability.requireTerm(request.getLeaderTerm(), false);
      return reply;
    }
  }

  /** Ratis tries only once to store a new term, and takes the leader's next message regardless. */
  private AppendEntriesReplyProto appendInTerm(AppendEntriesRequestProto request)
      throws IOException {
    AppendEntriesReplyProto reply = server.appendEntries(boundCommit(request));
    durability.requireTerm(request.getLeaderTerm(), false);
    return reply;
  }

  /**
   * Not during a batch: Ratis accepts one under its lock, but adds it to the log afterwards. A vote
   * in between could elect a candidate that lacks what this member then acknowledges.
   */
  private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    TermIndexProto last = request.getCandidateLastEntry();
    durability.requireElectable(last.getTerm(), last.getIndex());
    synchronized (appending) {
      RequestVoteReplyProto reply = server.requestVote(lendOwnVote.apply(request));
      if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
        durability.requireTerm(request.getCandidateTerm(), true);
      }
      return reply;
    }
  }

  /**
   * Starts an election, but not during a batch: if this member won before that batch reached its
   * log, the batch would replace the entries of its own term.
   */
  public StartLeaderElectionReplyProto stand(StartLeaderElectionRequestProto request)
      throws IOException {
    synchronized (appending) {
      return server.startLeaderElection(request);
    }
  }

  /**
   * Where a request names no previous entry, Ratis commits one entry more than it carries. That may
   * be a deposed leader's, which could then never be replaced.
   */
  private static AppendEntriesRequestProto boundCommit(AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long proven = Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L);
    return request.toBuilder().setLeaderCommit(proven).build();
  }

  private void checkLeader(RaftRpcRequestProto header, long term) throws IOException {
    checkRecipient(header);
    if (term < lowestTerm) {
      throw new IOException("term " + term + " is over");
    }
  }

  /** Or a leader would count a new member's answers as those of the lost one at its address. */
  private void checkRecipient(RaftRpcRequestProto header) throws IOException {
    if (!header.getReplyId().equals(server.getId().toByteString())) {
      throw new IOException("meant for another member");
    }
  }
}
