package io.cutwatch.node.checking;

import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.os.Daemons;
import io.cutwatch.store.GrowthListener;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Does one job on this node, on a thread of its own, and starts it again when it fails. A job that
 * rests gives up its thread and memory until new input comes. Thread-safe.
 */
public abstract class Worker implements GrowthListener {
  private static final System.Logger LOG = System.getLogger(Worker.class.getName());

  static final Duration IDLE_STEP = Duration.ofMillis(10);

  private static final long CHECKPOINT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long BEHIND_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long FIRST_RETRY_MILLIS = 200;
  private static final int MAX_RETRY_DOUBLINGS = 7;

  /** A minute's worth. Bytes that a checkpoint rests on may be gone for good. */
  private static final int UNREADABLE_TRIES = 300;

  /**
   * What a node's workers share.
   *
   * @param holdBack how long to leave a detection for another checker to commit
   * @param borrow may put another node's checkpoint of a job into its workspace
   * @param checkpoints false on a node that never restarts
   * @param cluster null on a node that is alone for good
   */
  public record Setting(
      Ledger ledger,
      Histories histories,
      Path directory,
      MemoryBudget memory,
      Function<Job, Duration> holdBack,
      BiConsumer<Job, Workspace> borrow,
      boolean checkpoints,
      @Nullable Cluster cluster) {}

  /** The ways to the other nodes. */
  public record Cluster(Peers peers, Holders holders) {}

  final Job job;
  final Setting setting;
  final Workspace workspace;
  final Inbox inbox = new Inbox();
  final AtomicLong floods = new AtomicLong();

  private final CountDownLatch stop = new CountDownLatch(1);
  private final AtomicInteger failures = new AtomicInteger();

  private volatile @Nullable Thread thread;
  private volatile long caughtUpNanos = System.nanoTime() - BEHIND_NANOS;
  private volatile @Nullable String problem;
  private int unreadableTries;

  /** False after a failure, whose cause may lie in the state, and after a rest. */
  private boolean mayBorrow = true;

  Worker(Job job, Setting setting) {
    this.job = job;
    this.setting = setting;
    workspace = job.workspace(setting.directory());
  }

  /** Works until it is stopped, or may rest. */
  abstract void work(long memoryBytes, boolean mayBorrow) throws IOException, InterruptedException;

  /** Whether the thread must start again if it has ended. */
  boolean hasInput() {
    return inbox.hasInput();
  }

  @Override
  public void historyGrew(String run, long history, long length, long aliveMicros) {
    inbox.historyGrew(run, history, length, aliveMicros);
    ensureThread();
  }

  void runIsNow(Run latest) {
    inbox.runIsNow(latest);
    if (inbox.hasInput()) {
      ensureThread();
    }
  }

  NodeHealth.Checking health() {
    boolean behind = isRunning() && System.nanoTime() - caughtUpNanos >= BEHIND_NANOS;
    return new NodeHealth.Checking(job, behind, problem, failures.get(), baseNumber());
  }

  long baseNumber() {
    return 0;
  }

  /** Asks the thread to leave a checkpoint and end. */
  synchronized void stop() {

    stop.countDown();
    inbox.wake();
  }

  /** Null while it has no thread. */
  @Nullable Strain strain() {
    Thread running = thread;
    return running == null ? null : Strain.of(running, floods.get());
  }

  boolean isRunning() {
    return thread != null;
  }

  boolean hasEnded() {
    return stopped() && !isRunning();
  }

  void awaitEnd() throws InterruptedException {
    Thread running = thread;
    if (running != null) {
      running.join();
    }
  }

  boolean stopped() {
    return stop.getCount() == 0;
  }

  void ensureThread() {
    if (thread == null) {
      startThread();
    }
  }

  private synchronized void startThread() {
    if (thread == null && !stopped()) {
      String name = job.isLane() ? "lane-" + job.lane() : "checker";
      Thread started = Daemons.named(name).newThread(this::runThread);
      thread = started;
      started.start();
    }
  }

  private void runThread() {
    long memoryBytes = setting.memory().take(job);
    try {
      while (!stopped() && !runSession(memoryBytes)) {
        long pauseMillis = FIRST_RETRY_MILLIS << Math.min(failures.get(), MAX_RETRY_DOUBLINGS);
        if (stop.await(pauseMillis, TimeUnit.MILLISECONDS)) {
          break;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      setting.memory().giveBack(memoryBytes);
      thread = null;
      // Input that came as the thread was ending found it still there.
      if (hasInput()) {
        startThread();
      }
    }
  }

  /** Returns false if the session failed. No failure ever becomes a verdict. */
  private boolean runSession(long memoryBytes) throws InterruptedException {
    boolean borrowing = mayBorrow;
    mayBorrow = false;
    try {
      work(memoryBytes, borrowing);
      return true;
    } catch (HistoryUnreadable e) {
      problem = "waiting for the store: " + e.getMessage();
      if (++unreadableTries % UNREADABLE_TRIES == 0) {
        LOG.log(
            Level.WARNING,
            "The work on {0} starts afresh, as far as the store has it: {1}",
            job.describe(),
            e.getMessage());
        eraseWorkspace();
        mayBorrow = true;
      }
    } catch (IOException | RuntimeException | Error e) {

      LOG.log(Level.ERROR, "The work on " + job.describe() + " failed, and starts afresh", e);
      problem = "the checker failed: " + e;
      failures.incrementAndGet();
      eraseWorkspace();
    }
    return false;
  }

  /** Spread out, so that the checkers of a run seldom pause for their checkpoints together. */
  static long nextCheckpoint() {
    return System.nanoTime()
        + ThreadLocalRandom.current().nextLong(CHECKPOINT_NANOS * 2 / 3, CHECKPOINT_NANOS * 4 / 3);
  }

  /** Whether a checkpoint that is left at the end could be of any use. */
  boolean wantsLastCheckpoint() {
    return setting.checkpoints()
        && setting.ledger().view().findRun(job.run()).filter(run -> !isOutdated(run)).isPresent();
  }

  /** The run's spread has been raised since this job was part of it. */
  boolean isOutdated(Run run) {
    return job.spread() < run.spread();
  }

  /** Says so at once, so that no other checker leaves its base on the strength of this one. */
  void fellBehind() {
    caughtUpNanos = System.nanoTime() - BEHIND_NANOS;
  }

  void caughtUp() {
    caughtUpNanos = System.nanoTime();
    problem = null;
    failures.set(0);
    unreadableTries = 0;
  }

  void eraseWorkspace() {
    try {
      workspace.erase();
    } catch (IOException e) {
      LOG.log(Level.ERROR, "Cannot erase the checkpoint of " + job.describe(), e);
    }
  }
}
