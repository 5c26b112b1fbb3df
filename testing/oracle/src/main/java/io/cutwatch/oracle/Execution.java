package io.cutwatch.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What truly happened in a scenario: every interval, and a full vector clock at every step. */
public final class Execution {
  private final List<String> roster;
  private final Map<String, Integer> columns = new HashMap<>();
  private final List<Timeline> timelines = new ArrayList<>();
  private final List<int[]> clockAfterStep = new ArrayList<>();

  public Execution(Scenario scenario) {
    roster = scenario.roster();
    for (String process : roster) {
      columns.put(process, timelines.size());
      timelines.add(new Timeline(process));
    }
    int[][] clocks = new int[roster.size()][roster.size()];
    Map<String, int[]> carried = new HashMap<>();
    for (Step step : scenario.steps()) {
      int own = column(step.process());
      int[] clock = clocks[own].clone();
      timelines.get(own).add(clockAfterStep.size(), step);
      clock[own] = timelines.get(own).position();
      if (step.op() instanceof Step.Send send) {
        carried.put(send.message(), clock);
      } else if (step.op() instanceof Step.Receive receive) {
        int[] sent = requireNonNull(carried.get(receive.message()), "a receive with no send");
        Arrays.setAll(clock, i -> Math.max(clock[i], sent[i]));
      }
      clocks[own] = clock;
      clockAfterStep.add(clock);
    }
  }

  /** Its life counts only until its last step, though it is not known to have ended. */
  void loseSightOf(String process) {
    timelines.get(column(process)).loseSight();
  }

  public List<String> roster() {
    return roster;
  }

  /** The intervals of a local part, which is some facts about one process. */
  public List<Interval> intervals(Set<Fact> part) {
    return timelines.get(column(part.iterator().next().process())).intervals(part);
  }

  /** The same, with those that the end of a life starts for this watch, outages aside. */
  public List<Interval> intervals(Set<Fact> part, Watch watch) {
    return timelines.get(column(part.iterator().next().process())).intervals(part, watch);
  }

  /** The value of a paired gauge in an interval. */
  long valueIn(Interval interval, Fact side) {
    return timelines
        .get(column(side.process()))
        .valueAt(GaugeTest.sourcesOf(side.flag()).get(0), interval.from());
  }

  /** The position of the process's latest event in the past of the interval's start. */
  public int clock(Interval interval, String process) {
    return interval.startStep() < 0 ? 0 : clockAfterStep.get(interval.startStep())[column(process)];
  }

  /**
   * Whether the first interval is over, causally or by the watch's limits, as the second starts.
   */
  public boolean precedes(Interval first, Interval second, Watch watch) {
    return clock(second, first.process()) >= first.until()
        || first.endsTooLongBefore(second, watch);
  }

  /** How many events the process has had by the end of the step, which must be its own. */
  int positionAfter(int step, String process) {
    return clockAfterStep.get(step)[column(process)];
  }

  /** The wall time of the process's latest event in the past of the step, or null. */
  @Nullable Long latestHeard(int step, String process) {
    return timelines.get(column(process)).wallAt(clockAfterStep.get(step)[column(process)]);
  }

  /** The process's holds of these flags, numbered together. */
  List<Interval> holds(String process, Predicate<FlagId> flags, boolean endless) {
    return timelines.get(column(process)).holdsOf(flags, endless);
  }

  Set<FlagId> everRaised(String process) {
    return timelines.get(column(process)).everRaised();
  }

  private int column(String process) {
    return requireNonNull(columns.get(process), process);
  }
}
