package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.checker.match.Assignment;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Watch;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.checkpoints.CheckpointWriter;
import io.cutwatch.node.checkpoints.DiskPageFile;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.waiting.UnavailableException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One life of a checker, from its checkpoint or from nothing. For one thread alone. */
final class CheckSession implements AutoCloseable {
  private static final long LAST_COMMIT_NANOS = 1_000_000_000;

  private final Job job;
  private final Feed feed;
  private final Ledger ledger;
  private final Inbox inbox;
  private final Workspace workspace;
  private final DiskPageFile pages;
  private final Footing footing;
  private final @Nullable StoredBase base;
  private final Archive archive;
  private final Outbox outbox;
  private final Checker checker;
  private final CheckpointWriter writer;
  private final LossSurvey losses;
  private long factsVersion = -1;
  private boolean finished;

  /** It stands on an older base than the newest, for the sake of a watch that was added late. */
  private boolean wentBack;

  CheckSession(
      Job job, Worker.Setting setting, Inbox inbox, Feed feed, Footing footing, long memoryBytes)
      throws IOException {
    this.job = job;
    this.ledger = setting.ledger();
    this.inbox = inbox;
    this.feed = feed;
    this.footing = footing;
    base = footing.base();
    workspace = job.workspace(setting.directory());
    pages = workspace.pages();
    writer = new CheckpointWriter(workspace, pages, inbox::wake);
    outbox = new Outbox(ledger, job.run(), () -> setting.holdBack().apply(job), inbox::wake);
    archive = new Archive(setting, workspace, outbox);
    checker =
        new Resumption(job, ledger.view().clusterId(), footing.baseNumber(), workspace, pages)
            .restoreOrStart(
                saved -> restore(saved, memoryBytes), () -> feed.start(pages, memoryBytes, outbox));
    losses = new LossSurvey(checker, () -> StoreCensus.take(setting.cluster(), job.run()));
    inbox.repeatRun();
  }

  private Checker restore(Workspace.Checkpoint saved, long memoryBytes) {
    Checker restored = feed.restore(saved.state(), pages, memoryBytes, outbox);
    saved.watchIds().forEach(outbox::open);
    return restored;
  }

  /** Does a slice of work. Returns false if there is none until the inbox is woken. */
  boolean work() {
    feed.drainInto(checker);
    Run changed = inbox.takeRun();
    if (changed != null) {
      follow(changed);
    }
    long nowNanos = System.nanoTime();
    losses.step(nowNanos);
    boolean more = checker.step(nowNanos);
    footing.work(checker, outbox, factsVersion >= 0 && !(wentBack && more));
    more |= outbox.pump(nowNanos);
    return writer.step() || more;
  }

  private void follow(Run state) {
    Retention retention = state.retention();
    wentBack = retention != null && !retention.newest().equals(base);
    Map<String, Long> checked = outbox.watchIds();
    Map<String, Long> current =
        state.watches().stream()
            .flatMap(watch -> Split.sharesOf(job, watch).stream())
            .map(Assignment::arming)
            .collect(Collectors.toMap(Arming::key, Arming::id));
    checked.forEach(
        (name, id) -> {
          if (!id.equals(current.get(name))) {
            checker.removeWatch(name);
            outbox.discard(name);
          }
        });
    if (state.facts().version() != factsVersion) {
      factsVersion = state.facts().version();
      finished = state.facts().finished();
      checker.factsChanged(state.facts());
      losses.factsChanged(state.facts());
    }
    for (Watch watch : state.watches()) {
      if (!Objects.equals(checked.get(watch.name()), watch.id())
          && Placement.needsChecking(watch)
          && admits(state, watch)) {
        add(watch);
      }
    }
  }

  private boolean admits(Run state, Watch watch) {
    Retention retention = state.retention();
    return retention == null || base == null || Footing.admits(retention, base, watch);
  }

  private void add(Watch watch) {
    Map<String, Long> checked = outbox.watchIds();
    for (Assignment share : Split.sharesOf(job, watch)) {
      Arming arming = share.arming();
      if (!checked.containsKey(arming.key())) {
        outbox.open(arming.key(), arming.id());
        checker.addWatch(share);
      }
    }
  }

  /** Does a slice of work on the questions, and returns whether there is more to do at once. */
  boolean answer(Questions questions) throws IOException {
    boolean more = archive.step(System.nanoTime(), questions.hasAny());
    return (factsVersion >= 0 && questions.work(this)) || more;
  }

  Inquiry explain(Detection detection, @Nullable String condition, List<String> detailed) {
    Run state = ledger.view().run(job.run());
    Retention retention = state.retention();
    Checker older =
        retention == null || base == null
            ? null
            : archive.indexFor(state, retention, base, detection);
    return (older == null ? checker : older).explain(detection, condition, detailed);
  }

  /** A watch that concluded on other nodes alone must be checked here too, for its near miss. */
  Inquiry explain(String watch) {
    if (!outbox.watchIds().containsKey(watch)) {
      Run state = ledger.view().run(job.run());
      if (!admits(state, state.watch(watch))) {
        throw new UnavailableException("its checker has yet to go back for that watch");
      }
      add(state.watch(watch));
    }
    return checker.explain(watch);
  }

  /** After a step that left nothing to do: it has no backlog. */
  boolean isLevel() {
    return outbox.isEmpty() && checker.isLevel();
  }

  boolean isFlooded() {
    return outbox.isFlooded();
  }

  /** Whether it needs steps even if no input comes. */
  boolean isSurveying() {
    return losses.isOpen();
  }

  /** Whether it has only to be ready in case the first checker fails, and so need not hurry. */
  boolean isUnderstudy() {
    return !finished && outbox.isUnderstudy();
  }

  /** Takes a checkpoint, which {@link #work} writes, and stores as soon as that is safe. */
  void checkpoint() {
    if (writer.isIdle()) {
      writer.begin(
          new CheckpointWriter.Order(
              ledger.view().clusterId(),
              footing.baseNumber(),
              outbox.watchIds(),
              checker.snapshot(),
              outbox.mark(),
              checker::checkpointStored));
    }
  }

  /** No later call will store this one, so it first waits a little for the findings' commit. */
  void lastCheckpoint() {
    long startNanos = System.nanoTime();
    while (!outbox.isEmpty() && System.nanoTime() - startNanos < LAST_COMMIT_NANOS) {
      outbox.pump(System.nanoTime());
      LockSupport.parkNanos(LAST_COMMIT_NANOS / 500);
    }
    writer.finish();
    checkpoint();
    writer.finish();
  }

  List<WatchProgress> progress() {
    return checker.progress();
  }

  @Override
  public void close() throws IOException {
    outbox.close();
    writer.close();
    archive.close();
    pages.close();
  }
}
