package io.cutwatch.server.transport;

import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * A voter's vote under its own name. Ratis votes only for the voters that it knows, so one that has
 * missed a change could make no majority with the new ones. Such a stranger's request is therefore
 * passed on as the voter's own. In each term that vote serves one candidate. Thread-safe.
 */
public final class OwnVote {
  private long term = -1;
  private ByteString candidate = ByteString.EMPTY;

  /** False if the vote of the request's term, or of a later one, serves another candidate. */
  synchronized boolean claim(RequestVoteRequestProto request) {
    ByteString asking = request.getServerRequest().getRequestorId();
    if (request.getCandidateTerm() > term) {
      term = request.getCandidateTerm();
      candidate = asking;
    }
    return request.getCandidateTerm() == term && asking.equals(candidate);
  }

  /** Returns the request as Ratis is to see it. */
  public RequestVoteRequestProto lend(RaftServer.Division voter, RequestVoteRequestProto request) {
    // Before a restart, the vote of the present term may have served anyone.
    boolean lent =
        isFromBetterStranger(request, voter)
            && (request.getPreVote()
                || (request.getCandidateTerm() > voter.getInfo().getCurrentTerm()
                    && claim(request)));
    if (!lent) {
      return request;
    }
    RequestVoteRequestProto.Builder own = request.toBuilder();
    own.getServerRequestBuilder().setRequestorId(voter.getId().toByteString());
    return own.build();
  }

  private static boolean isFromBetterStranger(
      RequestVoteRequestProto request, RaftServer.Division voter) {
    RaftPeerId asking = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    TermIndex last = TermIndex.valueOf(request.getCandidateLastEntry());
    return voter.getRaftConf().getCurrentPeers().stream()
            .noneMatch(peer -> peer.getId().equals(asking))
        && Stream.of(
                voter.getRaftLog().getLastEntryTermIndex(),
                voter.getStateMachine().getLastAppliedTermIndex())
            .filter(Objects::nonNull)
            .allMatch(own -> own.compareTo(last) < 0);
  }
}
