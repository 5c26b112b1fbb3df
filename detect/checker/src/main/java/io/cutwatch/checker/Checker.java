package io.cutwatch.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.TrimmedUnreadException;
import io.cutwatch.checker.base.UnknownBaseException;
import io.cutwatch.checker.causality.ScannedPasts;
import io.cutwatch.checker.explain.CutInquiry;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.checker.explain.MissInquiry;
import io.cutwatch.checker.index.Recall;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.checker.match.results.RunGaps;
import io.cutwatch.checker.match.results.Suggestions;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.ScratchFile;
import io.cutwatch.checker.scratch.Snapshot;
import io.cutwatch.checker.scratch.SpareMemory;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Holdup;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.ConditionParser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks some watches against one run's histories.
 *
 * <p>It has no thread, clock or file of its own, and is not thread-safe. A step first takes a pass
 * of new history into the index. It then gives each shard a turn, while any further pass is
 * encoded. Either phase is a list of tasks that may run at once. Which matches it finds depends
 * only on the histories, never on the order in which their bytes arrive or its tasks run. If a call
 * throws, the checker must be discarded.
 */
public final class Checker {
  private final TaskRunner runner;
  private final ScratchFile file;
  private final RunIndex run;
  private final List<ShardTask> shards = new ArrayList<>();
  private final Recall recall = new Recall();
  private final Trail trail;
  private final Findings findings;
  private final Watches watches;
  private long memoryBytes;
  private boolean busy;
  private RunGaps gaps = new RunGaps(List.of(), false);
  private long gapsVersion = -1;

  /**
   * What a checker may use.
   *
   * @param memoryBytes for all that grows with the run's length or rate
   */
  public record Resources(
      HistorySource source,
      PageFile file,
      long memoryBytes,
      TaskRunner runner,
      Thresholds thresholds) {
    public Resources(HistorySource source, PageFile file, long memoryBytes, TaskRunner runner) {
      this(source, file, memoryBytes, runner, Thresholds.USUAL);
    }

    /** With no thread but the caller's. */
    public Resources(HistorySource source, PageFile file, long memoryBytes) {
      this(source, file, memoryBytes, TaskRunner.INLINE);
    }
  }

  private Checker(KeptBases bases, Resources resources, @Nullable Loader saved, Findings findings) {
    this.findings = new SerialFindings(findings);

    runner = resources.runner();
    file = new ScratchFile(resources.file());
    int shardCount =
        saved == null
            ? 2 * Math.min(Watches.MAX_SHARDS, runner.parallelism())
            : saved.nextInt() - 1;
    memoryBytes = resources.memoryBytes();
    long sixteenth = memoryBytes / 16;
    var spare = new SpareMemory(5 * sixteenth);
    Pager ofIndex = file.newPager(sixteenth, new SpareMemory(0));
    List<Pager> ofShards = new ArrayList<>();
    while (ofShards.size() < shardCount) {
      ofShards.add(file.newPager(2 * sixteenth / shardCount, spare));
    }
    if (saved != null) {
      file.load(saved);
    }
    Scratch scratch = saved == null ? ofIndex.newScratch() : ofIndex.scratch(0);
    run =
        new RunIndex(
            bases.oldest(), resources.source(), scratch, 8 * sixteenth, resources.thresholds());
    var pasts = new ScannedPasts();
    ofShards.forEach(pager -> shards.add(new ShardTask(run, pager, pasts, recall)));
    trail = new Trail(run, shards);
    watches = new Watches(run, shards, bases.recalling(bases.oldest()), this.findings);
    watches.resize(4 * sixteenth);
  }

  /** Makes a checker that reads no history before the base, which may be {@link Base#START}. */
  public static Checker at(Base base, Resources resources, Findings findings) {
    return at(KeptBases.of(base), resources, findings);
  }

  /** Makes a checker that reads all history after the oldest base. */
  public static Checker at(KeptBases bases, Resources resources, Findings findings) {
    Checker checker = new Checker(bases, resources, null, findings);
    checker.run.takePreludes();
    return checker;
  }

  /** As {@link #restore(byte[], KeptBases, Resources, Findings)}, for a run with one base. */
  public static Checker restore(byte[] state, Base base, Resources resources, Findings findings) {
    return restore(state, KeptBases.of(base), resources, findings);
  }

