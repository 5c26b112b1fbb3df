package io.cutwatch.node.checking;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.checkpoints.Lender;
import io.cutwatch.node.peers.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks a whole run, or one lane of it. Thread-safe. */
public final class RunChecker extends Worker {
  private final Lender lender;
  private final Footing footing = new Footing(this::wake);
  private final Questions questions = new Questions();
  private final AtomicReference<@Nullable CompletableFuture<List<WatchProgress>>> progressWanted =
      new AtomicReference<>();
  private volatile List<WatchProgress> lastProgress = List.of();

  /** That takes seconds, and no report should wait for it. */
  private volatile boolean borrowing;

  RunChecker(Job job, Setting setting) {
    super(job, setting);
    lender = new Lender(workspace);
  }

  public Footing footing() {
    return footing;
  }

  @Override
  long baseNumber() {
    return footing.baseNumber();
  }

  /** Even from a rest. */
  private void wake() {
    inbox.wake();
    ensureThread();
  }

  public Lender lender() {
    return lender;
  }

  /** The checker's account of its watches, or its last one if it gives none in time. */
  CompletableFuture<List<WatchProgress>> progress(Duration patience) {
    if (!isRunning() || borrowing) {
      return CompletableFuture.completedFuture(lastProgress);
    }
    CompletableFuture<List<WatchProgress>> answer =
        progressWanted.updateAndGet(asked -> asked == null ? new CompletableFuture<>() : asked);
    inbox.wake();
    return Objects.requireNonNull(answer)
        .copy()
        .completeOnTimeout(lastProgress, patience.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Has the checker's thread work the inquiry out, between its steps. */
  CompletableFuture<Insight> ask(Function<CheckSession, Inquiry> inquiry) {
    CompletableFuture<Insight> answer = questions.ask(inquiry);
    wake();
    return answer;
  }

  @Override
  boolean hasInput() {
    return super.hasInput() || questions.hasAny();
  }

  @Override
  void work(long memoryBytes, boolean mayBorrow) throws IOException, InterruptedException {
    if (mayBorrow
        && setting
            .ledger()
            .view()
            .findRun(job.run())
            .filter(Placement::needsChecking)
            .isPresent()) {
      borrowing = true;
      try {
        setting.borrow().accept(job, workspace);
      } finally {
        borrowing = false;
      }
    }
    do {
      var feed = new Feed(job.run(), chooseBase(), setting.histories(), inbox);
      try (var session = new CheckSession(job, setting, inbox, feed, footing, memoryBytes)) {
        check(session, feed);
      } finally {
        questions.rewind();
      }
    } while (footing.mustLeave() && !stopped());
  }

  private Base chooseBase() {
    Run run = setting.ledger().view().findRun(job.run()).orElse(null);
    Retention retention = run == null ? null : run.retention();
    if (run == null || retention == null) {
      return Base.START;
    }
    StoredBase base = retention.startFor(run.watches());
    footing.standOn(base);
    return HistoryUnreadable.base(setting.ledger().view(), job.run(), base);
  }

  private void check(CheckSession session, Feed feed) throws IOException, InterruptedException {
    long checkpointNanos = nextCheckpoint();
    while (!stopped()) {
      if (footing.mustLeave()) {
        fellBehind();
        return;
      }
      boolean more = session.work();
      more |= session.answer(questions);
      answerProgress(session);
      if (session.isFlooded()) {
        floods.incrementAndGet();
      }
      if (setting.checkpoints()
          && lender.wantsCheckpoint(System.nanoTime() - checkpointNanos >= 0)) {
        lender.checkpointTaken();
        session.checkpoint();
        checkpointNanos = nextCheckpoint();
      }
      if (more) {
        continue;
      }
      if (session.isLevel()) {
        caughtUp();
        if (setting.checkpoints()
            && feed.isLongQuiet()
            && !session.isSurveying()
            && !questions.hasAny()
            && !footing.isAsked()) {
          break;
        }
      }
      feed.await(session.isUnderstudy() && !questions.hasAny());
    }
    lastProgress = session.progress();
    if (wantsLastCheckpoint()) {
      session.lastCheckpoint();
    }
  }

  private void answerProgress(CheckSession session) {
    CompletableFuture<List<WatchProgress>> asked = progressWanted.getAndSet(null);
    if (asked != null) {
      lastProgress = session.progress();
      asked.complete(lastProgress);
    }
  }
}
