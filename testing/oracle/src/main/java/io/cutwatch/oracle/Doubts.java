package io.cutwatch.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The two extremes of what a scenario may have been, to someone who lacks the stamps of some
 * receives. Its steps must be in the order of real time. A match of {@link #mostOrdered} is
 * certain, and one that only {@link #leastOrdered} has depends on those stamps.
 */
public final class Doubts {
  private Doubts() {}

  /** None of the missing stamps told anything. */
  public static Scenario leastOrdered(Scenario scenario, Predicate<Step> isDoubt) {
    List<Step> steps = new ArrayList<>();
    for (Step step : scenario.steps()) {
      steps.add(isDoubt.test(step) ? idle(step, steps.size()) : step);
    }
    return new Scenario(steps, scenario.watches());
  }

  /** Each missing stamp told of all that had happened by then, on any process. */
  public static Scenario mostOrdered(Scenario scenario, Predicate<Step> isDoubt) {
    List<Step> steps = new ArrayList<>();
    Map<String, String> latestNews = new LinkedHashMap<>();
    for (Step step : scenario.steps()) {
      steps.add(isDoubt.test(step) ? idle(step, steps.size()) : step);
      if (isDoubt.test(step)) {
        for (String news : latestNews.values()) {
          steps.add(new Step(step.process(), new Step.Receive(news), null));
        }
      } else if (isEvent(step)) {
        String news = "news " + steps.size();
        steps.add(new Step(step.process(), new Step.Send(news), null));
        latestNews.put(step.process(), news);
      }
    }
    return new Scenario(steps, scenario.watches());
  }

  /** Each event follows all before it, so that only the overlaps in real time match. */
  public static Scenario inRealTime(Scenario scenario) {
    List<Step> steps = new ArrayList<>();
    String latestNews = null;
    for (Step step : scenario.steps()) {
      if (isEvent(step) && latestNews != null) {
        steps.add(new Step(step.process(), new Step.Receive(latestNews), timeBefore(step)));
      }
      steps.add(step);
      if (isEvent(step)) {
        latestNews = "news " + steps.size();
        steps.add(new Step(step.process(), new Step.Send(latestNews), null));
      }
    }
    return new Scenario(steps, scenario.watches());
  }

  /**
   * How long the intervals held together while their processes lived. Each must have an end time.
   */
  public static long overlapMicros(Match match) {
    Collection<Interval> cut = match.cut().values();
    long start =
        cut.stream().map(Interval::startMicros).filter(Objects::nonNull).reduce(0L, Math::max);
    return cut.stream().mapToLong(each -> requireNonNull(each.endMicros())).min().orElseThrow()
        - start;
  }

  /** A step that is put before another must change neither an opening nor a death. */
  private static @Nullable Long timeBefore(Step step) {
    return step.op() instanceof Step.Restart ? null : step.wallMicros();
  }

  private static boolean isEvent(Step step) {
    return step.op() instanceof Step.SetFlag || step.op() instanceof Step.Restart;
  }

  /** It shows only that the process was alive. */
  private static Step idle(Step step, int index) {
    return new Step(step.process(), new Step.Send("unheard " + index), step.wallMicros());
  }
}