  /**
   * Goes on from the snapshot of a checker that had these bases, or earlier ones. Tell it again how
   * long the histories are, and the run's facts.
   *
   * @throws UnknownBaseException if it had later ones
   * @throws RuntimeException if the snapshot is unusable; start afresh then
   */
  public static Checker restore(
      byte[] state, KeptBases bases, Resources resources, Findings findings) {
    Loader in = new Loader(state);
    Checker checker = new Checker(bases, resources, in, findings);
    checker.load(in);
    checker.run.takePreludes();
    return checker;
  }

  private void load(Loader in) {
    KeptBases bases = bases();
    long oldest = in.nextLong();
    if (oldest > bases.oldest().number() || in.nextLong() > bases.newest().number()) {
      throw new UnknownBaseException();
    }
    if (in.nextLong() != bases.oldest().generation()) {
      throw new TrimmedUnreadException();
    }
    boolean trimmed = oldest < bases.oldest().number();
    run.load(in);
    if (trimmed) {
      run.trimming().moveTo(bases.oldest());
    }
    watches.load(in);
    if (trimmed) {
      watches.restart(watches.stragglers(bases.oldest()));
    }
  }

  public KeptBases bases() {
    return watches.bases();
  }

  /**
   * Goes by later bases from now on, and frees what lies before them over the next steps. The
   * answers are those of a checker that starts there. Where the newest base's cut has less than the
   * last one's, the watches that it concerns start again. Any survey that is under way is of no use
   * afterwards.
   *
   * @throws TrimmedUnreadException if it has yet to read some history before the oldest base
   */
  public void rebase(KeptBases stored) {
    KeptBases later = withItsProcesses(stored);
    List<Assignment> stragglers = List.of();
    if (later.oldest().number() > bases().oldest().number()) {
      run.trimming().requireRead(later.oldest());
      stragglers = watches.stragglers(later.oldest());
      run.trimming().moveTo(later.oldest());
    }
    watches.rebase(later);
    watches.restart(stragglers);
    run.invalidate();
  }

  /** A timeline lasts as long as its checker. The base that first lacked one has recalled it. */
  private KeptBases withItsProcesses(KeptBases stored) {
    long generation = stored.oldest().generation();
    Base known = generation == bases().oldest().generation() ? bases().oldest() : bases().newest();
    if (generation != known.generation()) {
      throw new TrimmedUnreadException();
    }
    return stored.recalling(known);
  }

  /**
   * Whether it still has processes that the run has forgotten. It gives the same answers, but only
   * a checker that starts at the bases is rid of them, and its snapshots cannot be restored.
   */
  public boolean isOutdated() {
    return run.base().recallsAny();
  }

  /** Changes {@link Resources#memoryBytes}. What no longer fits is let go at once. */
  public void resize(long bytes) {
    double kept = Math.min(1, (double) bytes / memoryBytes);
    memoryBytes = bytes;
    long sixteenth = bytes / 16;
    var spare = new SpareMemory(5 * sixteenth);
    run.resize(8 * sixteenth);
    watches.resize(4 * sixteenth);
    file.pagers().get(0).resize(sixteenth, new SpareMemory(0), kept);
    shards.forEach(shard -> shard.pager.resize(2 * sixteenth / shards.size(), spare, kept));
  }

  /** The heap that it holds for logged and pending changes, and for searches. */
  public long leasedBytes() {
    return run.leasedBytes();
  }

  /** The heap that it holds, beside {@link Resources#memoryBytes}, for flag names and peers. */
  public long declaredBytes() {
    return run.declaredBytes();
  }

  /** How many histories it has heard of. */
  public int histories() {
    return run.all().size();
  }

  /** How many of those it has not seen end. */
  public int liveHistories() {
    return run.liveCount();
  }

  /** These bytes are confirmed. It reads from the source only those before them that it lacks. */
  public void offer(Pieces pieces) {
    run.offer(pieces);
  }

  /**
   * So many bytes of a history are confirmed.
   *
   * @param aliveMicros a wall time at which the process was alive with no longer a history, or 0
   */
  public void historyGrew(long history, long confirmedLength, long aliveMicros) {
    run.grew(history, confirmedLength, aliveMicros);
  }

