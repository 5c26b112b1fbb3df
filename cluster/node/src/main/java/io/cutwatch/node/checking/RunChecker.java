package io.cutwatch.node.checking;

import io.cutwatch.api.Timing;
import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Lead;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.TrimmedUnreadException;
import io.cutwatch.checker.base.UnknownBaseException;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Insight;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.snapshots.StateTransfer;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Does one job on this node. It opens a checker, steps it, and opens another if that fails. A job
 * that has long had no input rests: it saves its checker, and gives back its memory.
 *
 * <p>Any thread may call what is not part of {@link Agent}, and no such call waits for a step.
 */
final class RunChecker implements Agent {
  private static final System.Logger LOG = System.getLogger(RunChecker.class.getName());
  private static final long BEHIND_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long HURRY_NANOS = Duration.ofMillis(200).toNanos();
  private static final long REST_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(200).toNanos();
  private static final int MAX_RETRY_DOUBLINGS = 7;
  private static final String FAILED = "the checker failed: ";

  /** How long a checker that is leaving waits for the ledger to take its findings. */
  private static final long LAST_COMMIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The inbox's part of the job's memory. */
  private static final int INBOX_DIVISOR = 16;

  /** Flag names and peers are charged in steps of this much. */
  private static final long DECLARED_STEP_BYTES = 1 << 20;

  private enum State {
    RESTING,
    OPENING,
    CHECKING,
    LEAVING,
    ENDED
  }

  final Job job;
  private final NodeContext context;
  private final Runnable wake;
  private final Resumption resumption;
  private final MemoryAccount.Grant memory;
  private final MemoryTurns turns;
  private final WatchAdmission admission;
  private final Inbox inbox = new Inbox();
  private final Feed feed;
  private final BooleanSupplier inputIsDue;
  private final Rest rest;
  private final Stopwatch stopwatch;
  private final PaceMeter pace;
  private final CacheWeight weight = new CacheWeight();
  private final Questions questions = new Questions();
  private final JobFailures failures = new JobFailures();
  private final UncheckedWatches unchecked;
  private final Exhaustions exhaustions;
  private final HeapInquest inquest;

  /** Made beforehand, since a full heap has no room for it. */
  private final Runnable drop = this::dropInAFullHeap;

  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final ProgressRequests progress;

  private volatile State state = State.OPENING;
  private volatile boolean stopping;
  private volatile Lead lead = Lead.ALL;
  private volatile boolean barred;
  private volatile int rosterSize;
  private volatile long levelNanos;
  private volatile @Nullable String problem;

  private @Nullable CheckSession session;
  private long memoryBytes;
  private int processes;
  private long declaredBytes;

  /** 0 until a checker has been level. */
  private int mostAlive;

  /** It is to close, and queue for memory again. */
  private boolean displaced;

  /** It had done all its work when it last closed. */
  private boolean rested;

  private boolean transferBroke;

  /** Its problem is that it had to wait. That is over once a checker has gone on for a while. */
  private boolean hadToWait;

  private long openedNanos;

  /** While opening, when it may try. While leaving, when it gives up on the ledger. */
  private long dueNanos;

  RunChecker(Job job, NodeContext context) {
    this.job = job;
    this.context = context;
    wake = context.scheduler().wakerOf("checker", this);
    stopwatch = new Stopwatch(context.scheduler()::wallMicros);
    pace = new PaceMeter(job, context.scheduler()::nanoTime);
    progress = new ProgressRequests(context.scheduler()::nanoTime);
    feed = new Feed(inbox, wake, context.scheduler().nanoTime());
    inputIsDue = () -> feed.isDue(context.scheduler().nanoTime());
    resumption = context.saved().of(job, wake);
    memory = context.memory().newGrant(wake);
    turns = new MemoryTurns(memory);
    rest = new Rest(inbox, feed, memory);
    unchecked = new UncheckedWatches(job, context.ledger());
    exhaustions = context.saved().exhaustionsOf(job);
    inquest = context.memory().inquest;
    admission = new WatchAdmission(job, memory, unchecked::has);
    dueNanos = context.scheduler().nanoTime();
    levelNanos = dueNanos - BEHIND_NANOS;
  }

