package io.cutwatch.node.checking;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.PageFile;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.TrimmedUnreadException;
import io.cutwatch.checker.base.UnknownBaseException;
import io.cutwatch.checker.scratch.DamagedSnapshotException;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Spread;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.node.snapshots.LedgerMark;
import io.cutwatch.node.snapshots.Lender;
import io.cutwatch.node.snapshots.Manifest;
import io.cutwatch.node.snapshots.SnapshotWriter;
import io.cutwatch.node.snapshots.StateTransfer;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.node.waiting.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.FileSystemException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a job up from a snapshot, its own or another node's, or else from its base. A stored
 * snapshot goes only when a newer one has been stored, or when it is known to be damaged.
 */
final class SnapshotResumption implements Resumption {
  private static final System.Logger LOG = System.getLogger(SnapshotResumption.class.getName());

  /** From a snapshot this young it catches up in seconds, which spares a copy of the whole file. */
  private static final long YOUNG_MICROS = 40_000_000;

  /** So many failures since the last snapshot may lie in its state, so it starts at the base. */
  private static final int SUSPECT_FAILURES = 2;

  /** A minute's worth. Bytes that a snapshot rests on may be gone for good. */
  private static final int SUSPECT_UNREADABLE_TRIES = 300;

  /** A checker that is behind takes few steps, so a survey may take this part of each. */
  private static final int SURVEY_DIVISOR = 8;

  /** A keeper that has just stepped in may still be waiting for history. */
  private static final Set<Peer.Index> HAVE_SAVED =
      Set.of(Peer.Index.OPEN, Peer.Index.BEHIND, Peer.Index.SAVED);

  private static final Set<Peer.Index> CAN_SAVE =
      Set.of(Peer.Index.OPEN, Peer.Index.BEHIND, Peer.Index.SAVED, Peer.Index.STARTING);

  private record Open(
      Checker checker, Outbox outbox, SnapshotWriter writer, SnapshotSchedule schedule) {}

  private final Job job;
  private final LedgerView ledger;
  private final BaseCache bases;
  private final JobSnapshots.Config config;
  private final Runnable wake;
  private final Workspace workspace;
  private final Lender lender;
  private final NeedsRequests needsRequests = new NeedsRequests();
  private @Nullable Open open;
  private @Nullable DiskPageFile pages;
  private @Nullable StateTransfer transfer;
  private CompletableFuture<Void> background = CompletableFuture.completedFuture(null);
  private long pagesNumber;

  /** Tells a ledger that has been set back from one that this node has yet to catch up with. */
  private @Nullable CompletableFuture<Void> catchingUp;

  /** Until then the stored snapshot may be of a later ledger, and no other node gets it. */
  private volatile boolean examined;

  /** The page file of the stored snapshot. */
  private long storedPages;

  private boolean saved;
  private volatile boolean borrowing;

  private Runnable endLease = () -> {};
  private boolean lastBegun;
  private boolean rested;
  private int failures;
  private int unreadableTries;

  SnapshotResumption(Job job, JobSnapshots.Config config, Runnable wake) {
    this.job = job;
    ledger = config.ledger().view();
    bases = new BaseCache(ledger, job.run());
    this.config = config;
    this.wake = wake;
    workspace = config.workspaceOf(job);
    Scheduler time = config.scheduler();
    lender = new Lender(workspace, time.wallMicros(), time::nanoTime, wake);
  }

  Optional<Lender> lender() {
    return examined ? Optional.of(lender) : Optional.empty();
  }

  CompletableFuture<Peer.Survey> survey(Peer.SurveyTerms terms) {
    CompletableFuture<Peer.Survey> answer = needsRequests.ask(terms);
    wake.run();
    return answer;
  }

  void released() {
    needsRequests.refuse();
  }

