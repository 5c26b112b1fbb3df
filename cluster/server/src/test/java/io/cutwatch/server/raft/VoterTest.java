package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Daemons;
import io.cutwatch.server.raft.log.Barriers;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.voting.Leadership;
import io.cutwatch.server.raft.voting.Voter;
import io.cutwatch.server.transport.Acceptor;
import io.cutwatch.server.transport.Frame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** One voter, whose peers the test plays. */
class VoterTest extends VoterFixture {
  private static final ByteString SLOW_TO_SYNC = ByteString.copyFrom(new byte[1 << 20]);

  /** As when a leader gives up on a slow call, and sends its batch again with more. */
  @Test
  void aBatchThatOverlapsOneBeingWrittenIsAcknowledgedOnlyOnceItIsSynced() throws Exception {
    Seat self = Seat.fresh(cluster.address(0));
    Seat leader = Seat.fresh(cluster.address(1));
    start(self, List.of(self, leader));
    for (long first = 0; first < 24; first += 2) {
      Frame shorter = batch(leader, self, first, 1);
      var racing = new FutureTask<>(() -> append(shorter));
      Daemons.start("racing", racing);
      // Every other round, the very same batch comes in between.
      if (first % 4 == 0) {
        assertThat(append(shorter)).isEqualTo(first);
      }
      assertThat(append(batch(leader, self, first, 2))).isEqualTo(first + 1);
      assertThat(racing.get()).isEqualTo(first);
    }
  }

  /** As when the disk is full, and the leader sends its batch again. */
  @Test
  void aBatchThatFailedToBeWrittenIsNotAcknowledgedWhenItComesAgain() throws IOException {
    Appends leader = startFollower();
    Path log = root.resolve(leader.to().id()).resolve("voter/raft/" + group + "/current");
    Files.createSymbolicLink(log.resolve("log_inprogress_0"), root.resolve("absent/segment"));
    Frame batch = leader.batch(0, 1, ByteString.EMPTY);
    assertThatThrownBy(() -> voter.answer(batch)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> voter.answer(batch)).isInstanceOf(IOException.class);
    assertThat(voter.flushed()).isNegative();
    assertThat(disk.mark().logged()).isEqualTo(Position.NONE);
  }

  /** As when a user who has just forced the node asks how that went. */
  @Test
  void aVoterThatIsClosingIsUnavailableAndNotBroken() throws IOException {
    startFollower();
    voter.close();
    assertThatThrownBy(() -> voter.describe(Map.of())).isInstanceOf(UnavailableException.class);
  }

