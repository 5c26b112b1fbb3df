package io.cutwatch.checker;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.explain.CutInquiry;
import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.checker.explain.MissInquiry;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.Assignment;
import io.cutwatch.checker.match.Gaps;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Snapshot;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.ConditionParser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks some watches against one run's histories.
 *
 * <p>It has no thread, clock or file of its own, and is not thread-safe. Which matches it finds
 * depends only on the histories, never on the order in which their bytes arrive. If a call throws,
 * the checker must be discarded.
 */
public final class Checker {
  private final Scratch scratch;
  private final RunIndex run;
  private final Handoffs handoffs;
  private final Findings findings;
  private final Map<String, WatchChecker> watches = new LinkedHashMap<>();
  private final Map<String, Long> concludedVersions = new LinkedHashMap<>();
  private boolean busy;
  private List<Gap> gaps = List.of();
  private long gapsVersion = -1;

  public Checker(HistorySource source, PageFile file, long memoryBytes, Findings findings) {
    this(Base.START, source, file, memoryBytes, findings);
  }

  private Checker(
      Base base, HistorySource source, PageFile file, long memoryBytes, Findings findings) {
    this.findings = findings;
    scratch = new Scratch(file, memoryBytes - memoryBytes / 3);
    run = new RunIndex(base, source, scratch, memoryBytes / 3);
    handoffs = new Handoffs(run);
  }

  /** Makes a checker that reads no history before the base. */
  public static Checker at(
      Base base, HistorySource source, PageFile file, long memoryBytes, Findings findings) {
    Checker checker = new Checker(base, source, file, memoryBytes, findings);
    checker.run.takePreludes();
    return checker;
  }

  /**
   * Goes on from a checkpoint. Tell it again how long the histories are, and the run's facts.
   *
   * @throws RuntimeException if the checkpoint is unusable; start afresh then
   */
  public static Checker restore(
      byte[] checkpoint, HistorySource source, PageFile file, long memoryBytes, Findings findings) {
    return restore(checkpoint, Base.START, source, file, memoryBytes, findings);
  }

  /** The same, for a checker that started at this base. */
  public static Checker restore(
      byte[] checkpoint,
      Base base,
      HistorySource source,
      PageFile file,
      long memoryBytes,
      Findings findings) {
    Checker checker = new Checker(base, source, file, memoryBytes, findings);
    checker.load(checkpoint);
    checker.run.takePreludes();
    return checker;
  }

  private void load(byte[] checkpoint) {
    Loader in = new Loader(checkpoint);
    scratch.load(in);
    run.load(in);
    for (int left = in.nextInt(); left > 0; left--) {
      assign(Assignment.load(in)).load(in);
    }
  }

  /**
   * So many bytes of a history are confirmed.
   *
   * @param aliveMicros a wall time at which the process was alive with no longer a history, or 0
   */
  public void historyGrew(long history, long confirmedLength, long aliveMicros) {
    run.grew(history, confirmedLength, aliveMicros);
  }

  public void factsChanged(RunFacts facts) {
    run.setFacts(facts);
  }

  /** Unless the checker is told of bytes as they are confirmed, call this along with any loss. */
  public void storesHold(StoredLengths lengths) {
    run.setStored(lengths);
  }

  /** Whether a loss does not count yet, because the stores may hold more of that history. */
  public boolean lacksLostHistory() {
    return run.lacksLostHistory();
  }

  public void addWatch(WatchSpec spec) {
    addWatch(spec, 0, 1);
  }

  /** Checks one of so many shares of a watch's instances. Adding the same again does nothing. */
  public void addWatch(WatchSpec spec, int share, int shares) {
    addWatch(new Assignment(spec, share, shares));
  }

  public void addWatch(Assignment assignment) {
    WatchChecker present = watches.get(assignment.key());
    if (present == null || !present.assignment().equals(assignment)) {
      assign(assignment);
    }
  }

