package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Arming;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Share;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.waiting.UnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One life of a checker: it is kept in step with the ledger, fed, and asked. For one thread. */
final class CheckSession {
  private static final long BURST_NANOS = Duration.ofMillis(1_500).toNanos();

  private final Job job;
  private final NodeContext context;
  private final Resumption resumption;
  private final Checker checker;
  private final Outbox outbox;

  private final Stopwatch stopwatch;
  private final WatchAdmission admission;
  private final ArmingTurns turns;
  private final RollCaller rollCaller;
  private @Nullable Run run;
  private Share share = Share.WHOLE;
  private boolean searching;
  private boolean rebased;
  private @Nullable Long outdatedNanos;
  private long levelNanos;

  CheckSession(
      Job job,
      NodeContext context,
      Resumption resumption,
      Checker checker,
      Outbox outbox,
      Stopwatch stopwatch,
      WatchAdmission admission) {
    this.admission = admission;
    this.stopwatch = stopwatch;
    this.job = job;
    this.context = context;
    this.resumption = resumption;
    this.checker = checker;
    this.outbox = outbox;
    levelNanos = context.scheduler().nanoTime() - BURST_NANOS;
    turns = new ArmingTurns(checker, outbox);
    rollCaller = new RollCaller(context.ledger(), context.scheduler().nanoTime());
  }

  Checker checker() {
    return checker;
  }

  Outbox outbox() {
    return outbox;
  }

  void take(Inbox.Batch batch) {
    batch.giveHistoryTo(checker);
    batch.pages.forEach(stopwatch::given);
    searching = false;
    if (batch.run != null && asksForTheSameWatches(batch.run)) {
      followFacts(batch.run);
    } else if (batch.run != null) {
      follow(batch.run);
    }
  }

  /** Each detection changes the run, and must not cost a review of every watch. */
  private boolean asksForTheSameWatches(Run state) {
    if (run == null
        || run.facts().version() != state.facts().version()
        || state.facts().finished()
        || !run.spread().equals(state.spread())
        || run.watches().size() != state.watches().size()) {
      return false;
    }
    List<RunWatch> before = run.watches();
    return IntStream.range(0, before.size())
        .allMatch(i -> before.get(i).id() == state.watches().get(i).id());
  }

  /** Does a slice of work, and returns whether there is more to do at once. */
  boolean step(Questions questions, long nowNanos) throws IOException {
    if (run == null) {
      return false;
    }
    if (rebased) {
      questions.rewind();
      rebased = false;
    }

    if (!searching) {
      stopwatch.searchBegins();
    }
    turns.resize(admission.roomForEndedArmings());
    boolean busy = checker.step(context.scheduler().stepNanos(nowNanos));
    searching = busy;
    if (checker.wantsRollCall()) {
      rollCaller.callIfDue(run, checker::latestWallMicros, nowNanos);
    }
    boolean more = outbox.pump(context.scheduler().nanoTime());
    levelNanos = checker.keepsUp() ? nowNanos : levelNanos;
    if (!isInBurst(nowNanos)) {
      more |= resumption.step(run, busy, nowNanos);
      more |= questions.work(this);
    }
    return turns.step(isFinished(), nowNanos) || more || busy;
  }

  /** Snapshots, surveys and questions wait for the end of a backlog, if that comes soon. */
  boolean isInBurst(long nowNanos) {
    return !checker.keepsUp() && nowNanos - levelNanos < BURST_NANOS;
  }

  /** The run has more histories, or the node more memory for watches. */
  void readmit() {
    if (run != null) {
      follow(run);
    }
  }

  private void follow(Run state) {
    Map<String, Long> checked = outbox.watchIds();
    Map<String, Long> current = Split.armingIds(job, state);
    admission.review(state, checker.histories());
    Set<String> admitted = new HashSet<>();
    state.watches().stream().filter(admission::admits).forEach(watch -> admitted.add(watch.name()));
    admission.endedArmings().forEach(ended -> admitted.add(ended.share().key()));
    checked.forEach(
        (name, id) -> {
          if (!id.equals(current.get(name))) {
            checker.removeWatch(name);
            outbox.discard(name);
          } else if (!admitted.contains(name)) {
            checker.removeWatch(name);
            outbox.retire(name);
          }
        });
    turns.follow(admission.endedArmings(), admission.roomForEndedArmings());
    if (run == null || !share.equals(job.shareIn(state))) {
      narrow(state);
    }
    followFacts(state);
    for (RunWatch watch : state.watches()) {
      if (!Objects.equals(checked.get(watch.name()), watch.id())
          && JobPlacement.needsChecking(watch)
          && admission.admits(watch)) {
        add(watch);
      }
    }
  }

