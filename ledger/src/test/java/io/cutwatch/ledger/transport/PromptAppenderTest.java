package io.cutwatch.ledger.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader, whose one follower the test plays. */
@Timeout(60)
class PromptAppenderTest {
  /** More than the appender's two threads could ask for, if each then waited for the lock. */
  private final CountDownLatch refusals = new CountDownLatch(3);

  private volatile boolean refusing;

  /** A leader that steps down holds the server's lock while it waits for its appenders to end. */
  @Test
  void aRefusedAppenderDoesNotWaitForTheServersLock(@TempDir Path storage) throws Exception {
    List<Address> free = Stream.generate(DialerTest::freeAddress).distinct().limit(2).toList();
    Address own = free.get(0);
    Address other = free.get(1);
    var group =
        RaftGroup.valueOf(RaftGroupId.randomId(), peer("leader", own), peer("follower", other));
    var properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));
    try (var dialer = new Dialer(null);
        var unused = new Acceptor(other, null, this::answer);
        RaftServer server =
            RaftServer.newBuilder()
                .setServerId(peer("leader", own).getId())
                .setGroup(group)
                .setOption(StartupOption.FORMAT)
                .setParameters(RatisTransport.choose(properties, new RaftCalls(own, dialer)))
                .setProperties(properties)
                .setStateMachine(new BaseStateMachine())
                .build()) {
      server.start();
      RaftServer.Division division = server.getDivision(group.getGroupId());
      while (!refusing) {
        Thread.sleep(10);
        synchronized (division) {
          if (division.getInfo().isLeaderReady()) {
            refusing = true;
            assertThat(refusals.await(30, TimeUnit.SECONDS)).as("it goes on calling").isTrue();
          }
        }
      }
    }
  }

  private static RaftPeer peer(String id, Address address) {
    return RaftPeer.newBuilder().setId(id).setAddress(address.toString()).build();
  }

  private byte[] answer(Frame frame) throws IOException {
    var success =
        RaftRpcReplyProto.newBuilder()
            .setReplyId(RaftPeerId.valueOf("follower").toByteString())
            .setSuccess(true);
    if (frame.kind() == Frame.Kind.VOTE) {
      long term = RequestVoteRequestProto.parseFrom(frame.body()).getCandidateTerm();
      return RequestVoteReplyProto.newBuilder()
          .setServerReply(success)
          .setTerm(term)
          .build()
          .toByteArray();
    }
    var request = AppendEntriesRequestProto.parseFrom(frame.body());
    var reply = AppendEntriesReplyProto.newBuilder().setTerm(request.getLeaderTerm());
    if (refusing) {
      refusals.countDown();
      reply.setResult(AppendResult.NOT_LEADER).setTerm(request.getLeaderTerm() + 1);
    } else {
      request.getEntriesList().forEach(entry -> reply.setMatchIndex(entry.getIndex()));
    }
    return reply.build().toByteArray();
  }
}
