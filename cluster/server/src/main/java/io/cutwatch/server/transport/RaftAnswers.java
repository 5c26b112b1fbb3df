package io.cutwatch.server.transport;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;

/** Hands other voters' messages to a Ratis server, with the checks that it lacks. */
public final class RaftAnswers implements Acceptor.Handler {
  private final RaftServer server;
  private final long lowestTerm;
  private final Durability durability;
  private final Object appending = new Object();

  /** Leaders of a term below {@code lowestTerm} are deposed, even if this disk has forgotten it. */
  public RaftAnswers(RaftServer server, long lowestTerm, Durability durability) {
    this.durability = durability;
    this.server = server;
    this.lowestTerm = lowestTerm;
  }

  @Override
  public byte[] answer(Frame frame) throws IOException {
    return switch (frame.kind()) {
      case APPEND -> append(AppendEntriesRequestProto.parseFrom(frame.body())).toByteArray();
      case SNAPSHOT -> {
        var request = InstallSnapshotRequestProto.parseFrom(frame.body());
        checkLeader(request.getServerRequest(), request.getLeaderTerm());
        yield install(request).toByteArray();
      }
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
      return appendInTerm(request);
    }
    synchronized (appending) {
      AppendEntriesReplyProto reply = appendInTerm(request);
      if (reply.getResult() == AppendResult.SUCCESS) {
        LogEntryProto last = request.getEntries(request.getEntriesCount() - 1);
        durability.requireAppended(last.getTerm(), last.getIndex());
      }
      return reply;
    }
  }

  /**
   * Not during a batch: Ratis drops the writes that are still queued (RATIS-2902), so the batch
   * would never end, and would hold up every later batch and vote.
   */
  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    synchronized (appending) {
      InstallSnapshotReplyProto reply = server.installSnapshot(request);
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
      RequestVoteReplyProto reply = server.requestVote(request);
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
