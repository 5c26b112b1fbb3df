package io.cutwatch.verify;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.verify.ClockCheck.Step;
import io.cutwatch.verify.Parts.Need;
import io.cutwatch.verify.Verification.Outcome;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The verification of one detection, in stages that it goes through together with others. */
final class StagedVerification {
  private record Role(int entry, Set<Need> part) {}

  private final WatchSpec watch;
  private final Condition condition;
  private final Detection detection;
  private final StoredRun run;
  private final Trimmed trimmed;
  private final Map<Role, StoredInterval> intervals = new HashMap<>();
  private final List<TermAssignment> readings = new ArrayList<>();
  private String confirmed = "";
  private @Nullable Objection objection;
  private int objectionRank;

  /** One, or two if the watch has a group: that is a match of its own, and then only its starts. */
  static List<StagedVerification> of(
      WatchSpec watch, Condition condition, Detection detection, StoredRun run) {
    if (!condition.hasGroup()) {
      return List.of(new StagedVerification(watch, condition, detection, run));
    }
    List<CutEntry> group =
        detection.cut().stream()
            .filter(CutEntry::standsInGroup)
            .map(e -> e.grouped(false))
            .toList();
    // A variable may stand for a namesake that only the rest of the cut has.
    Map<String, String> bindings = new HashMap<>(detection.bindings());
    detection.cut().stream()
        .filter(entry -> group.stream().noneMatch(own -> own.process().equals(entry.process())))
        .forEach(
            entry ->
                bindings.replaceAll(
                    (name, value) -> value.equals(entry.process()) ? entry.processName() : value));
    var inner =
        new Detection(
            detection.watch(), detection.instance(), bindings, group, null, null, List.of());
    return List.of(
        new StagedVerification(watch, condition.withoutGroup(), detection, run),
        new StagedVerification(
            new WatchSpec(watch.name(), watch.condition(), null), condition.group(), inner, run));
  }

  StagedVerification(WatchSpec watch, Condition condition, Detection detection, StoredRun run) {
    this.watch = watch;
    this.condition = condition;
    this.detection = detection;
    this.run = run;
    trimmed = new Trimmed(run);
    attempt(
        0,
        () -> {
          trimmed.requireKept(detection);
          listReadings(run.roster());
        });
  }

  private void listReadings(@Nullable List<String> roster) {
    List<CutEntry> entries = detection.cut();
    List<String> parted =
        entries.stream().filter(CutEntry::showsLocalPart).map(CutEntry::history).toList();
    if (entries.isEmpty() || parted.stream().distinct().count() < parted.size()) {
      throw Objection.refuted("a cut has one interval for each of its histories");
    }
    if (entries.stream().anyMatch(CutEntry::standsInGroup)
        && !ConditionParser.parse(watch.condition()).hasGroup()) {
      throw Objection.refuted("the watch has no group");
    }
    long livesUntil = livesUntil();
    Map<CutEntry, HoldState.Claim> holds = HoldState.claims(condition, detection);
    Map<CutEntry, Need> once = OnceClaims.of(condition, detection, roster);
    for (List<Set<Need>> parts : Parts.readings(condition, detection, roster)) {
      var reading =
          new TermAssignment(
              entries,
              parts,
              Parts.counted(condition, detection, roster),
              (i, part) ->
                  intervals.computeIfAbsent(
                      new Role(i, part),
                      role ->
                          new StoredInterval(
                              entries.get(i),
                              part,
                              holds.isEmpty() ? null : holds.get(entries.get(i)),
                              once.isEmpty() ? null : once.get(entries.get(i)),
                              livesUntil,
                              detection.exitsCounted() == null,
                              condition)));
      if (reading.choose(any -> true).isPresent()) {
        readings.add(reading);
      }
    }
    if (readings.isEmpty()) {
      throw Objection.refuted("the cut's processes are not those of the watch and its bindings");
    }
  }

  /** A detection is held to WHILE ALIVE as the release that made it meant it. */
  private long livesUntil() {
    if (!condition.whileAlive() || !Boolean.TRUE.equals(detection.allAlive())) {
      return Long.MIN_VALUE;
    }
    return detection.cut().stream()
        .map(CutEntry::startMicros)
        .filter(Objects::nonNull)
        .max(Long::compare)
        .map(start -> run.clocks().latest(start, 0, Clocks.Distance.APART))
        .orElse(Long.MIN_VALUE);
  }

