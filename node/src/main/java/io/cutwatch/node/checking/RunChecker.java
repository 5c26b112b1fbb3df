package io.cutwatch.node.checking;

import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.checkpoints.Lender;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.os.Daemons;
import io.cutwatch.store.GrowthListener;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks one run on this node, on a thread of its own. When there is nothing to do for long, it
 * leaves a checkpoint and gives up its thread and memory, until new input comes. Thread-safe.
 */
public final class RunChecker implements GrowthListener {
  private static final System.Logger LOG = System.getLogger(RunChecker.class.getName());

  /** Input comes in many small pieces, and each round has a fixed cost. */
  private static final long MIN_ROUND_NANOS = Duration.ofMillis(3).toNanos();

  /** The store tells of a sync history by history. The first news wakes us, and the rest follow. */
  private static final long GATHER_NANOS = 300_000;

  private static final long IDLE_STEP_MILLIS = 10;
  private static final long CHECKPOINT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long REST_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long BEHIND_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long FIRST_RETRY_MILLIS = 200;
  private static final int MAX_RETRY_DOUBLINGS = 7;

  /** A minute's worth. Bytes that a checkpoint rests on may be gone for good. */
  private static final int UNREADABLE_TRIES = 300;

  /**
   * What a node's checkers share.
   *
   * @param holdBack by run, how long to leave a detection for another checker to commit
   * @param borrow may put another node's checkpoint of a run into its workspace
   * @param checkpoints false on a node that never restarts
   */
  public record Setting(
      Ledger ledger,
      Histories histories,
      Path directory,
      MemoryBudget memory,
      Function<String, Duration> holdBack,
      BiConsumer<String, Workspace> borrow,
      boolean checkpoints) {}

  private final String run;
  private final Setting setting;
  private final Workspace workspace;
  private final Lender lender;
  private final Inbox inbox = new Inbox();
  private final Questions questions = new Questions();
  private final AtomicReference<@Nullable CompletableFuture<List<WatchProgress>>> progressWanted =
      new AtomicReference<>();
  private final CountDownLatch stop = new CountDownLatch(1);
  private volatile @Nullable Thread thread;
  private volatile List<WatchProgress> lastProgress = List.of();
  private volatile long caughtUpNanos = System.nanoTime() - BEHIND_NANOS;
  private volatile @Nullable String problem;
  private final AtomicInteger failures = new AtomicInteger();
  private int unreadableTries;

  /** False after a failure, whose cause may lie in the state, and after a rest. */
  private boolean mayBorrow = true;

  RunChecker(String run, Setting setting) {
    this.run = run;
    this.setting = setting;
    workspace = new Workspace(setting.directory(), run);
    lender = new Lender(workspace);
  }

