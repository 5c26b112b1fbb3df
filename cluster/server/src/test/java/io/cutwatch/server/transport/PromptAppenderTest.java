package io.cutwatch.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader, whose one follower the test plays. */
@Timeout(60)
class PromptAppenderTest {
  private final List<Address> addresses =
      Stream.generate(DialerTest::freeAddress).distinct().limit(2).toList();
  private final RaftPeer leader = peer("leader", addresses.get(0));
  private final RaftPeer follower = peer("follower", addresses.get(1));
  private RaftGroup group = RaftGroup.valueOf(RaftGroupId.randomId(), leader, follower);
  private final RaftProperties properties = new RaftProperties();
  private final SoundDisk disk = new SoundDisk();
  private final Dialer dialer = new Dialer(null);
  private final CountDownLatch snapshotSent = new CountDownLatch(1);
  private volatile @Nullable SnapshotInfo snapshot;
  @TempDir Path storage;

  private interface Appending {
    AppendEntriesReplyProto.Builder answer(AppendEntriesRequestProto request)
        throws InterruptedException;
  }

  @AfterEach
  void closeDialer() {
    dialer.close();
  }

  /** A leader that steps down holds the server's lock while it waits for its appenders to end. */
  @Test
  void aRefusedAppenderDoesNotWaitForTheServersLock() throws Exception {
    // More than the appender's two threads could ask for, if each then waited for the lock.
    var refusals = new CountDownLatch(3);
    var refusing = new AtomicBoolean();
    Appending untilRefusing =
        request -> {
          if (!refusing.get()) {
            return acknowledge(request, Long.MAX_VALUE);
          }
          refusals.countDown();
          return AppendEntriesReplyProto.newBuilder()
              .setResult(AppendResult.NOT_LEADER)
              .setTerm(request.getLeaderTerm() + 1);
        };
    try (var unused = follow(untilRefusing);
        RaftServer server = startLeader()) {
      RaftServer.Division division = server.getDivision(group.getGroupId());
      while (!refusing.get()) {
        Thread.sleep(10);
        synchronized (division) {
          if (division.getInfo().isLeaderReady()) {
            refusing.set(true);
            assertThat(refusals.await(30, TimeUnit.SECONDS)).as("it goes on calling").isTrue();
          }
        }
      }
    }
  }

