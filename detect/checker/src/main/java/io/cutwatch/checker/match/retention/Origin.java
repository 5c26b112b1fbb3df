package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.DetectionAdjuster;
import io.cutwatch.checker.base.GroundTerm;
import io.cutwatch.checker.base.IntervalNumbers;
import io.cutwatch.checker.base.WatchCoverage;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.results.Proof;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a watch's {@link Base} means for that watch. The watch passes over the intervals that end in
 * that base's cut. The index's base may be an older one, which says what history has been trimmed.
 */
public final class Origin {
  /** A process that stays idle for this long after its opening holds trimming back no more. */
  private static final long DECLARING_MICROS = 10_000_000;

  private static final long UNKNOWN = -1;

  private final RunIndex run;
  private final Shard shard;
  private final Arming arming;
  private final Condition condition;
  private final Participants participants;
  private Base base;
  private WatchCoverage coverage;
  private Latecomers latecomers;
  private Strangers strangers;
  private IntervalNumbers numbers;

  /** By timeline, the time of the cut. */
  private long[] floors = {};

  public Origin(Shard shard, Arming arming, Condition condition, Base base) {
    this.shard = shard;
    run = shard.run();
    this.arming = arming;
    this.condition = condition;
    participants = new Participants(run, FlagsOnly.recorded(condition));
    moveTo(base);
  }

  /** Goes by this base from now on. Its cut must have all of the last one's. */
  public void moveTo(Base later) {
    base = later;
    coverage = base.coverage(arming);
    latecomers = new Latecomers(run, base, arming, condition);
    strangers = new Strangers(shard, base, arming, participants, latecomers);
    numbers = new IntervalNumbers(base, condition);
    floors = new long[0];
  }

  public Base base() {
    return base;
  }

  Handoffs handoffs() {
    return shard.handoffs();
  }

  public Condition condition() {
    return condition;
  }

  public Latecomers latecomers() {
    return latecomers;
  }

  public Participants participants() {
    return participants;
  }

  /** An interval that had ended by this time is in no match that has yet to be reported. */
  public long floor(Timeline timeline) {
    int number = timeline.number();
    if (number >= floors.length) {
      int known = floors.length;
      floors = Arrays.copyOf(floors, number + number / 2 + 1);
      Arrays.fill(floors, known, floors.length, UNKNOWN);
    }
    if (floors[number] == UNKNOWN) {
      floors[number] = base.cutoff(timeline.history()).time();
    }
    return floors[number];
  }

  /**
   * The watch's {@code since}. For a watch that was added after a trim, when a keyed flag fell, or
   * a comparison came to hold, may be unknown. That cannot break a limit on the wall clock if every
   * end is later than all that was trimmed, and by as much as FOR asks.
   */
  public @Nullable Long since(@Nullable Long given) {
    Long least = leastEnd();
    if (least == null) {
      return given;
    }
    return given == null ? least : Math.max(given, least);
  }

  private @Nullable Long leastEnd() {
    Long blind = unknownFallsUntil();
    return blind == null ? null : blind + Objects.requireNonNullElse(condition.forMicros(), 0L);
  }

  /** The wall time until which a keyed flag may have been up, in history that has been trimmed. */
  public @Nullable Long unknownFallsUntil() {
    boolean matters =
        condition.wallKeyword() != null
            && (condition.hasGauges()
                || condition.terms().stream()
                    .anyMatch(term -> term.negated() && !term.once() && term.key() != null));
    // A forgotten namesake may have had the flag.
    matters |= condition.findsOutages() && base.generation() > 0;
    return matters ? coverage.blindMicros() : null;
  }

  /** Whether the arming had ended before this wall time, whichever host's clock it is from. */
  public boolean endedBefore(long wallMicros) {
    return arming.endedBefore(wallMicros, run.clocks());
  }

  /** The last time, on any host's clock, at which an interval of the arming may start. */
  public long latestStart() {
    Long until = arming.untilMicros();
    return until == null ? Clocks.FOREVER : run.clocks().latest(until, 0, Distance.APART);
  }

  public boolean mayHaveEndedBefore(long wallMicros) {
    Long until = arming.untilMicros();
    return until != null && run.clocks().earliest(until, 0, Distance.APART) < wallMicros;
  }

  /** Whether the cut has lost records that could carry this end, and that no search may find. */
  public boolean mayHide(long end) {
    return end < base.untraceablyHiddenThrough();
  }

  /** Whether the base kept all that the process may still need. */
  public boolean reckonsWith(Timeline process) {
    return coverage.vouched().getOrDefault(process.history(), UNKNOWN) == WatchCoverage.FOR_GOOD;
  }

