package io.cutwatch.ledger.raft;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.AwaitForSignal;

/**
 * Sends the log to one follower, and tells it of each commit at once. Ratis's own appender leaves
 * that to the next entry or heartbeat, which is too late for subscribers on that follower.
 */
final class PromptAppender extends GrpcLogAppender {
  private static final Duration ABSENT_AFTER = Duration.ofSeconds(1);

  private final AwaitForSignal wakeUp = new KeptSignal();
  private long announced = -1;

  PromptAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    super(server, leader, follower);
  }

  @Override
  public AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
      throws RaftLogIOException {
    long applicable = Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getMatchIndex());
    // Entries carry the commit index themselves, and a heartbeat that may overtake them has none.
    if (applicable > announced && !hasAppendEntries() && !hasPendingDataRequests()) {
      announced = applicable;
      return super.newAppendEntriesRequest(callId, true);
    }
    return super.newAppendEntriesRequest(callId, heartbeat);
  }

  /** An absent follower is tried on a timer, not with a full batch for each new entry. */
  @Override
  public void notifyLogAppender() {
    if (getFollower().getLastRpcResponseTime().elapsedTimeMs() < ABSENT_AFTER.toMillis()) {
      super.notifyLogAppender();
    }
  }

  @Override
  public AwaitForSignal getEventAwaitForSignal() {
    return wakeUp;
  }

  /**
   * Ratis's signal is lost if it comes just before the wait, which then lasts until a heartbeat.
   */
  private static final class KeptSignal extends AwaitForSignal {
    private final Semaphore signals = new Semaphore(0);

    KeptSignal() {
      super("appender");
    }

    @Override
    public void signal() {
      signals.release();
    }

    @Override
    public void await() throws InterruptedException {
      signals.acquire();
      signals.drainPermits();
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
      boolean signalled = signals.tryAcquire(time, unit);
      signals.drainPermits();
      return signalled;
    }
  }
}