  /** Each term begins a segment, so a purge often ends just where a former leader's log does. */
  @Test
  void aFollowerWhoseLastEntryWasTheLastToBePurgedIsSentTheSnapshot() throws Exception {
    long held = 1;
    var heldUp = new CountDownLatch(1);
    var purged = new CountDownLatch(1);
    Appending neverBeyondHeld =
        request -> {
          if (request.getEntriesCount() > 0 && request.getEntries(0).getIndex() > held) {
            heldUp.countDown();
            purged.await();
          }
          return acknowledge(request, held);
        };
    keepTheFirstLeader();
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.ONE_KB);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    try (var unused = follow(neverBeyondHeld);
        RaftServer server = startLeader()) {
      RaftServer.Division division = server.getDivision(group.getGroupId());
      RaftLog log = division.getRaftLog();
      until(() -> division.getInfo().isLeaderReady() && log.getFlushIndex() == 0);
      for (long index = 1; index <= held + 2; index++) {
        long before = log.getFlushIndex();
        appendAFullSegment(server, index);
        until(() -> log.getFlushIndex() > before);
      }
      heldUp.await();
      until(() -> division.getInfo().getLastAppliedIndex() >= held);
      TermIndex last = log.getLastEntryTermIndex();
      Path file = Files.writeString(storage.resolve("snapshot"), "state");
      snapshot = new SingleFileSnapshotInfo(new FileInfo(file, null), last);
      log.purge(held).get();
      assertThat(log.getStartIndex()).isEqualTo(held + 1);
      purged.countDown();
      assertThat(snapshotSent.await(30, TimeUnit.SECONDS)).as("the snapshot is sent").isTrue();
      assertThat(disk.checkedSnapshot).isEqualTo(last.getIndex());
    }
  }

  /** A purge does the same to a batch that is being read. */
  @Test
  void aReadThatFailsInTheMiddleOfABatchDoesNotEndTheAppender() throws Exception {
    var behind = new AtomicBoolean();
    var resent = new CountDownLatch(1);
    Appending forgetful =
        request -> {
          if (request.getEntriesCount() > 0 && request.getEntries(0).getIndex() == 1) {
            if (behind.getAndSet(false)) {
              resent.countDown();
            }
          } else if (behind.get()) {
            return acknowledge(request, 0).setResult(AppendResult.INCONSISTENCY).setNextIndex(1);
          }
          return acknowledge(request, Long.MAX_VALUE);
        };
    keepTheFirstLeader();
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.ONE_KB);
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    try (var unused = follow(forgetful);
        RaftServer server = startLeader()) {
      RaftServer.Division division = server.getDivision(group.getGroupId());
      until(() -> division.getInfo().isLeaderReady());
      for (long index = 1; index <= 8; index++) {
        long wanted = index;
        appendAFullSegment(server, index);
        until(() -> division.getInfo().getLastAppliedIndex() == wanted);
      }
    }
    Path segment = storage.resolve(group.getGroupId().getUuid() + "/current/log_3-3");
    // Only a restart is sure to leave the old segments out of the cache.
    try (RaftServer server = startLeader(StartupOption.RECOVER)) {
      Path hidden = Files.move(segment, storage.resolve("hidden"));
      behind.set(true);
      try (var unused = follow(forgetful)) {
        assertThat(disk.suspicions.tryAcquire(2, 30, TimeUnit.SECONDS)).as("it reads on").isTrue();
        Files.move(hidden, segment);

        assertThat(resent.await(30, TimeUnit.SECONDS)).as("the entries are sent").isTrue();
      }
    }
  }

  /** The follower refuses a call that left before the leader's sync, so no disk is too slow. */
  @Test
  void aFollowerThatCompletesTheMajorityIsToldOfTheCommitWithTheEntry() throws Exception {
    var told = new AtomicLong(-1);
    var callsAfterwards = new AtomicInteger();
    Appending onlyWithItsCommit =
        request -> {
          if (request.getEntriesCount() == 0) {
            // A heartbeat beside a slow call names no place in the log, and announces nothing.
            callsAfterwards.addAndGet(told.get() > 0 && request.hasPreviousLog() ? 1 : 0);
          } else if (request.getEntries(0).getIndex() > 0) {
            if (request.getLeaderCommit() < request.getEntries(0).getIndex()) {
              throw new IllegalStateException("call again once it is synced");
            }
            told.set(request.getLeaderCommit());
          }
          return acknowledge(request, Long.MAX_VALUE);
        };
    keepTheFirstLeader();
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    try (var unused = follow(onlyWithItsCommit);
        RaftServer server = startLeader()) {
      RaftServer.Division division = server.getDivision(group.getGroupId());
      until(() -> division.getInfo().isLeaderReady());
      for (long index = 1; index <= 5; index++) {
        appendAFullSegment(server, index);
        until(
            () ->
                division.getInfo().getLastAppliedIndex()
                    == division.getRaftLog().getNextIndex() - 1);
      }
      assertThat(told).hasValue(5);
      assertThat(callsAfterwards).hasValue(0);
    }
  }

  /** As when the follower's answer was lost. Ratis then refuses the entry, as one that it has. */
  @Test
  void anEntryThatTheFollowerHasCommittedIsCommittedHereToo() throws Exception {
    Appending hasCommittedIt =
        request ->
            request.getEntriesCount() == 0 || request.getEntries(0).getIndex() == 0
                ? acknowledge(request, Long.MAX_VALUE)
                : AppendEntriesReplyProto.newBuilder()
                    .setTerm(request.getLeaderTerm())
                    .setResult(AppendResult.INCONSISTENCY)
                    .setFollowerCommit(1)
                    .setNextIndex(2);
    keepTheFirstLeader();
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    try (var unused = follow(hasCommittedIt);
        RaftServer server = startLeader()) {
      RaftServer.Division division = server.getDivision(group.getGroupId());
      until(() -> division.getInfo().isLeaderReady());
      appendAFullSegment(server, 1);
      until(() -> division.getRaftLog().getLastCommittedIndex() > 0);
      assertThat(division.getInfo().getFollowerMatchIndices()).containsExactly(1);
    }
  }

  /** A leader and one follower of five are no majority, so nothing is committed in advance. */
  @Test
  void amongFiveVotersNoFollowerIsToldOfACommitInAdvance() throws Exception {
    List<RaftPeer> voters = new ArrayList<>(List.of(leader, follower));
    Stream.of("third", "fourth", "fifth").forEach(id -> voters.add(peer(id, addresses.get(1))));
    group = RaftGroup.valueOf(group.getGroupId(), voters);
    var commits = new LinkedBlockingQueue<Long>();
    Appending onlyTheFirstEntry =
        request -> {
          if (request.getEntriesCount() > 0 && request.getEntries(0).getIndex() > 0) {
            commits.add(request.getLeaderCommit());
            throw new IllegalStateException("it is not stored");
          }
          return acknowledge(request, 0);
        };
    keepTheFirstLeader();
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    try (var unused = follow(onlyTheFirstEntry);
        RaftServer server = startLeader()) {
      RaftServer.Division division = server.getDivision(group.getGroupId());
      until(() -> division.getInfo().isLeaderReady());
      appendAFullSegment(server, 1);
      until(() -> division.getRaftLog().getFlushIndex() == 1);
      commits.clear();
      for (int call = 0; call < 12; call++) {
        assertThat(commits.take()).isZero();
      }
    }
  }

  private static void until(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  /** Another term would move the bounds of the segments. */
  private void keepTheFirstLeader() {
    var soon = TimeDuration.valueOf(150, TimeUnit.MILLISECONDS);
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, soon);
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, soon.multiply(2));
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, TimeDuration.ONE_MINUTE);
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, TimeDuration.ONE_MINUTE.multiply(2));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The entry need not be committed.
  private void appendAFullSegment(RaftServer server, long callId) throws IOException {
    server.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(ClientId.randomId())
            .setServerId(leader.getId())
            .setGroupId(group.getGroupId())
            .setCallId(callId)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf("x".repeat(2 * SizeInBytes.ONE_KB.getSizeInt())))
            .build());
  }

  private RaftServer startLeader() throws IOException {
    return startLeader(StartupOption.FORMAT);
  }

  private RaftServer startLeader(StartupOption option) throws IOException {
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));
    var calls = new RaftCalls(addresses.get(0), dialer, disk, disk);
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(leader.getId())
            .setGroup(group)
            .setOption(option)
            .setParameters(RatisTransport.choose(properties, calls))
            .setProperties(properties)
            .setStateMachine(
                new BaseStateMachine() {
                  @Override
                  public @Nullable SnapshotInfo getLatestSnapshot() {
                    return snapshot;
                  }
                })
            .build();
    server.start();
    return server;
  }

  private Acceptor follow(Appending appending) throws IOException {
    return new Acceptor(
        addresses.get(1),
        null,
        frame ->
            switch (frame.kind()) {
              case VOTE -> grant(RequestVoteRequestProto.parseFrom(frame.body()));
              case APPEND ->
                  appending
                      .answer(AppendEntriesRequestProto.parseFrom(frame.body()))
                      .build()
                      .toByteArray();
              case SNAPSHOT -> {
                snapshotSent.countDown();
                throw new IOException("it is enough that it was sent");
              }
              default -> throw new IOException("not for a follower: " + frame.kind());
            });
  }

  private byte[] grant(RequestVoteRequestProto request) {
    var success =
        RaftRpcReplyProto.newBuilder()
            .setReplyId(request.getServerRequest().getReplyId())
            .setSuccess(true);
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(success)
        .setTerm(request.getCandidateTerm())
        .build()
        .toByteArray();
  }

  private static AppendEntriesReplyProto.Builder acknowledge(
      AppendEntriesRequestProto request, long atMost) {
    var reply = AppendEntriesReplyProto.newBuilder().setTerm(request.getLeaderTerm());
    request.getEntriesList().forEach(e -> reply.setMatchIndex(Math.min(e.getIndex(), atMost)));
    return reply;
  }

  private static RaftPeer peer(String id, Address address) {
    return RaftPeer.newBuilder().setId(id).setAddress(address.toString()).build();
  }
}