  /**
   * For a watch that finds outages: whether, when the base was made, it knew of the life that began
   * at this time, or would have waited for it.
   */
  public boolean foresaw(Timeline process, long birth) {
    long vouched = coverage.vouched().getOrDefault(process.history(), UNKNOWN);
    if (knew(process)) {
      return vouched <= 0 || birth < vouched || birth <= floor(process);
    }
    Set<String> roster = run.roster();
    return (roster == null || roster.contains(process.process()))
        && run.named(process.process()).stream().noneMatch(this::knew);
  }

  private boolean knew(Timeline process) {
    return coverage.vouched().containsKey(process.history())
        || base().cutoff(process.history()).offset() > 0;
  }

  /** Whether the base kept nothing for the process, and it has not come back since. */
  boolean wasGone(Timeline process) {
    return base.recalls(process.history())
        || coverage.vouched().getOrDefault(process.history(), UNKNOWN) == process.known();
  }

  /**
   * For CYCLE: the history's arcs that start before this wall time were decided before the base.
   */
  public long sweptUntil(long history) {
    return base.recalls(history)
        ? Clocks.FOREVER
        : coverage.vouched().getOrDefault(history, -Clocks.FOREVER);
  }

  /**
   * For CYCLE: no arc that starts at this wall time, or later, needs one that the base left out.
   */
  public long sweptUntil() {
    return sweptUntil(TrimBounds.WHOLE_SWEEP);
  }

  public boolean hadSkipped() {
    return coverage.skipped();
  }

  /** Trimmed history in which the watch may have a match that it never reported. */
  public List<Gap> gaps() {
    if (mayLackAGroupsMatch()) {
      return List.of(base.trimmedUnwatched());
    }
    // What never ends is not too old for any arming.
    boolean lacksRises =
        isBlind() && (condition.hasOnce() || condition.terms().stream().anyMatch(Term::isTwice));
    return missed().filter(gap -> lacksRises || gap.concerns(arming.spec())).toList();
  }

  /** What {@link #since} passes over belongs to the gap of the history that was trimmed. */
  private Stream<Gap> missed() {
    Long least = leastEnd();
    return strangers.missed().stream()
        .map(
            gap ->
                least != null && gap.process().equals(Gap.WHOLE_RUN) && gap.toMicros() != null
                    ? Gap.trimmed(gap.process(), gap.reason(), Math.max(least, gap.toMicros()))
                    : gap);
  }

  /** For each term: of the changes that make it hold, how many the index cannot count. */
  public long[] uncounted() {
    return run.base().uncounted(condition);
  }

  /** How many intervals a part with no variables had in the history that has been trimmed. */
  public long startedInTrimmed(List<Literal> part) {
    return new IntervalNumbers(run.base(), condition)
            .startedInCut(part.get(0).process().history(), ground(part), Map.of())
        - beforeBirth(part);
  }

  /** 1 for the interval that the part would have from the start, were it not a forked child's. */
  private static long beforeBirth(List<Literal> part) {
    boolean forked = part.get(0).process().breaks().isForked();
    return forked && part.stream().allMatch(Literal::negated) ? 1 : 0;
  }

  /** Whether the watch was added after a trim, so that its counts may be too low. */
  public boolean isBlind() {
    return coverage.blindMicros() != null;
  }

  /** No base keeps what a group needs, so a watch with one keeps all. But it may come too late. */
  public boolean mayLackAGroupsMatch() {
    return condition.hasGroup() && base.cutoffs().stream().anyMatch(at -> at.time() > 0);
  }

  /** Whether a first rise of this flag may have been trimmed before the watch was added. */
  public boolean mayLackFirstRise(Timeline process, Term term) {
    return isBlind()
        && base.mayLackRecords(
            process.history(),
            FlagsOnly.recorded(condition.withTerms(List.of(term))).terms().get(0));
  }

  private static Set<GroundTerm> ground(List<Literal> part) {
    return part.stream()
        .map(t -> new GroundTerm(t.negated(), t.flagName(), FlagNames.isKeyed(t.flag()), t.key()))
        .collect(Collectors.toSet());
  }

  /** The head's number in its whole history, or {@link Intervals#UNNUMBERED} if that takes long. */
  public long numberOf(Intervals head) {
    if (!base.isEmpty()) {
      return Intervals.UNNUMBERED;
    }
    long number = head.number();
    boolean fromFloor =
        head.once() == null && head.isNumberedFromFloor() && number != Intervals.UNNUMBERED;
    return fromFloor ? number + startedInTrimmed(head.literals()) : number;
  }