  void offer(Pieces page, long shippedMicros, long receivedMicros) {
    long nowMicros = context.scheduler().wallMicros();
    inbox.offer(
        new Inbox.Arrival(page, new Inbox.PageTimes(shippedMicros, receivedMicros, nowMicros)));
    feed.pageCame(context.scheduler().nanoTime());
  }

  void historyGrew(long history, long length, long aliveMicros) {
    inbox.historyGrew(history, length, aliveMicros);
    feed.historyCame();
  }

  void runIsNow(Run latest, Lead ownLead) {
    lead = ownLead;
    List<String> roster = latest.facts().roster();
    rosterSize = roster == null ? 0 : roster.size();
    readBasesAhead();
    if (inbox.runIsNow(latest)) {
      wake.run();
    }
  }

  /** Reading a base takes milliseconds, which this spares the checker's own thread. */
  private void readBasesAhead() {
    try {
      resumption.bases();
    } catch (RuntimeException e) {
      LOG.log(Level.DEBUG, "The checker will have to read the bases itself", e);
    }
  }

  /** Has it save its checker and end. */
  CompletableFuture<Void> stop() {
    stopping = true;
    wake.run();
    return ended;
  }

  NodeHealth.Checking health() {
    boolean behind =
        state != State.RESTING && context.scheduler().nanoTime() - levelNanos >= BEHIND_NANOS;
    int failed = barred || memory.isTooLarge() ? NodeHealth.Checking.FOR_GOOD : failures.ofJob();
    return new NodeHealth.Checking(
        job, behind, resumption.isBorrowing(), problem, failed, pace.latest());
  }

  List<Timing> timings() {
    return stopwatch.latest();
  }

  /** The checker's account of its watches, or its last one if it gives none in time. */
  CompletableFuture<List<WatchProgress>> progress(Duration patience) {
    CompletableFuture<List<WatchProgress>> account =
        CompletableFuture.completedFuture(progress.last());
    if (state == State.CHECKING) {
      account = progress.ask(patience);
      wake.run();
    }
    return account.thenApply(unchecked::addTo);
  }

  /** Has the checker's thread work the inquiry out, between its steps. */
  CompletableFuture<Insight> ask(Function<CheckSession, Inquiry> inquiry) {
    CompletableFuture<Insight> answer = questions.ask(inquiry);

    wake.run();
    return answer;
  }

  @Override
  public long step(long nowNanos) {
    if (inquest.hasBegun()) {
      beWeighed(false);
      return UNTIL_WOKEN;
    }
    long waitNanos = advance(nowNanos);
    return stopping ? waitNanos : Math.min(waitNanos, unchecked.step(nowNanos));
  }

  private long advance(long nowNanos) {
    try {
      return switch (state) {
        case RESTING -> rest(nowNanos);
        case OPENING -> open(nowNanos);
        case CHECKING -> check(Objects.requireNonNull(session), nowNanos);
        case LEAVING -> leave(Objects.requireNonNull(session), nowNanos);
        case ENDED -> UNTIL_WOKEN;
      };
    } catch (IOException | RuntimeException e) {
      failed(e, nowNanos);
      return 0;
    }
  }

  private long rest(long nowNanos) {
    long restNanos = rest.leftNanos(nowNanos);
    if (stopping || restNanos == 0 || questions.hasAny() || !resumption.isIdle()) {
      dueNanos = nowNanos;
      state = State.OPENING;
      return 0;
    }
    return restNanos;
  }

