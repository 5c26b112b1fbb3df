package io.cutwatch.verify;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final boolean direct;

  ClockCheck(LongFunction<Moments> histories, List<StoredInterval> cut) {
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
    addDamageSteps(steps);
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
          histories.apply(interval.history).at(past.reached(interval.history)).leastPosition;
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
    return starts.stream().collect(Collectors.toMap(s -> s.history, s -> s.start().time()));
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
    String doubted = null;
    for (StoredInterval interval : cut) {
      String process = interval.entry.process();
      Moments history = histories.apply(interval.history);
      long time = past.reached(interval.history);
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
      if (claimed >= interval.entry.until()) {
        throw Objection.refuted(name + " is not below the until of " + process);
      }
      doubted = doubted == null && most >= interval.end().until() ? process : doubted;
    }
    if (doubted != null) {
      throw Objection.unproven(
          "missing history may hide that " + name + " follows the end at " + doubted);
    }
  }

  /** An unreadable stamp may have brought news of any end, except one that comes after it. */
  private void addDamageSteps(List<Step> steps) {
    List<StoredInterval> tainted = cut.stream().filter(s -> s.start().tainted()).toList();
    if (tainted.isEmpty()) {
      return;
    }
    Map<Long, Long> damage = new HashMap<>();
    Step first =
        step(
            steps.size(),
            tainted,
            () -> damage.putAll(new Past(histories, pointsOf(tainted)).readAll().damage()));
    steps.add(first);
    for (StoredInterval interval : cut) {
      if (!interval.end().never() && !tainted.equals(List.of(interval))) {
        long time = Math.max(first.time, interval.end().time());
        steps.add(new Step(time, steps.size(), () -> checkEndFollows(damage, interval)));
      }
    }
  }

  private void checkEndFollows(Map<Long, Long> damage, StoredInterval interval) {
    Past end = new Past(histories, Map.of(interval.history, interval.end().time())).readAll();
    if (damage.entrySet().stream().anyMatch(at -> end.reached(at.getKey()) < at.getValue())) {
      throw Objection.unproven(
          "an unreadable stamp may hide that a start follows the end at "
              + interval.entry.process());
    }
  }
}