  @Override
  public @Nullable Checker open(Supplies supplies, long nowNanos) throws IOException {
    lender.revoke();
    Manifest own = ownSnapshot();
    if (own != null && !examined && !fitsLedger(own)) {
      if (!hasCaughtUp()) {
        return null;
      } else if (!fitsLedger(own)) {
        LOG.log(
            Level.INFO, "The snapshot of {0} is of another ledger, or a later one", job.describe());
        workspace.erase();
        own = null;
      }
    }
    examined = true;
    Run run = ledger.findRun(job.run()).orElse(null);
    KeptBases start = bases.get();
    boolean suspect = failures >= SUSPECT_FAILURES || unreadableTries >= SUSPECT_UNREADABLE_TRIES;
    // A snapshot that has processes which are now forgotten is of no use.
    Predicate<Manifest> isCurrent = saved -> saved.generation() >= start.oldest().generation();
    Predicate<Manifest> serves =
        isCurrent.and(saved -> supplies.fits().test(saved.watchIds().values()));
    Lenders.Found other =
        suspect || run == null
            ? null
            : findBetter(run, own != null && isCurrent.test(own) ? own : null);
    other = other != null && serves.test(other.manifest()) ? other : null;
    boolean usable = own != null && !suspect && serves.test(own);
    Manifest from = other != null ? other.manifest() : usable ? own : null;
    storedPages = own == null ? 0 : own.pages();
    pagesNumber = from == null || other != null ? storedPages + 1 : storedPages;
    pages = workspace.pages(pagesNumber).seenBy(lender::wrote);
    saved = pagesNumber == storedPages;
    if (!saved) {
      lender.startOver();
    }

    borrowing = other != null;
    endLease = other == null ? () -> {} : other.endLease();
    transfer = other == null ? null : other.transferTo(pages);
    if (transfer != null) {
      copyInBackground(transfer);
    }
    PageFile file = transfer == null ? pages : transfer;

    Outbox outbox = supplies.outbox();
    var resources =
        new Checker.Resources(supplies.source(), file, supplies.memoryBytes(), supplies.runner());
    Checker checker =
        from == null
            ? Checker.at(start, resources, outbox)
            : Checker.restore(from.state(), start, resources, outbox);
    if (from != null) {
      from.watchIds().forEach(outbox::open);
    }
    var writer = new SnapshotWriter(this::store, file, config.background(), wake);
    boolean takesOver = other != null || (run != null && donorIn(run).isPresent());
    open = new Open(checker, outbox, writer, new SnapshotSchedule(takesOver, nowNanos));
    lastBegun = false;
    rested = false;
    return checker;
  }

  /** Erases whatever else the workspace holds. */
  private @Nullable Manifest ownSnapshot() throws IOException {
    Manifest own = null;
    try {
      own = workspace.load();
      if (own == null && workspace.hasSnapshot()) {
        LOG.log(Level.INFO, "The snapshot of {0} is of another release", job.describe());
      }
    } catch (FileSystemException cannotOpen) {
      throw cannotOpen;
    } catch (IOException | UncheckedIOException e) {
      LOG.log(Level.WARNING, "The snapshot of {0} is unusable: {1}", job.describe(), e);
    }

    if (own == null) {
      workspace.erase();
      return null;
    }
    workspace.keepOnly(own);
    return own;
  }