  private long open(long nowNanos) throws IOException {
    rest.end();
    if (stopping) {
      turns.giveBack();
      state = State.ENDED;
      ended.complete(null);
      return UNTIL_WOKEN;
    }
    if (turns.isOver(true, nowNanos)) {
      turns.giveBack();
    }
    if (nowNanos - dueNanos < 0) {
      return dueNanos - nowNanos;
    }
    barred =
        run().filter(run -> exhaustions.areTooMany(run, context.memory().heapBytes)).isPresent();
    if (barred) {
      turns.giveBack();
      return giveUp(
          "it has twice exhausted the heap: remove a watch, or raise CUTWATCH_NODE_HEAP", nowNanos);
    }
    if (askForMemory() > 0) {
      // A checker takes in all of the run's histories at once, before it could be stopped.
      processes = Math.max(processes, storedHistories());
      askForMemory();
      if (memory.isOverdrawn()) {
        turns.giveBack();
      }
    }
    memoryBytes = askForMemory();
    if (memoryBytes == 0 && memory.isTooLarge()) {
      return giveUp(
          "its "
              + processes
              + " processes, with their flag names and peers, do not fit the heap:"
              + " raise CUTWATCH_NODE_HEAP",
          nowNanos);
    }
    if (!failures.isHopeless()) {
      unchecked.jobGoesOn();
    }
    if (memoryBytes == 0) {
      problem = "waiting for memory, all of which other runs have: raise CUTWATCH_NODE_HEAP";
      return turns.waits(() -> !rested || rest.isPressing() || questions.hasAny(), nowNanos);
    }
    turns.admitted(nowNanos);
    var outbox = new Outbox(context.ledger(), job.run(), this::isFirst, stopwatch::found, wake);
    outbox.fitInto(memoryBytes);
    TaskRunner runner = context.scheduler().newRunner(this::urgency, pace.stages);
    var source = pace.countReads(HistoryUnreadable.thrownBy(context.histories(), job.run()));
    var supplies =
        new Resumption.Supplies(source, memoryBytes, pace.watch(runner), outbox, this::fits);
    inquest.opened(wake);
    Checker checker = resumption.open(supplies, nowNanos);
    if (checker == null) {
      inquest.closed(wake);
      return UNTIL_WOKEN;
    }
    session = new CheckSession(job, context, resumption, checker, outbox, stopwatch, admission);
    inbox.open(memoryBytes / INBOX_DIVISOR);
    feed.opened(context.scheduler().nanoTime());
    context
        .histories()
        .list(job.run(), (run, id, length, alive) -> inbox.historyGrew(id, length, alive));
    problem = transferBroke ? null : problem;
    transferBroke = false;
    openedNanos = nowNanos;
    state = State.CHECKING;
    return 0;
  }

  private long giveUp(String cause, long nowNanos) {
    problem = cause;
    unchecked.addAll(cause, nowNanos);
    return UNTIL_WOKEN;
  }

  private long check(CheckSession open, long nowNanos) throws IOException {
    if (stopping) {
      return beginToLeave(open, nowNanos);
    }
    open.checker().lead(lead, inputIsDue);
    feed.deliver(open, nowNanos);
    if (open.isDueToStartAfresh(isFirst(), nowNanos)) {
      close(State.OPENING, nowNanos);
      inquest.closed(wake);
      return 0;
    }
    fitMemory(open);
    displaced |=
        turns.isOver(open.isLevel(), nowNanos)
            && context.saved().saves()
            && !resumption.isBorrowing();
    if (displaced) {
      return beginToLeave(open, nowNanos);
    }
    boolean more = open.step(questions, nowNanos);
    pace.stepped(open.checker(), resumption::isSaved, nowNanos);
    if (weight.count(open.checker().recordsRead(), nowNanos)) {
      askForMemory();
    }
    boolean reporting =
        progress.work(open.checker()::progressOfEach, context.scheduler().nanoTime() - nowNanos);
    // A survey, a snapshot or a question may leave more to do for seconds, and is no backlog.
    levelNanos = open.isLevel() ? nowNanos : levelNanos;
    if (hadToWait && nowNanos - openedNanos >= BEHIND_NANOS) {
      hadToWait = false;
      problem = problemOfWatches();
    }
    memory.setIdle(isIdle(open, nowNanos));
    if (more) {
      return 0;
    }
    if (open.isLevel()) {
      countTheLiving(open);
      problem = problemOfWatches();
      failures.checkerIsLevel(nowNanos);
      unchecked.jobGoesOn();
      rest.checkerIsLevel(admission.hasWaitingWatch());
      if (open.checker().isLevel() && mayRest(open, nowNanos)) {
        rest.begin(admission.hasWaitingWatch(), nowNanos);
        return beginToLeave(open, nowNanos);
      }
    }
    return reporting ? 0 : feed.waitNanos(context.scheduler().nanoTime());
  }

