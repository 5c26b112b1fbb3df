package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.CheckedFile;
import io.cutwatch.server.raft.log.Barriers;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.transport.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a deposed leader left in a voter's log, or on its way there, must count for nothing. */
class LateMessagesTest extends VoterFixture {
  private Appends deposed;
  private Appends successor;
  private Voters before;
  private Voters after;
  private Path saved;

  @BeforeEach
  void startWithTheFirstLeader() throws IOException {
    Seat self = Seat.fresh(cluster.address(0));
    deposed = new Appends(group, TERM, Seat.fresh(cluster.address(1)), self);
    successor = new Appends(group, TERM + 1, Seat.fresh(cluster.address(2)), self);
    before = new Voters(List.of(self, deposed.from(), successor.from()), List.of());
    after = new Voters(List.of(self, successor.from(), Seat.fresh(cluster.address(3))), List.of());
    start(self, before.current());
    saved = savedState();
    append(deposed.opening(before.current()));
  }

  @Test
  void aDeposedLeadersChunkDoesNotBringBackItsVoters() throws IOException {
    append(naming(after, successor, 1));

    voter.answer(withVoters(before, deposed.snapshotChunk("late", 0, 5, false)));

    assertVoters(after);
  }

  @Test
  void aLateChunkOfThePresentLeaderDoesNotUndoAChangeOfVoters() throws IOException {
    append(naming(after, deposed, 1));

    voter.answer(withVoters(before, deposed.snapshotChunk("late", 0, 5, false)));

    assertVoters(after);
  }

  @Test
  void aLateRepeatOfABatchDoesNotUndoAChangeOfVoters() throws IOException {
    Frame batch = deposed.batch(1, 1, ByteString.EMPTY);
    append(batch);
    append(naming(after, deposed, 2));

    assertThat(append(batch)).isEqualTo(1);

    assertVoters(after);
  }

  @Test
  void aSnapshotBringsItsOwnVotersAndNotThoseOfItsSender() throws IOException {
    install(successor, 5, after, 3);

    assertVoters(after);
  }

  @Test
  void aSnapshotOfWhatTheLogHoldsLeavesLaterEntriesAndVoters() throws IOException {
    append(deposed.batch(1, 5, ByteString.EMPTY));
    append(naming(after, deposed, 6));

    install(deposed, 5, before, 0);

    assertVoters(after);
    assertThat(append(deposed.batch(7, 1, ByteString.EMPTY))).isEqualTo(7);
  }

  @Test
  void aSnapshotReplacesAnUncommittedTailThatReachesBeyondIt() throws IOException {
    append(deposed.batch(1, 9, ByteString.copyFrom(Barriers.newBarrier().entry())));

    install(successor, 5, before, 3);

    assertThat(append(successor.batch(6, 1, ByteString.EMPTY))).isEqualTo(6);
    for (int index = 1; index <= 5; index++) {
      assertThat(voter.feed().log().get(index)).isNull();
    }
  }

  /** As release 0.4.0 left its files, with and without a later entry of the successor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartDropsAnUncommittedTailUnderTheSnapshot(boolean continued) throws IOException {
    append(deposed.batch(1, 9, ByteString.EMPTY));
    if (continued) {
      append(naming(after, successor, 6));
    }
    disk.claim(voter.identity());
    voter.close();

    var content = disk.inspect(any -> new Position(successor.term(), 5), Voters.NONE);

    assertThat(content.log().print(4)).isNull();
    assertThat(content.last()).isEqualTo(new Position(successor.term(), continued ? 6 : 5));
  }

  /** A batch of a leader in between may have been accepted, and be about to replace the entry. */
  @Test
  void aHeartbeatCommitsNothingOnTheStrengthOfAnEarlierTermsEntry() throws IOException {
    var heartbeat = AppendEntriesRequestProto.parseFrom(successor.heartbeat(1, 0).body());

    byte[] reply = voter.answer(afterTheFirstTerm(heartbeat.toBuilder()));

    assertThat(AppendEntriesReplyProto.parseFrom(reply).getFollowerCommit()).isNegative();
  }

  /** They were seated while this voter was cut off. */
  @Test
  void oneStrangerWithABetterLogGetsTheVoteOfATerm() throws IOException {
    append(deposed.batch(1, 2, ByteString.EMPTY));

    assertThat(votesForAStranger(TERM + 1, 1)).isFalse();
    assertThat(votesForAStranger(TERM + 1, 9)).isTrue();
    assertThat(votesForAStranger(TERM + 1, 9)).isFalse();
    assertThat(votesForAStranger(TERM + 2, 9)).isTrue();
  }

  private boolean votesForAStranger(long term, long lastIndex) throws IOException {
    var stranger = new Appends(group, term, Seat.fresh(cluster.address(4)), deposed.to());
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(
                AppendEntriesRequestProto.parseFrom(stranger.heartbeat(0, -1).body())
                    .getServerRequest())
            .setCandidateTerm(term)
            .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(TERM).setIndex(lastIndex));
    byte[] reply = voter.answer(new Frame(Frame.Kind.VOTE, request.build().toByteArray()));
    return RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
  }

  private void assertVoters(Voters expected) {
    assertThat(voter.voters().current()).containsExactlyInAnyOrderElementsOf(expected.current());
  }

  private void install(Appends leader, long index, Voters voters, long namedAt) throws IOException {
    var position = new Position(leader.term(), namedAt);
    CheckedFile.write(saved.resolve("voters"), voters.toEntry(position).toByteArray());
    for (Frame chunk : leader.snapshot(saved, index)) {
      voter.answer(withVoters(before, chunk));
    }
    voter.answer(leader.heartbeat(index + 1, index));
    cluster.until(() -> voter.durable() == index);
  }

  /** Ratis sends its present voters with each chunk, in an entry with no term. */
  private static Frame withVoters(Voters voters, Frame chunk) throws IOException {
    var request = InstallSnapshotRequestProto.parseFrom(chunk.body()).toBuilder();
    request.setLastRaftConfigurationLogEntryProto(voters.toEntry(new Position(0, 0)));
    return new Frame(Frame.Kind.SNAPSHOT, request.build().toByteArray());
  }

  private static Frame naming(Voters voters, Appends leader, long index) throws IOException {
    return afterTheFirstTerm(
        AppendEntriesRequestProto.parseFrom(leader.heartbeat(index, -1).body()).toBuilder()
            .addEntries(voters.toEntry(new Position(leader.term(), index))));
  }

  private static Frame afterTheFirstTerm(AppendEntriesRequestProto.Builder request) {
    request.getPreviousLogBuilder().setTerm(TERM);
    return new Frame(Frame.Kind.APPEND, request.build().toByteArray());
  }
}
