package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Watch;
import io.cutwatch.model.Detection;
import io.cutwatch.node.checkpoints.CheckpointWriter;
import io.cutwatch.node.checkpoints.DiskPageFile;
import io.cutwatch.node.checkpoints.Lender;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.peers.Job;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Takes a job up from a checkpoint, its own or a borrowed one, or else from its base. */
public final class CheckpointResumption implements Resumption {
  private static final System.Logger LOG = System.getLogger(CheckpointResumption.class.getName());
  private static final long CHECKPOINT_NANOS = Duration.ofSeconds(30).toNanos();

  /** A minute's worth. Bytes that a checkpoint rests on may be gone for good. */
  private static final int UNREADABLE_TRIES = 300;

  private record Open(Checker checker, Outbox outbox, CheckpointWriter writer, Archive archive) {}

  private final Job job;
  private final Checkpoints.Setting setting;
  private final Runnable wake;
  private final Workspace workspace;
  private final DiskPageFile pages;
  private final Lender lender;
  private final Footing footing;
  private @Nullable Open open;
  private long checkpointNanos;
  private boolean lastBegun;
  private int unreadableTries;

  /** False after a failure, whose cause may lie in the state, and after a rest. */
  private boolean mayBorrow = true;

  CheckpointResumption(Job job, Checkpoints.Setting setting, Runnable wake) {
    this.job = job;
    this.setting = setting;
    this.wake = wake;
    workspace = job.workspace(setting.directory());
    pages = workspace.pages();
    lender = new Lender(workspace);
    footing = new Footing(wake);
  }

  public Footing footing() {
    return footing;
  }

  public Lender lender() {
    return lender;
  }

  @Override
  public Checker open(Supplies supplies, long nowNanos) throws IOException {
    Run run = setting.ledger().findRun(job.run()).orElse(null);
    boolean borrowing = mayBorrow && run != null && Placement.needsChecking(run);
    mayBorrow = false;
    if (borrowing) {
      setting.borrow().accept(job, workspace);
    }
    Checker checker = restoreOrStart(chooseBase(run), supplies);
    var writer =
        new CheckpointWriter(this::store, pages, task -> Daemons.start("checkpoint", task), wake);
    Outbox outbox = supplies.outbox();
    open = new Open(checker, outbox, writer, new Archive(setting, workspace, outbox));
    lastBegun = false;
    scheduleCheckpoint(nowNanos);
    return checker;
  }

  private Base chooseBase(@Nullable Run run) {
    Retention retention = run == null ? null : run.retention();
    if (run == null || retention == null) {
      return Base.START;
    }
    StoredBase base = retention.startFor(run.watches());
    footing.standOn(base);
    return HistoryUnreadable.base(setting.ledger(), job.run(), base);
  }

  private Checker restoreOrStart(Base base, Supplies supplies) throws IOException {
    var resources =
        new Checker.Resources(supplies.source(), pages, supplies.memoryBytes(), supplies.runner());
    try {
      Workspace.Checkpoint saved = workspace.load();
      if (saved != null
          && saved.cluster() == setting.ledger().clusterId()
          && saved.base() == baseNumber()) {
        Checker restored = Checker.restore(saved.state(), base, resources, supplies.outbox());
        saved.watchIds().forEach(supplies.outbox()::open);
        return restored;
      }
    } catch (HistoryUnreadable e) {
      // A store that has just restarted has yet to learn again how much is confirmed.
      throw e;
    } catch (IOException | RuntimeException e) {
      LOG.log(Level.WARNING, "The checkpoint of {0} is unusable: {1}", job.describe(), e);
    }
    pages.close();
    workspace.erase();
    return Checker.at(base, resources, supplies.outbox());
  }

  private void store(Workspace.Checkpoint checkpoint) {
    try {
      workspace.store(checkpoint);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean admits(Run run, Watch watch) {
    Retention retention = run.retention();
    StoredBase base = footing.base();
    return retention == null || base == null || Footing.admits(retention, base, watch);
  }

  @Override
  public boolean step(Run run, boolean busy, boolean asked, long nowNanos) throws IOException {
    Open current = Objects.requireNonNull(open);
    Retention retention = run.retention();
    boolean wentBack = retention != null && !retention.newest().equals(footing.base());
    footing.work(current.checker(), current.outbox(), !(wentBack && busy));
    unreadableTries = busy ? unreadableTries : 0;
    if (setting.saves() && lender.wantsCheckpoint(nowNanos - checkpointNanos >= 0)) {
      lender.checkpointTaken();
      checkpoint(current);
      scheduleCheckpoint(nowNanos);
    }
    boolean more = current.archive().step(nowNanos, asked);
    return current.writer().step() || more;
  }

  /** Spread out, so that the checkers of a run seldom pause for their checkpoints together. */
  private void scheduleCheckpoint(long nowNanos) {
    checkpointNanos =
        nowNanos
            + ThreadLocalRandom.current()
                .nextLong(CHECKPOINT_NANOS * 2 / 3, CHECKPOINT_NANOS * 4 / 3);
  }

  private void checkpoint(Open current) {
    if (current.writer().isIdle()) {
      current
          .writer()
          .begin(
              new CheckpointWriter.Order(
                  setting.ledger().clusterId(),
                  baseNumber(),
                  current.outbox().watchIds(),
                  current.checker().snapshot(),
                  current.outbox().mark(),
                  current.checker()::checkpointStored));
    }
  }

  @Override
  public boolean mustReopen() {
    return footing.mustLeave();
  }

  @Override
  public boolean isIdle() {
    return !footing.isAsked();
  }

  @Override
  public boolean leave(long nowNanos) {
    Open current = Objects.requireNonNull(open);
    if (!setting.saves() || !isWanted()) {
      return true;
    }
    if (!lastBegun && current.writer().isIdle()) {
      lastBegun = true;
      checkpoint(current);
    }
    if (current.writer().step()) {
      wake.run();
    }
    return lastBegun && current.writer().isIdle();
  }

  /** Whether a checkpoint could be of any use. */
  boolean isWanted() {
    return setting.ledger().findRun(job.run()).filter(r -> r.spread() == job.shares()).isPresent();
  }

  @Override
  public Checker indexFor(Run run, Detection detection) {
    Open current = Objects.requireNonNull(open);
    Retention retention = run.retention();
    StoredBase base = footing.base();
    Checker older =
        retention == null || base == null
            ? null
            : current.archive().indexFor(run, retention, base, detection);
    return older == null ? current.checker() : older;
  }

  @Override
  public long baseNumber() {
    return footing.baseNumber();
  }

  @Override
  public void close() throws IOException {
    Open closing = open;
    open = null;
    if (closing != null) {
      closing.writer().close();
      closing.archive().close();
    }
    pages.close();
  }

  @Override
  public void failed(Throwable cause) {
    if (!(cause instanceof HistoryUnreadable)) {
      erase();
    } else if (++unreadableTries % UNREADABLE_TRIES == 0) {
      LOG.log(
          Level.WARNING,
          "The work on {0} starts afresh, as far as the store has it: {1}",
          job.describe(),
          cause.getMessage());
      erase();
      mayBorrow = true;
    }
  }

  void erase() {
    try {
      workspace.erase();
    } catch (IOException e) {
      LOG.log(Level.ERROR, "Cannot erase the checkpoint of " + job.describe(), e);
    }
  }
}