  private @Nullable String problemOfWatches() {
    return Optional.ofNullable(admission.problem()).orElse(unchecked.problem());
  }

  private Optional<Run> run() {
    return context.ledger().view().findRun(job.run());
  }

  private boolean fits(Collection<Long> armingIds) {
    Run run = run().orElse(null);
    if (run != null) {
      admission.review(run, processes);
    }
    return run == null || admission.admitsAll(run, armingIds);
  }

  private int storedHistories() {
    var count = new AtomicInteger();
    context.histories().list(job.run(), (run, id, length, alive) -> count.incrementAndGet());
    return count.get();
  }

  private long askForMemory() {
    processes = Math.max(processes, rosterSize);
    memory.ask(processes, weight.of(mostAlive == 0 ? processes : mostAlive));
    return memory.bytes();
  }

  /** Only when level: in a backlog, those whose ends are yet to be read would count too. */
  private void countTheLiving(CheckSession open) {
    if (open.checker().liveHistories() > mostAlive) {
      mostAlive = open.checker().liveHistories();
      askForMemory();
    }
  }

  private void fitMemory(CheckSession open) {
    long granted = memory.bytes();
    int before = processes;
    boolean readmit = memory.shouldReserveAgain();
    boolean declaredMore = open.checker().declaredBytes() > declaredBytes + DECLARED_STEP_BYTES;
    if (declaredMore) {
      declaredBytes = open.checker().declaredBytes();
      memory.declare(declaredBytes);
    }
    if (open.checker().histories() > processes || declaredMore || granted == 0) {
      processes = open.checker().histories();
      granted = askForMemory();
      displaced = memory.isOverdrawn();
      readmit |= rosterSize == 0 && Integer.highestOneBit(processes) > before;
    }
    if (readmit) {
      open.readmit();
    }
    if (granted != memoryBytes && granted > 0) {
      memoryBytes = granted;
      open.checker().resize(memoryBytes);
      open.outbox().fitInto(memoryBytes);
      inbox.limit(memoryBytes / INBOX_DIVISOR);
    }
  }

  /** Of two that both have a flood to commit, one must give way. */
  private boolean isFirst() {
    return lead == Lead.ALL || lead == Lead.EVEN;
  }

  private Urgency urgency() {
    Checker checker = session == null ? null : session.checker();
    if (checker == null
        || checker.hasUnreadHistory()
        || context.scheduler().nanoTime() - levelNanos >= HURRY_NANOS) {
      return Urgency.BEHIND;
    }
    return checker.isTrailing() ? Urgency.TRAILING : Urgency.LEADING;
  }

  private boolean mayRest(CheckSession open, long nowNanos) {
    boolean quiet = feed.quietNanos(nowNanos) > REST_NANOS && admission.problem() == null;
    return (quiet && isFreeToRest(open)) || (isIdle(open, nowNanos) && memory.isCoveted());
  }

  private boolean isIdle(CheckSession open, long nowNanos) {
    return feed.idleNanos(nowNanos) > BEHIND_NANOS && open.isLevel() && isFreeToRest(open);
  }

  private boolean isFreeToRest(CheckSession open) {
    return context.saved().saves() && open.isIdle() && !questions.hasAny();
  }

  private long beginToLeave(CheckSession open, long nowNanos) {
    dueNanos = nowNanos + LAST_COMMIT_NANOS;
    state = State.LEAVING;
    progress.endWith(open.checker().progress());
    return 0;
  }

