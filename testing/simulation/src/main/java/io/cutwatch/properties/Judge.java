package io.cutwatch.properties;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Claim;
import io.cutwatch.oracle.Holding;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.watch.FlagName;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds findings to the oracle as they appear, for a run in which history may be late but none is
 * lost. Every method throws {@link AssertionError} at a wrong one.
 */
public final class Judge {
  private final List<Step> steps;
  private final Map<String, Answer> answers;
  private final Map<List<Object>, String> instanceIds = new HashMap<>();
  private final Map<List<String>, Match> matchesById = new HashMap<>();

  public Judge(Scenario scenario) {
    this(scenario.steps(), Oracle.answers(scenario));
  }

  /** For a recording that may be of a live run. */
  public Judge(Scenario scenario, Recording recording) {
    this(
        scenario.steps(),
        recording.isLive() ? Oracle.liveAnswers(scenario) : Oracle.answers(scenario));
  }

  private Judge(List<Step> steps, Map<String, Answer> answers) {
    this.steps = steps;
    this.answers = answers;
  }

  public static List<WatchSpec> watches(Scenario scenario) {
    return scenario.watches().stream()
        .map(w -> new WatchSpec(w.name(), w.condition(), w.sinceMicros()))
        .toList();
  }

  public Answer answer(String watch) {
    return requireNonNull(answers.get(watch), watch);
  }

  /** Returns false for a repeat, which racing and restarted checkers may make. */
  public boolean detected(Detection detection) {
    Answer answer = answer(detection.watch());
    if (answer.watch().hasHolds()) {
      new Holding(answer.execution(), answer.watch())
          .confirm(detection.bindings(), detection.cut().stream().map(Judge::entry).toList());
      return isFirst(detection, answer.matchOf(detection.bindings()));
    }
    List<Claim> cut = detection.cut().stream().map(Judge::claim).toList();
    Match match =
        detection.join() == null
            ? answer.confirm(detection.bindings(), cut)
            : answer.confirm(detection.bindings(), cut, detection.join());
    // Whether time counted towards an outage may depend on a process that has not ended.
    boolean mayBeDown = match.cut().values().stream().allMatch(each -> each.uptime() != null);
    require(
        detection.afterGaps().stream().allMatch(gap -> mayBeDown && !gap.lost()),
        "names a gap though nothing is lost",
        detection);
    for (CutEntry entry : detection.cut()) {
      Interval truth = requireNonNull(match.cut().get(entry.process()));
      require(entry.from() == truth.from(), "wrong from", detection);
      require(Objects.equals(entry.note(), noteAtStartOf(truth)), "wrong note", detection);
      require(
          Objects.equals(entry.startMicros(), truth.startMicros()), "wrong start time", detection);
      require(hasATrueEnd(entry, truth), "wrong end time", detection);
    }
    if (detection.cut().stream().noneMatch(entry -> entry.open() || entry.startMicros() == null)) {
      Watch atOnce = new Watch("", List.of(), 0L, null);
      Collection<Interval> truths = match.cut().values();
      boolean overlapped =
          truths.stream()
              .noneMatch(a -> truths.stream().anyMatch(b -> a.endsTooLongBefore(b, atOnce)));
      require(
          Objects.equals(detection.overlappedOnWallClock(), overlapped),
          "wrong overlap",
          detection);
    }
    return isFirst(detection, match);
  }

  /** An open interval ends when it was last seen to hold. An outage may hold as long as the run. */
  private static boolean hasATrueEnd(CutEntry entry, Interval truth) {
    Long end = entry.endMicros();
    if (!entry.open()) {
      return Objects.equals(end, truth.aliveMicros());
    }
    if (end == null) {
      return truth.startMicros() == null;
    }
    return end >= requireNonNullElse(truth.startMicros(), end)
        && (truth.uptime() != null || end <= requireNonNullElse(truth.aliveMicros(), end));
  }

  private boolean isFirst(Detection detection, Match match) {
    String id =
        instanceIds.putIfAbsent(List.of(detection.watch(), match.instance()), detection.instance());
    Match owner = matchesById.putIfAbsent(List.of(detection.watch(), detection.instance()), match);
    require(id == null || id.equals(detection.instance()), "one instance has two ids", detection);
    require(owner == null || owner.equals(match), "two instances have one id", detection);
    return id == null;
  }

  /** The matches of the watch that have not been reported. */
  public List<Match> missed(String watch) {
    return answer(watch).matches().stream()
        .filter(match -> !instanceIds.containsKey(List.of(watch, match.instance())))
        .toList();
  }

  private @Nullable String noteAtStartOf(Interval interval) {
    Step start =
        interval.from() == 0 || interval.gaugesDied() ? null : steps.get(interval.startStep());
    return start != null
            && start.op() instanceof Step.SetFlag set
            && (set.value() || !set.flag().isGauge())
        ? Recording.noteFor(start.wallMicros())
        : null;
  }

  private static Holding.Entry entry(CutEntry entry) {
    CutEntry.Hold hold = entry.hold();
    return new Holding.Entry(
        claim(entry),
        entry.from(),
        hold == null ? null : FlagName.parse(hold.flag()).name(),
        entry.intervalIsBound());
  }

  static Claim claim(CutEntry entry) {
    return new Claim(
        entry.process(),
        entry.interval(),
        entry.until(),
        entry.open(),
        entry.clock(),
        entry.clockIsBound());
  }

  private static void require(boolean right, String fault, Detection detection) {
    if (!right) {
      throw new AssertionError(fault + ": " + detection);
    }
  }
}
