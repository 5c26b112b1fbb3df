package io.cutwatch.ledger.raft;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Turns away Raft messages that are meant for another identity. Ratis does not look, so a leader
 * would count the answers of a new member as those of the lost one that had its address.
 */
final class RecipientCheck implements ServerInterceptor {
  private final ByteString id;
  private final long lowestTerm;

  /** Leaders of a term below {@code lowestTerm} are deposed, even if this disk has forgotten it. */
  RecipientCheck(String id, long lowestTerm) {
    this.id = ByteString.copyFromUtf8(id);
    this.lowestTerm = lowestTerm;
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean refused;

      @Override
      public void onMessage(Q message) {
        if (!refused && !accepts(message)) {
          refused = true;
          call.close(Status.NOT_FOUND.withDescription("meant for another member"), new Metadata());
        }
        if (!refused) {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!refused) {
          super.onHalfClose();
        }
      }
    };
  }

  private boolean accepts(Object message) {
    if (message instanceof AppendEntriesRequestProto append) {
      return isMine(append.getServerRequest()) && append.getLeaderTerm() >= lowestTerm;
    } else if (message instanceof InstallSnapshotRequestProto install) {
      return isMine(install.getServerRequest()) && install.getLeaderTerm() >= lowestTerm;
    } else if (message instanceof RequestVoteRequestProto vote) {
      return isMine(vote.getServerRequest());
    } else if (message instanceof StartLeaderElectionRequestProto start) {
      return isMine(start.getServerRequest());
    }
    // Our own requests pass. Ratis's client and administration protocols are not in use.
    return message instanceof byte[];
  }

  private boolean isMine(RaftRpcRequestProto request) {
    return request.getReplyId().equals(id);
  }
}