  /**
   * Completes a detection with what the base knows.
   *
   * @param fromFloor its intervals are {@link Intervals#isNumberedFromFloor numbered from the
   *     floor}
   * @param sorted gaps that it names already, if they concern it
   */
  public Detection amend(Detection found, Instance instance, boolean fromFloor, List<Gap> sorted) {
    boolean fromStart = instance.literals().stream().anyMatch(Literal::negated);
    if (base.isEmpty() && !(fromFloor && fromStart)) {
      return found;
    }
    var adjuster = new DetectionAdjuster(run.base(), base, condition);
    Map<String, Set<GroundTerm>> parts = new HashMap<>();
    Map<String, Long> unborn = new HashMap<>();
    for (List<Literal> part : instance.parts()) {
      unborn.put(HistoryIds.format(part.get(0).process().history()), beforeBirth(part));
      parts.put(HistoryIds.format(part.get(0).process().history()), ground(part));
    }
    Map<String, Long> join = found.join() == null ? null : new LinkedHashMap<>(found.join());
    if (join != null) {
      adjuster.raise(join, found.cut());
    }
    List<CutEntry> cut = new ArrayList<>();
    for (CutEntry entry : found.cut()) {
      if (!entry.showsLocalPart()) {
        cut.add(
            adjuster.amend(
                entry,
                Set.of(),
                entry.interval(),
                entry.intervalIsBound(),
                found.cut(),
                join != null));
        continue;
      }
      Set<GroundTerm> part = parts.getOrDefault(entry.history(), Set.of());
      long history = HistoryIds.parse(entry.history());
      long before =
          fromFloor
              ? numbers.startedInCut(history, part, found.bindings())
                  - unborn.getOrDefault(entry.history(), 0L)
              : 0;
      boolean forgotten = numbers.mayHaveForgotten(entry.process(), part, found.bindings());
      cut.add(
          adjuster.amend(
              entry, part, before + entry.interval(), forgotten, found.cut(), join != null));
    }
    List<Gap> gaps = new ArrayList<>(found.afterGaps());
    // What was trimmed before the watch was added may hold no match, and still lowers the numbers.
    missed()
        .filter(gap -> !gap.equals(WatchContext.UNREPORTED_NAMESAKES) && !sorted.contains(gap))
        .filter(gap -> gap.concerns(arming.spec()) || gap.process().equals(Gap.WHOLE_RUN))
        .limit(WatchContext.MAX_GAPS_NAMED)
        .forEach(gaps::add);
    return new Detection(
        found.watch(),
        found.instance(),
        found.bindings(),
        cut,
        join,
        Proof.overlapOnWallClock(run, cut),
        found.allAlive(),
        found.exitsCounted(),
        gaps);
  }

  /** A process of the roster that has yet to appear, and that a variable might bind; or empty. */
  public String awaited() {
    List<String> roster = run.facts().roster();
    if (roster == null || !participants.isOpenToAll()) {
      return "";
    }
    return roster.stream()
        .filter(name -> run.named(name).isEmpty() || run.named(name).get(0).known() == 0)
        .filter(participants::admits)
        .filter(name -> run.named(name).stream().allMatch(this::mayBeDeclaring))
        .filter(name -> run.facts().losses().stream().noneMatch(l -> l.process().equals(name)))
        .map(name -> "process " + name + " to appear")
        .findFirst()
        .orElse("");
  }

  /** A history's header can arrive before the flags that were declared just after it. */
  private boolean mayBeDeclaring(Timeline process) {
    return process.known() == 0
        && !participants.includes(process)
        && !process.hasEnded()
        && !process.isSpent()
        && process.lastAliveWall() - process.wallAt(0) < DECLARING_MICROS;
  }

  /** What the next base is to remember; null while that cannot be said. */
  public @Nullable WatchCoverage coverage(
      TrimBounds bounds, boolean skipped, List<Gap> unseenDeaths) {
    if (strangers.isUndecided()) {
      return null;
    }
    return new WatchCoverage(
        arming.key(),
        coverage.condition(),
        Stream.concat(strangers.missed().stream(), unseenDeaths.stream()).distinct().toList(),
        coverage.blindMicros(),
        skipped,
        condition.hasCycle() ? bounds.swept() : vouched(bounds));
  }

  /**
   * Any process's life makes time count towards an outage. So the base names the others too: with 0
   * if a restart would be waited for, and otherwise with their end.
   */
  private Map<Long, Long> vouched(TrimBounds bounds) {
    Map<Long, Long> vouched = strangers.vouched(bounds);
    if (condition.countsDowntime()) {
      run.opened().stream()
          .filter(process -> !participants.includes(process))
          .forEach(
              process ->
                  vouched.put(
                      process.history(),
                      process.isWholeAsListed() ? Math.max(1, process.known()) : 0));
    }
    return vouched;
  }
}