  private long leave(CheckSession open, long nowNanos) throws IOException {
    open.outbox().pump(nowNanos);
    if (resumption.leave(nowNanos) || (nowNanos - dueNanos >= 0 && !open.outbox().isEmpty())) {
      close(displaced ? State.OPENING : State.RESTING, nowNanos);
      inquest.closed(wake);
      return 0;
    }
    return RETRY_NANOS / 10;
  }

  private void close(State next, long nextNanos) throws IOException {
    Outbox outbox = session == null ? null : session.outbox();
    session = null;
    state = next;
    memory.setIdle(false);
    rested = next == State.RESTING;
    dueNanos = nextNanos;
    try {
      if (outbox != null) {
        outbox.close();
      }
      inbox.close();
      feed.reset();
      questions.rewind();
      progress.endWith(progress.last());
      if (next == State.RESTING || displaced) {
        turns.giveBack();
      }
      displaced = false;
    } finally {
      resumption.close();
    }
  }

  /** The heap is exhausted. {@code greedy} says that this job is already known to be at fault. */
  private void beWeighed(boolean greedy) {
    boolean heavy = session != null && inquest.weigh(memory.chargedBytes(), drop);
    Run run = heavy || greedy ? run().orElse(null) : null;
    if (run != null) {
      try {
        exhaustions.add(run, context.memory().heapBytes);
        LOG.log(Level.ERROR, "The work on {0} has exhausted the heap", job.describe());
      } catch (IOException e) {
        LOG.log(Level.ERROR, "Cannot note that " + job.describe() + " exhausted the heap", e);
      }
    }
    inquest.closed(wake);
  }

  /** Closing lets go of the checker even if it runs out of heap, so a second try has room. */
  private void dropInAFullHeap() {
    try {
      dropChecker();
    } catch (OutOfMemoryError full) {
      dropChecker();
    }
  }

  private void dropChecker() {
    try {
      close(State.OPENING, dueNanos);
    } catch (IOException | RuntimeException e) {
      LOG.log(Level.WARNING, "Cannot close the checker of " + job.describe(), e);
    }
  }

  private List<RunWatch> watchesAtWork() {
    Set<String> names = session == null ? Set.of() : Set.copyOf(session.checker().failedWatches());
    return inbox.watches().stream().filter(watch -> names.contains(watch.name())).toList();
  }

  /** What keeps failing gets a gap, but no failure ever becomes a final verdict. */
  @Override
  public void failed(Throwable cause, long nowNanos) {
    if (cause instanceof OutOfMemoryError) {
      beWeighed(cause instanceof HeapInquest.GreedyTaskError);
    }
    transferBroke = cause instanceof StateTransfer.BrokenException;
    boolean unreadable =
        cause instanceof HistoryUnreadable
            || transferBroke
            || cause instanceof ClocksChangedException
            || cause instanceof UnknownBaseException
            || cause instanceof TrimmedUnreadException;
    List<RunWatch> hopeless =
        unreadable ? List.of() : failures.count(cause, watchesAtWork(), nowNanos);
    hopeless.forEach(watch -> unchecked.add(watch, FAILED + cause));
    dueNanos = nowNanos + (RETRY_NANOS << Math.min(failures.ofJob(), MAX_RETRY_DOUBLINGS));
    dropChecker();
    inquest.closed(wake);
    hadToWait = unreadable;
    if (unreadable) {
      problem =
          (cause instanceof HistoryUnreadable ? "waiting for the store: " : "")
              + cause.getMessage();
      LOG.log(Level.DEBUG, () -> "The work on " + job.describe() + " must wait", cause);
    } else {
      problem = FAILED + cause;
      if (failures.isHopeless()) {
        unchecked.addAll(FAILED + cause, nowNanos);
      }
      LOG.log(Level.ERROR, "The work on " + job.describe() + " failed, and starts again", cause);
    }
    resumption.failed(cause);
  }
}