  private void followFacts(Run state) {
    if (run == null || state.facts().version() != run.facts().version()) {
      outbox.factsAreNow(state.facts(), checker.factsChanged(state.facts()));
      checker.storesHold(context.ledger().view().lengthsOfLost(job.run()));
    }
    checker.rollIsNow(state.rollCall());
    run = state;
    followBases();
  }

  /** The job's share has been split, or its snapshot may be of a wider one. */
  private void narrow(Run state) {
    share = job.shareIn(state);
    Split.assignments(job, state).stream()
        .filter(each -> outbox.isOpen(each.key()))
        .forEach(checker::addWatch);
  }

  /** A ledger that is refilling after a failure of its disk may have older bases for a while. */
  private void followBases() {
    KeptBases kept = resumption.bases();
    if (kept.isLaterThan(checker.bases())) {
      checker.rebase(kept);
      rebased = true;
    }
  }

  /**
   * Whether to close the checker, to be rid of the processes that the run has forgotten. Racers
   * take turns, so that no detection waits. A verdict cannot: the ledger no longer lists those
   * processes.
   */
  boolean isDueToStartAfresh(boolean isFirst, long nowNanos) {
    Retention retention = run == null ? null : run.retention();
    if (retention == null || !checker.isOutdated()) {
      return false;
    }
    outdatedNanos = Objects.requireNonNullElse(outdatedNanos, nowNanos);
    return !isFirst
        || isFinished()
        || nowNanos - outdatedNanos > TimeUnit.MILLISECONDS.toNanos(retention.retainMillis() / 2);
  }

  /** Its ended armings are left to the {@link #turns}. */
  private void add(RunWatch watch) {
    for (Assignment each : Split.sharesOf(share, watch)) {
      Arming arming = each.arming();
      if (arming.untilMicros() == null && !outbox.isOpen(arming.key())) {
        outbox.open(arming.key(), arming.id());
        checker.addWatch(each);
      }
    }
  }

  /** Throws {@link BadInputException} if one of the detection's intervals has been trimmed. */
  Inquiry explain(Detection detection, @Nullable String condition, List<String> detailed) {
    Base oldest = checker.bases().oldest();
    if (oldest.hasAnIntervalOf(detection)) {
      throw new BadInputException(
          "the history of that detection has been trimmed, up to "
              + Instant.EPOCH.plus(oldest.latestWall(), ChronoUnit.MICROS)
              + ", and no explanation was kept, as in a flood; its report still has its intervals and clocks");
    }
    return checker.explain(detection, condition, detailed);
  }

  /**
   * Null until the session has heard of the ledger's watch of this name. One that concluded on
   * other nodes alone must be checked here too, for its near miss.
   */
  @Nullable Inquiry explain(String watch) {
    RunWatch asked = context.ledger().view().run(job.run()).watch(watch);
    if (run == null || run.watches().stream().noneMatch(known -> known.id() == asked.id())) {
      return null;
    }
    if (!outbox.isOpen(watch)) {
      if (!admission.admits(asked)) {
        throw new UnavailableException("that watch waits for memory");
      }
      add(asked);
    }
    return checker.explain(watch);
  }

  boolean isLoss(HistoryUnreadable failure) {
    return failure.isLoss(context.ledger().view(), job.run());
  }

  /** After a step that left nothing to do: it has no backlog. */
  boolean isLevel() {
    return run != null && !outbox.isFlooded() && checker.keepsUp();
  }

  /** Whether the session would do nothing more unless input or memory came. */
  boolean isIdle() {
    return turns.isIdle() && outbox.isEmpty() && resumption.isIdle();
  }

  private boolean isFinished() {
    return run != null && run.facts().finished();
  }
}
