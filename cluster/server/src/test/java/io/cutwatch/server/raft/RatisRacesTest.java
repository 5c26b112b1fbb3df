package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.os.Daemons;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.voting.Voter;
import io.cutwatch.server.transport.Acceptor;
import io.cutwatch.server.transport.Frame;
import io.cutwatch.server.transport.RaftAnswers;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataQueue;
import org.junit.jupiter.api.Test;

/** Races inside Ratis, with one real voter whose peers the test plays. */
class RatisRacesTest extends VoterFixture {
  private static final String LOG_WORKER_STARTS = "SegmentedRaftLogWorker.runWorker";

  /** As when a leader gives up on a slow disk, and has purged its log by the next try. */
  @Test
  void aSnapshotDoesNotDropABatchThatWaitsToBeWritten() throws Exception {
    var diskResumes = new CompletableFuture<Void>();
    var writes = new CompletableFuture<DataQueue<?>>();
    Seat self = Seat.fresh(cluster.address(0));
    var leader = new Appends(group, TERM, Seat.fresh(cluster.address(1)), self);
    CodeInjectionForTesting.put(
        LOG_WORKER_STARTS,
        (voterId, none, queue) -> {
          if (self.toPeer().getId().equals(voterId)) {
            writes.complete((DataQueue<?>) queue[0]);
            diskResumes.join();
          }
          return true;
        });
    try {
      start(self, List.of(self, leader.from()));
      List<Frame> chunks = leader.snapshot(savedState(), 5);
      var batch = new FutureTask<>(() -> append(leader.batch(0, 2, ByteString.EMPTY)));
      Daemons.start("batch", batch);
      cluster.until(() -> writes.join().getNumElements() == 3);
      var snapshot = new FutureTask<>(() -> voter.answer(allButTheLast(chunks)));
      Thread sender = Daemons.start("snapshot", snapshot);
      cluster.until(() -> snapshot.isDone() || waitsIn(sender, RaftAnswers.class.getName()));

      diskResumes.complete(null);

      cluster.until(() -> batch.isDone() && snapshot.isDone());
      cluster.until(() -> voter.durable() == 5);
      assertThat(append(leader.batch(6, 1, ByteString.EMPTY))).isEqualTo(6);
    } finally {
      diskResumes.complete(null);
      CodeInjectionForTesting.remove(LOG_WORKER_STARTS);
    }
  }

  /**
   * The thread of an election has counted its votes, and waits for the server's lock to take
   * office. Meanwhile a later leader is heard of, and the voter stands again.
   */
  @Test
  void anElectionThatWasOvertakenMakesNoLeaderOfALaterTerm() throws Exception {
    Seat self = Seat.fresh(cluster.address(0));
    Seat supporter = Seat.fresh(cluster.address(1));
    Seat rival = Seat.fresh(cluster.address(2));
    List<Seat> founders = List.of(self, supporter, rival);
    start(self, founders);
    append(new Appends(group, TERM, rival, self).opening(founders));
    Object server = divisionOf(voter);
    var asked = new CompletableFuture<Long>();
    var grant = new CompletableFuture<Void>();
    Acceptor.Handler grantsOneElection =
        frame -> {
          var request = RequestVoteRequestProto.parseFrom(frame.body());
          boolean granted = request.getPreVote() || asked.complete(request.getCandidateTerm());
          if (granted && !request.getPreVote()) {
            grant.join();
          }
          var reply =
              RaftRpcReplyProto.newBuilder()
                  .setReplyId(supporter.toPeer().getId().toByteString())
                  .setSuccess(granted);
          return RequestVoteReplyProto.newBuilder().setServerReply(reply).build().toByteArray();
        };
    try (var unused = new Acceptor(supporter.address().ledger(), null, grantsOneElection)) {
      cluster.until(asked::isDone);
      synchronized (server) {
        grant.complete(null);
        cluster.until(RatisRacesTest::anElectionWaitsForTheServer);
        assumeTrue(voter.describe(Map.of()).term() == asked.join(), "the vote came too late");
        depose(server, new Appends(group, asked.join() + 1, rival, self));
      }
      cluster.until(() -> hasStopped() || voter.describe(Map.of()).last().index() > 0);
    }

    assertThat(voter.describe(Map.of()).last()).isEqualTo(new Position(TERM, 0));
  }

  /** Does what a later leader's message and then a timeout do, on the thread that has the lock. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static void depose(Object server, Appends leader) throws Exception {
    var heartbeat = AppendEntriesRequestProto.parseFrom(leader.heartbeat(9, -1).body());
    ((RaftServerAsynchronousProtocol) server).appendEntriesAsync(heartbeat);
    Method timeOut = server.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
    timeOut.setAccessible(true);
    timeOut.invoke(server, false);
  }

  private boolean hasStopped() {
    try {
      voter.maintain();
      return false;
    } catch (IOException stopped) {
      return true;
    }
  }

  private static Object divisionOf(Voter voter) throws ReflectiveOperationException {
    Field division = Voter.class.getDeclaredField("division");
    division.setAccessible(true);
    return division.get(voter);
  }

  private static boolean anElectionWaitsForTheServer() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().contains("LeaderElection"))
        .anyMatch(thread -> waitsIn(thread, "org.apache.ratis.server.impl.RaftServerImpl"));
  }

  private static boolean waitsIn(Thread thread, String className) {
    StackTraceElement[] calls = thread.getStackTrace();
    return thread.getState() == Thread.State.BLOCKED
        && calls.length > 0
        && calls[0].getClassName().equals(className);
  }
}