  private WatchChecker assign(Assignment assignment) {
    WatchChecker watch = new WatchChecker(run, handoffs, assignment, findings);
    removeWatch(assignment.key());
    watches.put(assignment.key(), watch);
    return watch;
  }

  public void removeWatch(String name) {
    watches.remove(name);
    concludedVersions.remove(name);
  }

  /** The names of its watches, a restored checker's included. */
  public List<String> watchNames() {
    return List.copyOf(watches.keySet());
  }

  /**
   * Does a few milliseconds of work for each watch, and returns whether there is more to do at
   * once. While the run is live, call it every few milliseconds even so: some work is put off.
   */
  public boolean step(long nowNanos) {
    boolean more = run.read(busy, nowNanos);
    busy = false;
    for (WatchChecker watch : watches.values()) {
      busy |= watch.step(nowNanos, run.ripeness());
    }
    if (run.facts().finished() && !run.hasBacklog()) {
      watches.forEach(this::concludeIfSettled);
    }
    return busy || more;
  }

  /** Whether it has been through all the history that it has been told of. */
  public boolean isLevel() {
    return !busy && !run.hasBacklog();
  }

  private void concludeIfSettled(String name, WatchChecker watch) {
    if (concludedVersions.getOrDefault(name, -1L) != run.version()
        && watch.isSettled()
        && run.all().stream().noneMatch(Timeline::isAwaited)
        && !run.lacksLostHistory()) {
      concludedVersions.put(name, run.version());
      watch.conclude(gaps());
    }
  }

  public WatchProgress progress(String watch) {
    return Objects.requireNonNull(watches.get(watch), watch).progress(run.lagBytes(), gaps());
  }

  /** Where the current arming of each watch stands. */
  public List<WatchProgress> progress() {
    return watches.values().stream()
        .filter(watch -> watch.assignment().arming().untilMicros() == null)
        .map(watch -> watch.progress(run.lagBytes(), gaps()))
        .toList();
  }

  /**
   * Starts to explain a detection, whichever checker found it.
   *
   * @param condition that of its watch, or null if the watch has been removed
   * @param detailed processes of the cut to show in detail before any others
   */
  public Inquiry explain(Detection detection, @Nullable String condition, List<String> detailed) {
    return new CutInquiry(
        run, detection, condition == null ? null : ConditionParser.parse(condition), detailed);
  }

  /** Starts to explain why a watch has not held. In a finished run, it waits for the conclusion. */
  public Inquiry explain(String watch) {
    WatchChecker asked = Objects.requireNonNull(watches.get(watch), watch);
    return new MissInquiry(
        run, asked, () -> !run.facts().finished() || concludedVersions.containsKey(watch));
  }

  /**
   * Starts to find out what history the present watches still need. Step it just after the checker.
   *
   * @param goneBeforeMicros nothing is kept for a process that ended before this wall time
   */
  public NeedsSurvey survey(long goneBeforeMicros) {
    return new NeedsSurvey(run, watches.values(), goneBeforeMicros);
  }

  private List<Gap> gaps() {
    if (gapsVersion != run.version()) {
      gapsVersion = run.version();
      gaps = Gaps.of(run);
    }
    return gaps;
  }

  /**
   * Flushes the scratch file, and returns the rest of the state. Store it only once every finding
   * handed over so far has been committed, and then call {@link #checkpointStored}.
   */
  public byte[] checkpoint() {
    return snapshot().finishAndSync();
  }

  /** Starts a {@link #checkpoint} of this moment, to be written between later steps. */
  public Snapshot snapshot() {
    return new Snapshot(scratch, this::save);
  }

  private void save(Saver out) {
    run.save(out);
    out.put(watches.size());
    for (WatchChecker watch : watches.values()) {
      watch.assignment().save(out);
      watch.save(out);
    }
  }

  /** The latest checkpoint has replaced the earlier ones, whose pages may now be reused. */
  public void checkpointStored() {
    scratch.checkpointStored();
  }
}