  /**
   * If the clocks have changed, the watches that go by them are checked again from their base. So
   * are those that find outages, when a lost process turns out to have died. Returns their names.
   */
  public List<String> factsChanged(RunFacts facts) {
    Clocks before = run.clocks();
    RunFacts known = run.facts();
    run.setFacts(facts);
    boolean clocksDiffer = !before.equals(facts.clocks());
    // A checker that was restored is told all the facts again.
    boolean hasNewDeath = !known.equals(RunFacts.NONE) && datedLosses(facts) > datedLosses(known);
    return clocksDiffer || hasNewDeath
        ? watches.restartThose(
            watch ->
                (clocksDiffer && watch.dependsOnClocks())
                    || (hasNewDeath && watch.countsDowntime()))
        : List.of();
  }

  private static long datedLosses(RunFacts facts) {
    return facts.losses().stream().filter(loss -> loss.deadByMicros() != null).count();
  }

  /**
   * A checker that is never told this takes the run to have no hosts but those of its histories.
   */
  public void rollIsNow(RollCall roll) {
    run.attendance().take(roll);
  }

  /** Whether a watch waits for the hosts to say which processes they have started. */
  public boolean wantsRollCall() {
    return run.attendance().wantsRollCall();
  }

  /** The latest time that a live history has shown. */
  public long latestWallMicros() {
    return run.opened().stream()
        .filter(process -> !process.isScripted())
        .mapToLong(process -> Math.max(process.latestWall(), process.lastSeenDownWall()))
        .reduce(-Clocks.FOREVER, Math::max);
  }

  /**
   * How much of each lost history is stored, and so must be read before its loss counts. Unless the
   * checker is told of bytes as they are confirmed, call this along with any loss.
   */
  public void storesHold(Map<Long, Long> lengths) {
    run.setStored(lengths);
  }

  public void addWatch(WatchSpec spec) {
    addWatch(spec, 0, 1);
  }

  /** Checks one of so many shares of a watch's instances. Adding the same again does nothing. */
  public void addWatch(WatchSpec spec, int share, int shares) {
    addWatch(new Assignment(spec, share, shares));
  }

  /**
   * If it has a share of the arming that contains this one, it narrows that and goes on. Otherwise
   * the watch starts at its base.
   */
  public void addWatch(Assignment assignment) {
    watches.add(assignment);
  }

  /** Frees the watch's memory at once, and its disk as soon as no snapshot needs that. */
  public void removeWatch(String name) {
    watches.remove(name);
  }

  /** The names of its watches, a restored checker's included. */
  public List<String> watchNames() {
    return watches.keys();
  }

  /**
   * At first it leads all shards, and so it does in a finished run.
   *
   * @param inputIsDue says, on any thread, that the other shards are to give way
   */
  public void lead(Lead lead, BooleanSupplier inputIsDue) {
    trail.lead(lead, inputIsDue);
  }

  /** Whether nobody waits for the work of the present step. */
  public boolean isTrailing() {
    return trail.hasTime();
  }

  /**
   * Does a few milliseconds of work for each watch, and returns whether there is more to do at
   * once. While the run is live, call it every few milliseconds even so: some work is put off.
   */
  public boolean step(long nowNanos) {
    boolean reads = !ShardTask.holdReading(shards, runner.parallelism());
    if (reads) {
      run.passes().read(runner);
    } else {
      run.passes().takeIn(runner);
    }
    run.revisit().read(runner);
    run.review(nowNanos);
    run.recovery().review(nowNanos, effort(), shards.stream().anyMatch(ShardTask::isRecovering));
    if (run.attendance().takeRefutation()) {
      watches.restartThose(WatchChecker::countsDowntime);
    }
    watches.beforeTurns(nowNanos);
    trail.beforeTurns(nowNanos);
    if (reads) {
      run.passes().encodeAhead(runner, this::runShards);
    } else {
      runShards(List.of());
    }
    file.pagers().forEach(Pager::releaseSome);
    busy = shards.stream().anyMatch(ShardTask::isBusy);
    if (run.facts().finished() && !run.hasBacklog()) {
      concludeWhatIsSettled();
    }
    return trail.afterTurns(nowNanos);
  }