  private boolean fitsLedger(Manifest saved) {
    return ledger
        .findRun(job.run())
        .filter(run -> saved.ledger().isReachedBy(ledger, run))
        .isPresent();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Waking cannot fail.
  private boolean hasCaughtUp() {
    if (catchingUp == null || catchingUp.isCompletedExceptionally()) {
      catchingUp = config.ledger().barrier();
      catchingUp.whenComplete((ignored, failure) -> wake.run());
    }
    return catchingUp.isDone() && !catchingUp.isCompletedExceptionally();
  }

  private LedgerMark markLedger() {
    return ledger.findRun(job.run()).map(run -> LedgerMark.of(ledger, run)).orElse(LedgerMark.NONE);
  }

  /** A node that is behind may be no further than this one's own snapshot. */
  private Lenders.@Nullable Found findBetter(Run run, @Nullable Manifest own) {
    long ageMicros = config.scheduler().wallMicros() - workspace.storedMicros();
    boolean ownIsGood =
        own != null && failures == 0 && (rested || Math.abs(ageMicros) < YOUNG_MICROS);
    if (ownIsGood || !JobPlacement.needsChecking(run)) {
      return null;
    }
    if (own != null) {
      return config.lenders().find(job, Set.of(Peer.Index.OPEN));
    }
    return Optional.ofNullable(config.lenders().find(job, HAVE_SAVED))
        .or(() -> donorIn(run).map(donor -> config.lenders().find(donor, CAN_SAVE)))
        .orElse(null);
  }

  private Optional<Job> donorIn(Run run) {
    Spread spread = run.spread();
    return spread.find(job.origin()).flatMap(spread::donorOf).map(from -> Job.of(job.run(), from));
  }

  private void store(Manifest manifest) {
    try {
      lender.store(manifest);
      if (storedPages != pagesNumber) {
        lender.revoke();
        workspace.deletePages(storedPages);
        storedPages = pagesNumber;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public KeptBases bases() {
    return bases.get();
  }

  @Override
  public boolean step(Run run, boolean busy, long nowNanos) throws IOException {
    Open current = requireNonNull(open);
    LongSupplier clock = config.scheduler()::nanoTime;
    long surveyEndNanos = clock.getAsLong() + (clock.getAsLong() - nowNanos) / SURVEY_DIVISOR;
    boolean more =
        needsRequests.work(
            () -> job.shareIn(run),
            current.checker(),
            current.outbox(),
            () -> clock.getAsLong() - surveyEndNanos < 0);
    unreadableTries = busy ? unreadableTries : 0;
    long stepNanos = config.scheduler().nanoTime() - nowNanos;
    SnapshotSchedule schedule = current.schedule();
    schedule.worked(stepNanos);
    if (hasAllPages()
        && config.saves()
        && current.writer().isIdle()
        && isDue(schedule, busy, nowNanos)) {
      beginSnapshot(current);
      schedule.begun(nowNanos);
    }
    return writeFor(stepNanos / 2, current.writer()) || more;
  }

  private boolean isDue(SnapshotSchedule schedule, boolean busy, long nowNanos) {
    boolean forKeeper =
        lender.keeperWaits() && !busy && schedule.isDueForKeeper(lender.changedBytes(), nowNanos);
    boolean tooSoon =
        lender.keeperWaits() && schedule.isTooSoonForKeeper(lender.changedBytes(), nowNanos);
    // During a transfer no page is reused, so each snapshot would take disk for all that changed.
    return ((forKeeper || schedule.isDue(busy, nowNanos)) && !tooSoon && !lender.isLeased())
        || lender.wantsSnapshot();
  }

  /** An overloaded checker takes few steps, and its heirs wait for the snapshot. */
  private boolean writeFor(long nanos, SnapshotWriter writer) {
    long endNanos = config.scheduler().nanoTime() + nanos;
    boolean more = writer.step();
    while (more
        && (lender.wantsSnapshot() || !saved)
        && config.scheduler().nanoTime() - endNanos < 0) {
      more = writer.step();
    }
    return more;
  }

  /** It does not go by the checker's steps, whose first few may each take seconds. */
  @SuppressWarnings("FutureReturnValueIgnored") // Waking cannot fail.
  private void copyInBackground(StateTransfer begun) {
    background = CompletableFuture.runAsync(begun::copyTheRest, config.background());
    background.whenComplete((ignored, failure) -> wake.run());
  }

  /** Throws if the transfer has failed. */
  @SuppressWarnings("FutureReturnValueIgnored") // A lease lapses.
  private boolean hasAllPages() {
    if (transfer != null && background.isDone()) {
      Threads.join(background);
      transfer = null;
      CompletableFuture.runAsync(endLease, config.background());
    }
    return transfer == null;
  }

  private void beginSnapshot(Open current) {
    Runnable stored =
        () -> {
          failures = 0;
          saved = true;
          borrowing = false;
          if (lender.stored()) {
            current.checker().releaseOlderSnapshots();
          }
        };
    current
        .writer()
        .begin(
            new SnapshotWriter.Order(
                this::markLedger,
                pagesNumber,
                current.checker().bases().oldest().forgotten().generation(),
                current.outbox().watchIds(),
                current.checker().snapshot(),
                current.outbox().mark(),
                stored));
  }

  @Override
  public boolean isSaved() {
    return saved;
  }

  @Override
  public boolean isBorrowing() {
    return borrowing;
  }

  @Override
  public boolean isIdle() {
    boolean lending = lender.wantsSnapshot() || (open != null && lender.isLeased());
    return transfer == null && !needsRequests.isAsked() && !lending;
  }

  @Override
  public boolean leave(long nowNanos) {
    Open current = requireNonNull(open);
    boolean wanted = ledger.findRun(job.run()).filter(job::isOf).isPresent();
    if (!config.saves() || !wanted || transfer != null) {
      return true;
    }
    if (!lastBegun && current.writer().isIdle()) {
      lastBegun = true;
      beginSnapshot(current);
    }
    if (current.writer().step()) {
      wake.run();
    }
    rested = lastBegun && current.writer().isIdle();
    return rested;
  }

  @Override
  public void close() throws IOException {
    Open closing = open;
    open = null;
    needsRequests.reset();
    try {
      if (transfer != null) {
        transfer.stop();
      }
      background.exceptionally(failure -> null).join();
      background = CompletableFuture.completedFuture(null);
      transfer = null;
    } finally {
      if (closing != null) {
        closing.writer().close();
      }
    }
    if (pages != null) {
      pages.close();
    }
  }

  @Override
  public void failed(Throwable cause) {
    if (cause instanceof HistoryUnreadable unreadable) {
      unreadableTries =
          unreadable.isLoss(ledger, job.run())
              ? SUSPECT_UNREADABLE_TRIES
              : unreadableTries % SUSPECT_UNREADABLE_TRIES + 1;
    } else if ((cause instanceof DamagedSnapshotException
            || cause instanceof TrimmedUnreadException)
        && pagesNumber == storedPages) {
      erase();
    } else if (!(cause instanceof IOException
        || cause instanceof UncheckedIOException
        || cause instanceof ClocksChangedException
        || cause instanceof UnknownBaseException)) {
      failures++;
    }
  }

  private void erase() {
    try {
      lender.revoke();
      workspace.erase();
    } catch (IOException e) {
      failures = SUSPECT_FAILURES;
      LOG.log(Level.ERROR, "Cannot erase the unusable snapshot of " + job.describe(), e);
    }
  }
}