  public Lender lender() {
    return lender;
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

  /** The checker's account of its watches, or its last one if it gives none in time. */
  List<WatchProgress> progress(Duration patience) {
    if (thread == null) {
      return lastProgress;
    }
    CompletableFuture<List<WatchProgress>> answer =
        progressWanted.updateAndGet(asked -> asked == null ? new CompletableFuture<>() : asked);
    inbox.wake();
    return Objects.requireNonNull(answer)
        .copy()
        .completeOnTimeout(lastProgress, patience.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  /** Has the checker's thread work the inquiry out, between its steps. */
  CompletableFuture<Insight> ask(Function<CheckSession, Inquiry> inquiry) {
    CompletableFuture<Insight> answer = questions.ask(inquiry);
    inbox.wake();
    ensureThread();
    return answer;
  }

  NodeHealth.Checking health() {
    boolean behind = thread != null && System.nanoTime() - caughtUpNanos >= BEHIND_NANOS;
    return new NodeHealth.Checking(run, behind, problem, failures.get());
  }

  /** Asks the thread to leave a checkpoint and end. */
  synchronized void stop() {
    stop.countDown();
    inbox.wake();
  }

  boolean hasEnded() {
    return stopped() && thread == null;
  }

  void awaitEnd() throws InterruptedException {
    Thread running = thread;
    if (running != null) {
      running.join();
    }
  }

  private boolean stopped() {
    return stop.getCount() == 0;
  }

  private void ensureThread() {
    if (thread == null) {
      startThread();
    }
  }

  private synchronized void startThread() {
    if (thread == null && !stopped()) {
      Thread started = Daemons.named("checker").newThread(this::runThread);
      thread = started;
      started.start();
    }
  }

  private void runThread() {
    long memoryBytes = setting.memory().take();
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
      questions.rewind();
      setting.memory().giveBack(memoryBytes);
      thread = null;
      // Input that came as the thread was ending found it still there.
      if (inbox.hasInput() || questions.hasAny()) {
        startThread();
      }
    }
  }

  /** Returns false if the session failed. No failure ever becomes a verdict. */
  private boolean runSession(long memoryBytes) throws InterruptedException {
    if (mayBorrow
        && setting.ledger().view().findRun(run).filter(Placement::needsChecking).isPresent()) {
      setting.borrow().accept(run, workspace);
    }
    mayBorrow = false;
    try (var session = new CheckSession(run, setting, inbox, workspace, memoryBytes)) {
      questions.rewind();
      check(session);
      return true;
    } catch (CheckSession.HistoryUnreadable e) {
      problem = "waiting for the store: " + e.getMessage();
      if (++unreadableTries % UNREADABLE_TRIES == 0) {
        LOG.log(
            Level.WARNING,
            "Run {0} is checked afresh, as far as the store has it: {1}",
            run,
            e.getMessage());
        eraseWorkspace();
        mayBorrow = true;
      }
    } catch (IOException | RuntimeException | Error e) {
      LOG.log(Level.ERROR, "The checker of run " + run + " failed, and starts afresh", e);
      problem = "the checker failed: " + e;
      failures.incrementAndGet();
      eraseWorkspace();
    }
    return false;
  }

  private void check(CheckSession session) throws IOException, InterruptedException {
    long roundNanos = System.nanoTime();
    long checkpointNanos = nextCheckpoint();
    while (!stopped()) {
      boolean more = session.work();
      more |= session.answer(questions);
      answerProgress(session);
      if (setting.checkpoints()
          && lender.wantsCheckpoint(System.nanoTime() - checkpointNanos >= 0)) {
        lender.checkpointTaken();
        session.checkpoint();
        checkpointNanos = nextCheckpoint();
      }
      if (more) {
        continue;
      }
      if (session.findingsCommitted()) {
        caughtUp();
        if (setting.checkpoints() && inbox.quietNanos() > REST_NANOS && !questions.hasAny()) {
          break;
        }
      }
      LockSupport.parkNanos(roundNanos + MIN_ROUND_NANOS - System.nanoTime());
      inbox.await(IDLE_STEP_MILLIS);
      if (inbox.hasInput()) {
        roundNanos = System.nanoTime();
        LockSupport.parkNanos(GATHER_NANOS);
      }
    }
    lastProgress = session.progress();
    if (setting.checkpoints() && setting.ledger().view().findRun(run).isPresent()) {
      session.lastCheckpoint();
    }
  }

  /** Spread out, so that the checkers of a run seldom pause for their checkpoints together. */
  private static long nextCheckpoint() {
    return System.nanoTime()
        + ThreadLocalRandom.current().nextLong(CHECKPOINT_NANOS * 2 / 3, CHECKPOINT_NANOS * 4 / 3);
  }

  private void caughtUp() {
    caughtUpNanos = System.nanoTime();
    problem = null;
    failures.set(0);
    unreadableTries = 0;
  }

  private void answerProgress(CheckSession session) {
    CompletableFuture<List<WatchProgress>> asked = progressWanted.getAndSet(null);
    if (asked != null) {
      lastProgress = session.progress();
      asked.complete(lastProgress);
    }
  }

  private void eraseWorkspace() {
    try {
      workspace.erase();
    } catch (IOException e) {
      LOG.log(Level.ERROR, "Cannot erase the checkpoint of run " + run, e);
    }
  }
}