  private void runShards(List<Runnable> encoding) {
    run.revisit().readAhead(runner, rereading -> runShards(encoding, rereading));
  }

  private void runShards(List<Runnable> encoding, List<Runnable> rereading) {
    recall.reset(!encoding.isEmpty());
    trail.interruptBy(recall);
    List<Runnable> beside = new ArrayList<>(encoding);
    beside.addAll(rereading);
    if (!encoding.isEmpty()) {
      beside.add(recall);
    }
    runner.runShards(shards, beside);
    recall.reset(false);
  }

  /** After a step has thrown: the names of the watches in whose work it did, if any. */
  public List<String> failedWatches() {
    return watches.namesOfFailed();
  }

  /** Whether the checker has been through all the history that it has been told of. */
  public boolean isLevel() {
    return !busy && !run.hasBacklog();
  }

  /** Whether it has been told of more history than it has read, or is reading in this step. */
  public boolean hasUnreadHistory() {
    return run.hasBacklog();
  }

  /** As {@link #isLevel}, but for shards that trail on purpose. */
  public boolean keepsUp() {
    return !trail.hasLeadingWork();
  }

  /** The history that it has been told of, and that its slowest watch has yet to go through. */
  public long lagBytes() {
    Stream<WatchChecker> all = watches.all().flatMap(watch -> watch.shares.stream());
    return run.lagBytes() + all.mapToLong(WatchChecker::lagBytes).max().orElse(0);
  }

  /** Whether some history that others have heard of is overdue. */
  public boolean hasLateHistory() {
    return run.watermark().hasLate();
  }

  /** Why it is behind, given that it has been for so long. */
  public Holdup holdup(long millis) {
    List<WatchChecker> all = watches.all().flatMap(watch -> watch.shares.stream()).toList();
    if (run.recovery().isUnderWay() || all.stream().anyMatch(WatchChecker::hasScout)) {
      Stream<String> late = run.watermark().late().mapToObj(each -> run.numbered(each).describe());
      return new Holdup(Holdup.Cause.HOST, late.limit(Holdup.MAX_NAMES).toList(), millis);
    }
    long unread = run.lagBytes();
    List<String> slowest =
        all.stream()
            .map(share -> Map.entry(share.assignment().spec().name(), share.lagBytes()))
            .filter(lag -> lag.getValue() > unread)
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .distinct()
            .limit(Holdup.MAX_NAMES)
            .toList();
    return new Holdup(slowest.isEmpty() ? Holdup.Cause.CPU : Holdup.Cause.WATCH, slowest, millis);
  }

  /** Whether the watch has handed over all that it can find, in a finished run its verdict too. */
  public boolean isSettled(String watch) {
    SharedWatch asked = watches.get(watch);
    return !run.hasBacklog()
        && (run.facts().finished() ? asked.hasConcludedOn(run.version()) : asked.isSettled());
  }

  /** It changes whenever a watch might find more. */
  public long version() {
    return run.version();
  }

  private void concludeWhatIsSettled() {
    List<SharedWatch> due = watches.all().filter(w -> w.isDue(run.version())).toList();
    if (!due.isEmpty() && run.all().stream().noneMatch(Timeline::isAwaited)) {
      due.forEach(watch -> watch.conclude(run.version(), gaps(), findings));
    }
  }

  /** How many receives and events it has read since it was made or restored. */
  public long recordsRead() {
    return run.recordsRead();
  }

  /** How many bytes it has decoded a second time, because they were no longer in memory. */
  public long bytesReadAgain() {
    return run.bytesReadAgain();
  }

  /** All the work that its watches have done, in units of about one record scanned. */
  public long effort() {
    return shards.stream().mapToLong(task -> task.effort.total()).sum();
  }

  /** How many turns its watches have had. */
  public long turnsTaken() {
    return shards.stream().mapToLong(ShardTask::turnsTaken).sum();
  }

  /** How many matchers it has that serve several watches, or are to. */
  public int pools() {
    return watches.pools();
  }

  public WatchProgress progress(String watch) {
    return watches.get(watch).progress(run.lagBytes(), gaps(), new Suggestions(run));
  }

  public List<WatchProgress> progress() {
    return progressOfEach().stream().map(Supplier::get).flatMap(Optional::stream).toList();
  }

