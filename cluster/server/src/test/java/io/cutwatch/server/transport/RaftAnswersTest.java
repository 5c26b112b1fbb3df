package io.cutwatch.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.Daemons;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RaftAnswersTest {
  private static final RaftPeerId SELF = RaftPeerId.valueOf("self");

  private final RaftRpcRequestProto header =
      RaftRpcRequestProto.newBuilder().setReplyId(SELF.toByteString()).build();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final RaftAnswers answers =
      new RaftAnswers(server(), this::emptyLog, request -> request, 0, new SoundDisk());
  private FutureTask<byte[]> duringBatch;

  /** Or the vote could go by a log that lacks what is then acknowledged. */
  @Test
  void aVoteWaitsForABatchThatIsBeingAppended() throws Exception {
    var request = RequestVoteRequestProto.newBuilder().setServerRequest(header);
    sendDuringBatch(new Frame(Frame.Kind.VOTE, request.build().toByteArray()));
    assertThat(events).containsExactly("appended", "voted");
  }

  /** Or the batch could replace what this member appends as the next leader. */
  @Test
  void standingForElectionWaitsForABatchThatIsBeingAppended() throws Exception {
    var request = StartLeaderElectionRequestProto.newBuilder().setServerRequest(header);
    sendDuringBatch(new Frame(Frame.Kind.START_ELECTION, request.build().toByteArray()));
    assertThat(events).containsExactly("appended", "stood");
  }

  private void sendDuringBatch(Frame frame) throws Exception {
    duringBatch = new FutureTask<>(() -> answers.answer(frame));
    var batch =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header)
            .addEntries(LogEntryProto.getDefaultInstance());
    answers.answer(new Frame(Frame.Kind.APPEND, batch.build().toByteArray()));
    duringBatch.get();
  }

  private RaftLog emptyLog() {
    return (RaftLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RaftLog.class},
            (log, contains, entry) -> false);
  }

  private RaftServer server() {
    return (RaftServer)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RaftServer.class},
            (server, method, arguments) ->
                switch (method.getName()) {
                  case "appendEntries" -> appendWhileAFrameComes();
                  case "requestVote" -> {
                    events.add("voted");
                    yield RequestVoteReplyProto.getDefaultInstance();
                  }
                  case "startLeaderElection" -> {
                    events.add("stood");
                    yield StartLeaderElectionReplyProto.getDefaultInstance();
                  }
                  default -> SELF;
                });
  }

  private AppendEntriesReplyProto appendWhileAFrameComes() throws InterruptedException {
    Thread sender = Daemons.start("sender", duringBatch);
    while (sender.isAlive() && sender.getState() != Thread.State.BLOCKED) {
      Thread.sleep(1);
    }
    events.add("appended");
    return AppendEntriesReplyProto.getDefaultInstance();
  }
}
