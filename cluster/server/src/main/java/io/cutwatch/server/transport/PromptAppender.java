package io.cutwatch.server.transport;

import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.AwaitForSignal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the log to one follower, one call at a time. Unlike Ratis's own blocking appender, it tells
 * the follower of each commit at once or even in advance, for the sake of subscribers there, and it
 * keeps up the heartbeats during a slow call.
 */
final class PromptAppender extends LogAppenderBase {
  private static final Logger LOG = LoggerFactory.getLogger(PromptAppender.class);

  /** Twice this is still well below the shortest election timeout. */
  private static final Duration SLOW_CALL = Duration.ofMillis(100);

  private static final int PROMPT_RETRIES = 3;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(60);

  private static final int MOST_VOTERS_FOR_A_PAIR = 3;

  /** In all, about what a second call would take. */
  private static final int SYNC_LOOKS = 4;

  private static final long SYNC_LOOK_NANOS = 400_000;
  private static final int SLOW_DISK_ENTRIES = 8;

  private final AwaitForSignal wakeUp = new KeptSignal();
  private final DamageWatch damage;
  private final Batch.Reader batches;
  private volatile boolean calling;
  private long tooSlowAt = -SLOW_DISK_ENTRIES;
  private volatile long announced = RaftLog.INVALID_LOG_INDEX;

  PromptAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower, DamageWatch damage) {
    super(server, leader, follower);
    this.damage = damage;
    batches = new Batch.Reader(server);
  }

  @Override
  public void run() throws InterruptedException {
    Thread heartbeats = Daemons.start("ledger-heartbeat", this::beatDuringSlowCalls);
    try {
      for (int failures = 0; isRunning(); ) {
        if (!shouldSendAppendEntries() && !hasCommitToAnnounce()) {
          wakeUp.await(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
        } else if (sendNext()) {
          failures = 0;
        } else if (++failures > PROMPT_RETRIES) {
          reviewIfApplicant();
          Thread.sleep(RETRY_PAUSE.toMillis());
        }
      }
    } finally {
      heartbeats.interrupt();
    }
  }

  /**
   * Ratis looks at an applicant's progress only after a success, or when nothing is committed for a
   * while. So under load a dead applicant would block every change of the voters for good.
   */
  private void reviewIfApplicant() {
    if (getLeaderState().isFollowerBootstrapping(getFollower())) {
      // Despite its name, this only queues that look, which goes by the follower's real progress.
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
  }

  /** Ratis calls this at each commit too, of which the follower mostly knows already. */
  @Override
  public void notifyLogAppender() {
    if (hasCommitToAnnounce() || shouldSendAppendEntries()) {
      wakeUp.signal();
    }
  }

  private boolean hasCommitToAnnounce() {
    return Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getMatchIndex())
        > announced;
  }

  /** Returns whether that was progress. */
  private boolean sendNext() {
    calling = true;
    try {
      SnapshotInfo snapshot = shouldInstallSnapshot();
      return snapshot == null ? sendEntriesIfReadable() : send(snapshot);
    } catch (IOException e) {
      LOG.debug("{} has no answer", this, e);
      return false;
    } finally {
      calling = false;
    }
  }

  /** A damaged or purged segment is passed by a snapshot, as soon as one reaches so far. */
  private boolean sendEntriesIfReadable() throws IOException {
    try {
      return sendEntries();
    } catch (RaftLogIOException e) {
      LOG.debug("{} cannot read the log", this, e);
      damage.suspect();
      SnapshotInfo latest = getServer().getStateMachine().getLatestSnapshot();
      return latest != null && latest.getIndex() >= getFollower().getNextIndex() && send(latest);
    }
  }

  private boolean sendEntries() throws IOException {
    long committed = Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getMatchIndex());
    AppendEntriesRequestProto request = nextRequest();
    resetHeartbeatTrigger();
    long known = Math.max(announced, committed);
    announced = known;
    // Only Ratis's unused watch requests need every voter's commit, which is most of a request.
    AppendEntriesRequestProto.Builder lean = request.toBuilder().clearCommitInfos();
    if (followerCompletesMajority(request)) {
      lean.setLeaderCommit(lastIndexOf(request));
    }
    request = lean.build();
    AppendEntriesReplyProto reply = call(request);
    if (reply.getResult() == AppendResult.INCONSISTENCY) {
      // The follower refuses entries that it has committed, as when its answer to them was lost.
      if (request.getEntriesCount() > 0 && reply.getFollowerCommit() >= lastIndexOf(request)) {
        matched(lastIndexOf(request));
        return true;
      }
      long first =
          request.getEntriesCount() == 0
              ? RaftLog.INVALID_LOG_INDEX
              : request.getEntries(0).getIndex();
      long tried = getFollower().getNextIndex();
      getFollower().setNextIndex(getNextIndexForInconsistency(first, reply.getNextIndex()));
      // A deposed leader's log may differ in many entries, and each costs a call.
      return getFollower().getNextIndex() < tried;
    }
    if (reply.getResult() != AppendResult.SUCCESS) {
      return false;
    }

    // A heartbeat's reply proves no match: what the follower holds may not be synced.
    if (request.getEntriesCount() > 0) {
      announced = Math.max(known, Math.min(request.getLeaderCommit(), reply.getMatchIndex()));
      matched(reply.getMatchIndex());
    }
    return true;
  }

  /** It is empty whenever a heartbeat is due, so an absent follower is not sent a full batch. */
  private AppendEntriesRequestProto nextRequest() throws RaftLogIOException {
    long call = CallId.getAndIncrement();
    if (!hasAppendEntries() || getHeartbeatWaitTimeMs() <= 0) {
      return newAppendEntriesRequest(call, /* heartbeat= */ true);
    }
    Batch batch = batches.from(getFollower().getNextIndex());
    return getLeaderState()
        .newAppendEntriesRequestProto(getFollower(), batch.entries(), batch.previous(), call);
  }

  private void matched(long index) {
    getFollower().updateMatchIndex(index);
    getFollower().updateNextIndex(index + 1);
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
  }

  /**
   * Among three voters, entries that the leader has synced are committed as soon as one follower
   * has too. The follower can be told so in advance, which spares a second call: Ratis moves its
   * commit no further than it has synced. As ever, only an entry of this term counts (Raft, 5.4.2).
   */
  private boolean followerCompletesMajority(AppendEntriesRequestProto request) {
    int count = request.getEntriesCount();
    if (count == 0 || request.getEntries(count - 1).getTerm() != request.getLeaderTerm()) {
      return false;
    }
    RaftConfiguration voters = getServer().getRaftConf();
    return voters.getLogEntryIndex() <= getRaftLog().getLastCommittedIndex()
        && voters.getPreviousPeers().isEmpty()
        && voters.getCurrentPeers().size() <= MOST_VOTERS_FOR_A_PAIR
        && voters.getPeer(getFollowerId()) != null
        && voters.getPeer(getServer().getId()) != null
        && awaitOwnSync(lastIndexOf(request));
  }

  /** Ratis signals no sync. A disk that was too slow last time is not waited for again at once. */
  private boolean awaitOwnSync(long index) {
    int looks = index - tooSlowAt > SLOW_DISK_ENTRIES ? SYNC_LOOKS : 0;
    for (int left = looks; left > 0 && getRaftLog().getFlushIndex() < index; left--) {
      LockSupport.parkNanos(SYNC_LOOK_NANOS);
    }
    boolean synced = getRaftLog().getFlushIndex() >= index;
    tooSlowAt = synced || looks == 0 ? tooSlowAt : index;
    return synced;
  }

  private static long lastIndexOf(AppendEntriesRequestProto request) {
    return request.getEntries(request.getEntriesCount() - 1).getIndex();
  }

  private AppendEntriesReplyProto call(AppendEntriesRequestProto request) throws IOException {
    getFollower().updateLastRpcSendTime(request.getEntriesCount() == 0);
    AppendEntriesReplyProto reply = getServerRpc().appendEntries(request);
    getFollower().updateLastRpcResponseTime();
    if (reply.getResult() == AppendResult.NOT_LEADER) {
      deposedBy(reply.getTerm());
    }
    return reply;
  }

  private boolean send(SnapshotInfo snapshot) throws IOException {
    if (damage.isBeyondMending()) {
      return false; // An applicant that kept answering would keep this leader from handing over.
    }
    call(heartbeat()); // Or a follower that is down would have the snapshot read again and again.
    damage.requireSound(snapshot.getTerm(), snapshot.getIndex());
    for (InstallSnapshotRequestProto chunk :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      getFollower().updateLastRpcSendTime(false);
      InstallSnapshotReplyProto reply = install(chunk);
      getFollower().updateLastRpcResponseTime();
      if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
        break;
      }
      if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
        deposedBy(reply.getTerm());
      }
      if (reply.getResult() != InstallSnapshotResult.SUCCESS || !isRunning()) {
        return false;
      }
    }
    getFollower().setSnapshotIndex(snapshot.getIndex());
    getFollower().setAttemptedToInstallSnapshot();
    return true;
  }

  /** The follower checks the snapshot before it answers the last chunk. */
  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto chunk) throws IOException {
    try {
      return getServerRpc().installSnapshot(chunk);
    } catch (IOException e) {
      if (chunk.getSnapshotChunk().getDone()) {
        damage.suspect();
      }
      throw e;
    }
  }

  /**
   * On another thread, since it takes the server's lock. A leader that is stepping down holds that
   * lock for up to 5 s while it waits for this thread to end, and answers nobody meanwhile.
   */
  private void deposedBy(long term) {
    Daemons.start("ledger-step-down", () -> onFollowerTerm(term));
  }

  /** Or a large entry or a slow sync would make the follower stand, and the leader step down. */
  private void beatDuringSlowCalls() {
    try {
      while (isRunning()) {
        Thread.sleep(SLOW_CALL.toMillis());
        if (calling
            && getFollower().getLastRpcResponseTime().elapsedTimeMs() >= SLOW_CALL.toMillis()) {
          beat();
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("{} stops", this);
    }
  }

  /** The heartbeat may overtake entries, so it names no place in the log. */
  private AppendEntriesRequestProto heartbeat() {
    return getLeaderState()
        .newAppendEntriesRequestProto(getFollower(), List.of(), null, CallId.getAndIncrement());
  }

  private void beat() {
    try {
      call(heartbeat());
    } catch (IOException | RuntimeException e) {
      LOG.debug("{} has no answer to a heartbeat", this, e);
    }
  }

  @Override
  public AwaitForSignal getEventAwaitForSignal() {
    return wakeUp;
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