  /**
   * For each watch, a way to tell where its current arming stands, with the gaps of its ended ones.
   * Steps may come in between, and the gaps of the whole run are those of this moment. A watch that
   * has been removed since gives nothing.
   */
  public List<Supplier<Optional<WatchProgress>>> progressOfEach() {
    long lagBytes = run.lagBytes();
    RunGaps runGaps = gaps();
    var suggestions = new Suggestions(run);
    Map<String, List<String>> ended =
        watches
            .all()
            .filter(SharedWatch::hasEnded)
            .collect(groupingBy(SharedWatch::name, mapping(w -> w.assignment.key(), toList())));
    return watches
        .all()
        .filter(watch -> !watch.hasEnded())
        .map(SharedWatch::name)
        .<Supplier<Optional<WatchProgress>>>map(
            name ->
                () ->
                    watches
                        .find(name)
                        .map(watch -> watch.progress(lagBytes, runGaps, suggestions))
                        .map(
                            own ->
                                own.withGaps(gapsOf(ended.getOrDefault(name, List.of()), runGaps))))
        .toList();
  }

  private Stream<List<Gap>> gapsOf(List<String> armings, RunGaps runGaps) {
    return armings.stream()
        .flatMap(key -> watches.find(key).stream())
        .flatMap(arming -> arming.shares.stream())
        .map(share -> share.gaps(runGaps));
  }

  /**
   * Starts to explain a detection, whichever checker found it.
   *
   * @param condition that of its watch, or null if that is no longer known
   * @param detailed processes of the cut to show in detail before any others
   */
  public Inquiry explain(Detection detection, @Nullable String condition, List<String> detailed) {
    return new CutInquiry(
        run,
        shards.get(0).effort,
        detection,
        condition == null ? null : ConditionParser.parse(condition),
        detailed);
  }

  /** Starts to explain why a watch has not held. In a finished run, it waits for the conclusion. */
  public Inquiry explain(String watch) {
    SharedWatch asked = watches.get(watch);
    return new MissInquiry(
        run,
        shards.get(0).effort,
        () -> watches.withNearMiss(asked).nearestMiss(),
        () -> (!run.facts().finished() || asked.hasConcluded()) && hasNearMiss(asked));
  }

  private boolean hasNearMiss(SharedWatch watch) {
    SharedWatch source = watches.withNearMiss(watch);
    return source == watch || (run.facts().finished() ? source.isSettled() : source.isLevel());
  }

  /**
   * Starts to find out what history the present watches still need. Step it just after the checker.
   *
   * @param goneAfterMicros nothing is kept for a process that the checker has known to be dead for
   *     so long
   */
  public NeedsSurvey survey(long goneAfterMicros) {
    return survey(Long.MAX_VALUE, goneAfterMicros, Integer.MAX_VALUE);
  }

  /**
   * For a base that is made without the armings after this one.
   *
   * @param leastForgettable fewer processes are not worth forgetting
   */
  public NeedsSurvey survey(long lastArmingId, long goneAfterMicros, int leastForgettable) {
    return new NeedsSurvey(
        run,
        bases().newest(),
        watches.partsOfEach(lastArmingId),
        goneAfterMicros,
        leastForgettable);
  }

  private RunGaps gaps() {
    if (gapsVersion != run.version()) {
      gapsVersion = run.version();
      gaps = new RunGaps(Gaps.of(run), run.facts().finished());
    }
    return gaps;
  }

  /**
   * Starts a snapshot of this moment, to be written between later steps. Store it only once every
   * finding handed over so far has been committed, and then call {@link #releaseOlderSnapshots}.
   */
  public Snapshot snapshot() {
    watches.beforeSnapshot();
    return file.snapshot(this::save);
  }

  private void save(Saver out) {
    out.put(bases().oldest().number()).put(bases().newest().number());
    run.save(out.put(run.base().forgotten().generation()));
    watches.save(out);
  }

  /**
   * The latest snapshot is stored, and nobody reads an earlier one, so their pages may be reused.
   */
  public void releaseOlderSnapshots() {
    file.releaseOlderSnapshots();
  }

  SharedWatch watch(String key) {
    return watches.get(key);
  }
}