  /** The first stage: these must be read from the histories. */
  Collection<StoredInterval> intervals() {
    return intervals.values();
  }

  /**
   * After reading: the intervals of the first {@link TermAssignment} that the histories bear out.
   */
  List<StoredInterval> cut() {
    if (objection != null) {
      throw objection;
    }
    return choose(interval -> interval.objection() == null).orElseThrow(this::objectionToAll);
  }

  private Optional<List<StoredInterval>> choose(Predicate<StoredInterval> usable) {
    return readings.stream()
        .flatMap(reading -> reading.choose(usable).stream())
        .min(Comparator.comparing(this::hasWrongValues));
  }

  /** Whether both sides of a comparison between processes have been read, and fail it. */
  private boolean hasWrongValues(List<StoredInterval> cut) {
    Map<GaugeState.Side, Long> sides = new HashMap<>();
    cut.forEach(interval -> sides.putAll(interval.sides));
    Long left = sides.get(GaugeState.Side.LEFT);
    Long right = sides.get(GaugeState.Side.RIGHT);
    return left != null
        && right != null
        && condition.terms().stream()
            .filter(Term::comparesProcesses)
            .map(term -> Objects.requireNonNull(term.comparison()))
            .noneMatch(with -> with.relation().holds(left, right, with.constant()));
  }

  /** A reading that is only unproven may yet be the true one. */
  private Objection objectionToAll() {
    return choose(interval -> interval.objection() == null || !interval.objection().refutes())
        .or(() -> choose(any -> true))
        .orElseThrow()
        .stream()
        .map(StoredInterval::objection)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  /**
   * As {@link #cut}, but if the readings differ in that, one whose intervals lasted long enough.
   */
  private List<StoredInterval> lastingCut(LongFunction<Moments> histories) {
    List<StoredInterval> first = cut();
    var walls = new WallTimes(histories, first);
    Function<StoredInterval, Optional<Objection>> judge =
        walls.judge(condition, watch.sinceMicros(), run.lengths().keySet());
    return choose(interval -> interval.objection() == null && judge.apply(interval).isEmpty())
        .orElseThrow(
            () ->
                first.stream()
                    .flatMap(each -> judge.apply(each).stream())
                    .findFirst()
                    .orElseThrow());
  }

  /** The second stage: these must be run. They keep their objections here. */
  List<Step> steps(LongFunction<Moments> histories) {
    List<Step> steps = new ArrayList<>();
    attempt(
        0,
        () -> {
          List<StoredInterval> cut = lastingCut(histories);
          if (hasWrongValues(cut)) {
            throw Objection.refuted(
                "the values of the two gauges do not compare as the watch asks");
          }
          ClockCheck clocks = new ClockCheck(histories, trimmed.histories(), cut);
          int singly = clocks.singly(detection.join());
          confirmed =
              singly == cut.size()
                  ? "every clock was recomputed"
                  : "recomputed " + singly + " of " + cut.size() + " clocks, and the join of all";
          for (Step step : clocks.steps(detection.join())) {
            steps.add(new Step(step.time(), step.rank(), () -> attempt(step.rank(), step.check())));
          }
        });
    return steps;
  }

  /** In place of the second stage: see {@link WallTimes#settle}. */
  Detection settled(LongFunction<Moments> histories, Clocks clocks) {
    try {
      return new WallTimes(histories, cut()).settle(detection, clocks);
    } catch (Objection | CorruptHistoryException unreadable) {
      return detection;
    }
  }

  Verification result() {
    return trimmed.qualify(detection, finding());
  }

  private Verification finding() {
    return objection != null
        ? objection.verification()
        : new Verification(
            Outcome.VERIFIED,
            "the stored histories give the same intervals, and no end precedes a start; "
                + confirmed);
  }

  private void attempt(int rank, Runnable check) {
    try {
      check.run();
    } catch (Objection e) {
      object(rank, e);
    } catch (CorruptHistoryException e) {
      object(rank, Objection.unreadable(e));
    }
  }

  /** A refutation outweighs a doubt. */
  private void object(int rank, Objection raised) {
    if (objection == null
        || (raised.refutes() == objection.refutes() ? rank < objectionRank : raised.refutes())) {
      objection = raised;
      objectionRank = rank;
    }
  }
}