  /** Or no other member could get a seat until the ledger fell idle. */
  @Test
  void aLeaderThatKeepsCommittingGivesUpOnASilentApplicant() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    start(self, List.of(self));
    cluster.until(voter::leads);
    CompletableFuture<Boolean> change =
        voter.changeVoters(List.of(self), List.of(self, Seat.fresh(cluster.address(1))));
    cluster.until(() -> committedAnEntry() && change.isDone());
    assertThatThrownBy(change::join).hasMessageContaining("NOPROGRESS");
  }

  /** As when a cluster's first leader is deposed before anyone else has its first entry. */
  @Test
  void aHeartbeatDoesNotCommitAFirstEntryThatTheLeaderNeverHad() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    Seat first = Seat.fresh(cluster.address(1));
    Seat second = Seat.fresh(cluster.address(2));
    List<Seat> founders = List.of(self, first, second);
    start(self, founders);
    append(new Appends(group, TERM, first, self).opening(founders));
    var successor = new Appends(group, TERM + 1, second, self);
    voter.answer(successor.heartbeat(0, 0));
    assertThat(append(successor.opening(founders))).isZero();
  }

  /** As when a cluster's first leader dies before its slowest founder has had any entry. */
  @Test
  void aFounderWithAnEmptyLogCompletesAMajority() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    Seat dead = Seat.fresh(cluster.address(1));
    Seat slowest = Seat.fresh(cluster.address(2));
    List<Seat> founders = List.of(self, dead, slowest);
    start(self, founders);
    var firstTerm = new Appends(group, TERM, dead, self);
    append(firstTerm.opening(founders));
    voter.answer(firstTerm.heartbeat(1, 0));
    cluster.until(() -> voter.durable() == 0);

    Voter empty = startVoter(slowest, founders);
    try (var unused = new Acceptor(slowest.address().ledger(), null, empty::answer)) {
      cluster.until(voter::leads);
      assertThat(empty.flushed()).isPositive();
    }
  }

  /** No peer answers, so an election by timeout would end at its pre-vote, in the same term. */
  @Test
  void aFollowerStandsAtOnceIfItsLeaderAndLogAreAsTheyWereChecked() throws IOException {
    Appends leader = startFollower();
    String id = leader.from().id();
    append(leader.opening(List.of(leader.to(), leader.from())));
    var last = new Position(TERM, 0);
    assertThat(voter.stand(new Request.Stand(id, new Position(TERM, -1)))).isFalse();
    assertThat(voter.stand(new Request.Stand("an earlier leader", last))).isFalse();
    assertThat(voter.describe(Map.of()).term()).isEqualTo(TERM);

    voter.answer(leader.heartbeat(1, 0));
    boolean stands = voter.stand(new Request.Stand(id, last));
    assumeTrue(stands || voter.followedLeader().isPresent(), "the timeout came first");
    assertThat(stands).isTrue();
    cluster.until(() -> voter.describe(Map.of()).term() > TERM);
  }

  @Test
  void aMessageForAnEarlierMemberAtThisAddressIsRefused() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    Seat leader = Seat.fresh(cluster.address(1));
    start(self, List.of(self, leader));
    assertThatThrownBy(() -> append(batch(leader, Seat.fresh(self.address()), 0, 1)))
        .hasMessageContaining("another member");
  }

  /** Ratis fails the change under its own lock, for which an application may be waiting. */
  @Test
  void aChangeOfVotersCanFailWhileAnotherApplicationHoldsTheLeadershipsLock() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    Seat absent = Seat.fresh(cluster.address(1));
    start(self, List.of(self));
    cluster.until(voter::leads);
    try (var members = LocalLedger.inMemory()) {
      cluster.done(members.submit(new Command.PutMember(new Member(absent.address().toString()))));
      var leadership = new Leadership(voter, members.view());
      CompletableFuture<Boolean> change =
          leadership.apply(new Request.Apply(group, absent.address(), absent.id()));
      assertThat(change).isNotDone();
      synchronized (leadership) {
        Daemons.start("deposing", new FutureTask<>(() -> voter.answer(batch(absent, self, 0, 0))));
        cluster.until(change::isDone);
      }
      assertThat(change).isCompletedExceptionally();
    }
  }

  /** Ratis has a handler of its own, which would let a node's threads die unnoticed. */
  @Test
  void theProgramKeepsItsHandlerOfUncaughtExceptions() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    start(self, List.of(self));
    cluster.until(voter::leads);
    assertThat(Thread.getDefaultUncaughtExceptionHandler()).isNull();
  }

  @Test
  void afterABrokenTransferItTakesSnapshotsAgainAndKeepsNothingOfIt() throws IOException {
    Appends leader = startFollower();
    voter.answer(leader.snapshotChunk("broken", 0, 5, false));
    assertThat(voter.snapshots().incoming()).isNotEmptyDirectory();

    // Enough for a snapshot to be due.
    int entries = 8_200;
    append(leader.batch(0, entries, ByteString.EMPTY));
    voter.answer(leader.heartbeat(entries, entries - 1));
    cluster.until(() -> maintained() && voter.snapshots().getLatestSnapshot() != null);
    assertThat(voter.snapshots().incoming()).doesNotExist();
  }

  @Test
  void aNewTransferReplacesABrokenOneForGood() throws IOException {
    Appends leader = startFollower();
    voter.answer(leader.snapshotChunk("broken", 0, 5, false));
    voter.answer(leader.snapshotChunk("next", 0, 5, false));
    assertThat(voter.snapshots().incoming().toFile().list()).containsExactly("snapshot-next");
    assertThatThrownBy(() -> voter.answer(leader.snapshotChunk("broken", 1, 5, true)))
        .hasMessageContaining("given up");
  }

  @Test
  void itClosesThoughAnEntryFailsToApplyMeanwhile() throws Exception {
    Appends leader = startFollower();
    append(leader.batch(0, 2, ByteString.copyFromUtf8("not an entry")));
    closeWhileTheReplicaIsHeld(leader.heartbeat(2, 1));
  }

  @Test
  void itClosesThoughAReceivedSnapshotFailsToLoadMeanwhile() throws Exception {
    Appends leader = startFollower();
    Path saved = savedState();
    CheckedFile.write(saved.resolve(Replica.CATALOG), Codec.encode(Map.of("noSuchField", 1)));
    closeWhileTheReplicaIsHeld(allButTheLast(leader.snapshot(saved, 5)));
  }

  /** A new voter has observed, so its replica has no use for the snapshot, but its disk has. */
  @Test
  void aDamagedSnapshotIsRefusedAndReplacesNothing() throws IOException {
    Appends leader = startFollower();
    append(leader.batch(0, 2, ByteString.EMPTY));
    Path saved = savedState();
    LongStream.rangeClosed(0, 9)
        .forEach(index -> replica.apply(new Position(1, index), new byte[0]));
    LostDiskTest.flipByte(saved.resolve(Replica.CATALOG), 3);
    Frame last = allButTheLast(leader.snapshot(saved, 5));
    assertThatThrownBy(() -> voter.answer(last)).hasMessageContaining("damaged");
    assertThat(logOf(leader.to()).resolveSibling("sm")).isEmptyDirectory();
    assertThat(append(leader.batch(2, 1, ByteString.EMPTY))).isEqualTo(2);
  }

  /** As when the node is out of file handles for a moment. Ratis stores a term only once. */
  @Test
  void nothingIsAcknowledgedInATermThatWasNotStored() throws IOException {
    Appends leader = startFollower();
    Path obstacle = Files.createDirectory(logOf(leader.to()).resolve("raft-meta.tmp"));
    Frame batch = leader.batch(0, 1, ByteString.EMPTY);
    assertThatThrownBy(() -> voter.answer(batch)).isInstanceOf(IOException.class);
    Files.deleteIfExists(obstacle);
    assertThatThrownBy(() -> voter.answer(batch)).hasMessageContaining("store its term");
  }

  /** As after a user has forced an old disk while this voter was cut off. */
  @Test
  void itStopsAtALeaderThatContradictsWhatItHasCommitted() throws IOException {
    Appends leader = startFollower();
    append(leader.batch(0, 3, ByteString.EMPTY));
    voter.answer(leader.heartbeat(3, 2));
    cluster.until(() -> voter.durable() == 2);
    var other = new Appends(group, TERM + 1, leader.from(), leader.to());
    assertThatThrownBy(() -> voter.answer(other.batch(1, 1, ByteString.EMPTY)))
        .hasMessageContaining("were committed");
  }

  /** One voter has a longer log, and the old leader takes calls but answers none. */
  @Test
  void aForcedCandidateThatCannotWinGoesBackToPreVotes() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    Seat leader = Seat.fresh(cluster.address(1));
    Seat better = Seat.fresh(cluster.address(2));
    List<Seat> founders = List.of(self, leader, better);
    var preVotedLater = new AtomicBoolean();
    Acceptor.Handler refuser =
        frame -> {
          var request = RequestVoteRequestProto.parseFrom(frame.body());
          if (request.getPreVote() && request.getCandidateTerm() > TERM) {
            preVotedLater.set(true);
          }
          var refusal =
              RaftRpcReplyProto.newBuilder().setReplyId(better.toPeer().getId().toByteString());
          return RequestVoteReplyProto.newBuilder().setServerReply(refusal).build().toByteArray();
        };
    try (var mute = new ServerSocket();
        var unused = new Acceptor(better.address().ledger(), null, refuser)) {
      mute.bind(leader.address().ledger().resolve());
      start(self, founders);
      var appends = new Appends(group, TERM, leader, self);
      append(appends.opening(founders));
      cluster.until(() -> standsAfter(appends));
      cluster.until(preVotedLater::get);
    }
  }

  private boolean standsAfter(Appends leader) {
    try {
      voter.answer(leader.heartbeat(1, 0));
      return voter.stand(new Request.Stand(leader.from().id(), new Position(TERM, 0)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** So that an early election replaces it, and no follower with a shorter log stands first. */
  @Test
  void aLeaderWhoseCallsGoUnansweredDeniesThatItLeads() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    Seat other = Seat.fresh(cluster.address(1));
    List<Seat> founders = List.of(self, other);
    start(self, founders);
    Voter follower = startVoter(other, founders);
    var answering = new AtomicBoolean(true);
    Acceptor.Handler handler =
        frame -> {
          if (!answering.get()) {
            throw new IOException("cut off");
          }
          return follower.answer(frame);
        };
    try (var unused = new Acceptor(other.address().ledger(), null, handler)) {
      cluster.until(
          () -> {
            answering.set(!voter.leads());
            // It leads both before and after, so it has not merely stepped down.
            return voter.leads() && !voter.isElected(self.id()) && voter.leads();
          });
    }
  }

  private Path logOf(Seat seat) {
    return root.resolve(seat.id()).resolve("voter/raft/" + group + "/current");
  }

  /** Or the node would never vote again. */
  @Test
  void itClosesThoughAThreadOfRatisNeverEnds() throws Exception {
    Appends leader = startFollower();
    append(leader.batch(0, 2, ByteString.EMPTY));
    var closing =
        new FutureTask<>(
            () -> {
              voter.close();
              return true;
            });
    synchronized (replica) {
      voter.answer(leader.heartbeat(2, 1));
      Daemons.start("closing", closing);
      cluster.until(closing::isDone);
    }
    assertThat(closing.get()).isTrue();
  }

  /** Lets the replica take the message only once Ratis is waiting for its state machine to stop. */
  private void closeWhileTheReplicaIsHeld(Frame message) throws Exception {
    var closing =
        new FutureTask<>(
            () -> {
              voter.close();
              return true;
            });
    synchronized (replica) {
      voter.answer(message);
      Daemons.start("closing", closing);
      cluster.until(
          () ->
              Thread.getAllStackTraces().values().stream()
                  .flatMap(Stream::of)
                  .anyMatch(call -> call.getMethodName().equals("stopAndJoin")));
    }
    cluster.until(closing::isDone);
    assertThat(closing.get()).isTrue();
    assertThat(replica.applied()).isNegative();
  }

  private boolean committedAnEntry() {
    try {
      return voter.append(Barriers.newBarrier().entry()).join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean maintained() {
    try {
      voter.maintain();
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Frame batch(Seat from, Seat to, long first, int count) {
    return new Appends(group, TERM, from, to).batch(first, count, SLOW_TO_SYNC);
  }
}
