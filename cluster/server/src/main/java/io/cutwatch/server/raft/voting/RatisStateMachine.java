package io.cutwatch.server.raft.voting;

import io.cutwatch.server.raft.disk.SyncGate;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * Hands what Ratis commits to the {@link Replica}. Once started, it keeps a failure for {@link
 * #failure} and does no more: Ratis never finishes closing if its state machine throws meanwhile.
 */
public final class RatisStateMachine extends BaseStateMachine {
  private static final long SNAPSHOT_AFTER_BYTES = 64 << 20;

  /**
   * What an entry costs to replay beyond its size, so that many small ones lead to a snapshot too.
   */
  private static final long ENTRY_OVERHEAD_BYTES = 8 << 10;

  /** A snapshot holds up a node's subscribers, so the nodes take theirs at different entries. */
  private final long snapshotAfterBytes =
      ThreadLocalRandom.current().nextLong(SNAPSHOT_AFTER_BYTES * 3 / 4, SNAPSHOT_AFTER_BYTES);

  private final Replica replica;
  private final RaftSnapshots snapshots;
  private final SyncGate gate;
  private final Events events;
  private final CheckedRunnable<IOException> requireElected;
  private final Object progress = new Object();
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private volatile LifeCycle.State state = LifeCycle.State.NEW;
  private volatile @Nullable Throwable failure;

  /** The latest applied entry that names the voters. */
  private volatile @Nullable LogEntryProto configuration;

  /** What the rest of the node must hear of. */
  public interface Events {
    /** The storage exists, and the server has neither voted nor listened yet. */
    void storageReady() throws IOException;

    void leaderChanged();
  }

  RatisStateMachine(
      Replica replica,
      RaftSnapshots snapshots,
      SyncGate gate,
      Events events,
      CheckedRunnable<IOException> requireElected) {
    this.requireElected = requireElected;
    this.gate = gate;
    this.replica = replica;
    this.snapshots = snapshots;
    this.events = events;
  }

  static byte[] content(LogEntryProto entry) {
    return entry.getStateMachineLogEntry().getLogData().toByteArray();
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    snapshots.deleteLeftovers();
    loadSnapshot();
    events.storageReady();
  }

  /** Ratis calls this for each chunk of a snapshot, and says nothing if the transfer breaks. */
  @Override
  public void pause() {
    state = LifeCycle.State.PAUSED;
  }

  @Override
  public void reinitialize() {
    snapshots.publishReceived();
    attempt(this::loadSnapshot);
  }

  private void loadSnapshot() throws IOException {
    Position snapshot = snapshots.load(replica);
    if (snapshot.index() >= 0) {
      configuration = snapshots.configuration(snapshot).orElse(null);
      setLastAppliedTermIndex(TermIndex.valueOf(snapshot.term(), snapshot.index()));
      bytesSinceSnapshot.set(0);
    }
    state = LifeCycle.State.RUNNING;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return state;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    attempt(() -> apply(entry.getTerm(), entry.getIndex(), content(entry)));
    Throwable cause = failure;
    return cause == null
        ? CompletableFuture.completedFuture(Message.EMPTY)
        : CompletableFuture.failedFuture(cause);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    attempt(() -> apply(term, index, new byte[0]));
  }

  /** With no term, it is from a snapshot of an early release, and may not be committed. */
  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
    if (term > 0) {
      configuration =
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setConfigurationEntry(voters)
              .build();
    }
  }

  private void attempt(CheckedRunnable<IOException> step) {
    try {
      if (failure == null) {
        step.run();
      }
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void apply(long term, long index, byte[] entry) throws IOException {
    gate.requireApplied(term, index);
    replica.apply(new Position(term, index), entry);
    bytesSinceSnapshot.addAndGet(entry.length + ENTRY_OVERHEAD_BYTES);
    synchronized (progress) {
      updateLastAppliedTermIndex(term, index);
      progress.notifyAll();
    }
  }

  long applied() {
    return getLastAppliedTermIndex().getIndex();
  }

  long eraAt(long index) {
    return replica.eraAt(index);
  }

  /** Waits a while for an entry beyond this index, and returns the last that is applied. */
  long awaitBeyond(long index, Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    synchronized (progress) {
      while (applied() <= index && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(progress, deadline - System.nanoTime());
      }
      return applied();
    }
  }

  /** {@code urgently} asks for one as soon as there is any new entry. */
  boolean wantsSnapshot(boolean urgently) {
    long bytes = bytesSinceSnapshot.get();
    return (bytes >= snapshotAfterBytes || (bytes > 0 && (urgently || replica.hasShrunk())))
        && applied() == replica.applied();
  }

  @Override
  public long takeSnapshot() throws IOException {
    Position position = Position.of(getLastAppliedTermIndex());
    try {
      if (failure != null || !snapshots.take(position, replica, configuration)) {
        return RaftLog.INVALID_LOG_INDEX;
      }
    } catch (RuntimeException | Error e) {
      fail(e);
      return RaftLog.INVALID_LOG_INDEX;
    }
    bytesSinceSnapshot.set(0);
    return position.index();
  }

  /** A new leader hears this before it appends or sends anything, so throwing stops it in time. */
  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    if (member.getPeerId().equals(leader)) {
      attempt(requireElected);
      if (failure != null) {
        throw new IllegalStateException("it must not lead", failure);
      }
    }
    events.leaderChanged();
  }

  /** Ratis would go on sending heartbeats with a log that takes no more entries. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    fail(cause);
  }

  void fail(Throwable cause) {
    gate.fail(cause);
    failure = cause;
  }

  @Nullable Throwable failure() {
    return failure;
  }
}
