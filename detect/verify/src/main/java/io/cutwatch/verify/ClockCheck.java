package io.cutwatch.verify;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Recomputes a cut's clocks, compares them with the detection's, and checks that they prove it. */
final class ClockCheck {
  /** With direct stamps, each clock takes a look into every history. */
  private static final int MAX_DIRECT_CLOCKS = 8;

  /**
   * One part of the check, which reads histories near this Lamport time, and may object. Steps must
   * run in order of time, and those of one time in the order given.
   *
   * @param rank of several objections to a cut, the one to give is that of the least rank
   */
  record Step(long time, int rank, Runnable check) {}

  private final LongFunction<Moments> histories;
  private final List<StoredInterval> cut;
  private final Set<Long> trimmed;
  private final boolean direct;

  /** {@code trimmed}: the histories that start with a prelude. */
  ClockCheck(LongFunction<Moments> histories, Set<Long> trimmed, List<StoredInterval> cut) {
    this.trimmed = trimmed;
    this.histories = histories;
    this.cut = cut;
    direct = cut.get(0).start().direct();
  }

  /** How many clocks are recomputed one by one. The rest are covered by their join. */
  int singly(@Nullable Map<String, Long> reportedJoin) {
    return reportedJoin != null ? 0 : Math.min(cut.size(), direct ? MAX_DIRECT_CLOCKS : cut.size());
  }

  List<Step> steps(@Nullable Map<String, Long> reportedJoin) {
    List<Step> steps = new ArrayList<>();
    for (StoredInterval interval : cut.subList(0, singly(reportedJoin))) {
      String name = "the clock of " + interval.entry.process();
      List<StoredInterval> starts = List.of(interval);
      steps.add(
          step(steps.size(), starts, () -> check(name, interval.entry.clock(), starts, true)));
    }
    if (steps.size() < cut.size()) {
      steps.add(step(steps.size(), cut, () -> checkJoin(reportedJoin)));
    }
    addDoubtSteps(steps);
    return steps;
  }

  private static Step step(int rank, List<StoredInterval> starts, Runnable check) {
    return new Step(Collections.max(pointsOf(starts).values()), rank, check);
  }

  /** One start's clock. Where history is missing, its entries are the least that they can be. */
  Map<String, Long> clockOf(StoredInterval start) {
    Past past = pastOf(List.of(start));
    Map<String, Long> clock = new LinkedHashMap<>();
    for (StoredInterval interval : cut) {
      long position =
          histories
              .apply(interval.history)
              .at(interval.heardAtMost(past.reached(interval.history), List.of(start)))
              .leastPosition;
      if (position > 0) {
        clock.put(interval.entry.process(), position);
      }
    }
    return clock;
  }

  private Past pastOf(List<StoredInterval> starts) {
    Past past = new Past(histories, pointsOf(starts));
    return direct ? past.readFor(pointsOf(cut).keySet()) : past.readPoints();
  }

  private static Map<Long, Long> pointsOf(List<StoredInterval> starts) {
    return starts.stream()
        .collect(Collectors.toMap(s -> s.history, s -> s.start().time(), Math::max));
  }

  private void checkJoin(@Nullable Map<String, Long> reported) {
    Map<String, Long> join = new HashMap<>(reported == null ? Map.of() : reported);
    cut.forEach(
        interval -> interval.entry.clock().forEach((p, at) -> join.merge(p, at, Math::max)));
    check("the join of the clocks", join, cut, reported == null);
  }

  /** Holds the clock that the detection gives for some starts to their recomputed past. */
  private void check(
      String name, Map<String, Long> clock, List<StoredInterval> starts, boolean meantExactly) {
    Past past = pastOf(starts);
    boolean exact =
        meantExactly
            && starts.stream().noneMatch(s -> s.entry.clockIsBound() || s.start().tainted());
    String hidden = null;
    for (StoredInterval interval : cut) {
      String process = interval.entry.process();
      Moments history = histories.apply(interval.history);
      long time = interval.heardAtMost(past.reached(interval.history), starts);
      Moment known = history.at(time);
      long least = known.leastPosition;
      long most =
          (direct && past.hiddenUpTo() > time ? history.at(past.hiddenUpTo()) : known).mostPosition;
      long claimed = clock.getOrDefault(process, 0L);
      if (least >= interval.end().until()) {
        throw Objection.refuted(
            "by " + name + ", the interval of " + process + " was already over");
      }
      if (claimed < least || (exact && claimed > Math.max(most, history.tape.trimmedEvents))) {
        throw Objection.refuted(
            name + " should have " + least + " for " + process + ", not " + claimed);
      }
      if (claimed >= interval.entry.until() && !interval.entry.standsInGroup()) {
        throw Objection.refuted(name + " is not below the until of " + process);
      }
      if (hidden == null && most >= interval.end().until()) {
        boolean inOwnHistory = known.mostPosition >= interval.end().until();
        hidden = wasHeardOfTooEarly(past, starts, interval, inOwnHistory) ? null : process;
      }
    }
    if (hidden != null) {
      throw Objection.unproven(
          "missing history may hide that " + name + " follows the end at " + hidden);
    }
  }

  /** Whether all that is missing behind the starts came before the interval's end in real time. */
  private boolean wasHeardOfTooEarly(
      Past past, List<StoredInterval> starts, StoredInterval interval, boolean inOwnHistory) {
    var before = new BeforeAnEnd(histories, interval);
    long end = interval.end().time() + (interval.end().open() ? 1 : 0);
    return before.hasStarts(starts)
        || (!inOwnHistory
            && starts.size() == 1
            && past.lacksOnlyWhatIsIn(before.heardBy(starts), end));
  }

  /** A missing stamp may have brought news of any end, except one that comes after it. */
  private void addDoubtSteps(List<Step> steps) {
    List<StoredInterval> tainted = cut.stream().filter(s -> s.start().tainted()).toList();
    if (tainted.isEmpty()) {
      return;
    }
    List<Past.Doubt> doubts = new ArrayList<>();
    Step first = step(steps.size(), tainted, () -> doubts.addAll(doubtsBehind(tainted)));
    steps.add(first);
    for (StoredInterval interval : cut) {
      if (!interval.end().never()) {
        long time = Math.max(first.time, interval.end().time());
        steps.add(new Step(time, steps.size(), () -> checkEndIsAfter(doubts, tainted, interval)));
      }
    }
  }

  /** A prelude does not say who had heard of its doubts, so any tainted start may have. */
  private List<Past.Doubt> doubtsBehind(List<StoredInterval> tainted) {
    List<Past.Doubt> doubts =
        new ArrayList<>(new Past(histories, pointsOf(tainted)).readAll().doubts());
    for (long history : trimmed) {
      histories.apply(history).lastTrimmedDoubt().ifPresent(doubts::add);
    }
    return doubts;
  }

  private void checkEndIsAfter(
      List<Past.Doubt> doubts, List<StoredInterval> tainted, StoredInterval interval) {
    var before = new BeforeAnEnd(histories, interval);
    if (before.hasStarts(tainted)) {
      return;
    }
    List<Past.Doubt> left = new ArrayList<>(doubts);
    left.removeIf(doubt -> before.hasEvent(doubt.history(), doubt.wall()));
    if (!left.isEmpty()) {
      left.removeIf(
          new Past(histories, Map.of(interval.history, interval.end().time())).readAll()::has);
    }
    if (!left.isEmpty() && !left.stream().allMatch(before.heardBy(tainted)::has)) {
      throw Objection.unproven(
          "a missing stamp may hide that a start follows the end at " + interval.entry.process());
    }
  }
}
