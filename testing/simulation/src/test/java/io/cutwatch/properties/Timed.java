package io.cutwatch.properties;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Gaps and damage shift a history's positions and interval numbers. So these scenarios give every
 * step its own wall time, by which a reported start is traced back to the true execution.
 */
final class Timed {
  private Timed() {}

  static Scenario generate(long seed, Shape shape) {
    return of(Scenarios.generate(seed, shape));
  }

  static Scenario of(Scenario scenario) {
    List<Step> steps = new ArrayList<>();
    for (Step step : scenario.steps()) {
      steps.add(new Step(step.process(), step.op(), 1_000_000 + 10L * steps.size()));
    }
    return new Scenario(steps, scenario.watches());
  }

  /**
   * The true match, of the instance that the oracle's match is for, that a detection stands for.
   */
  static Optional<List<Interval>> trueMatch(
      Detection detection, Answer answer, Match earliest, Recording recording) {
    List<List<Interval>> candidates = new ArrayList<>();
    for (CutEntry entry : detection.cut()) {
      String process = recording.history(HistoryIds.parse(entry.history())).process();
      if (!earliest.cut().containsKey(process)) {
        return Optional.empty();
      }
      candidates.add(
          answer.candidates(earliest, process).stream()
              .filter(interval -> covers(interval, entry.startMicros()))
              .toList());
    }
    return candidates.size() == earliest.cut().size()
        ? answer.matchAmong(earliest, candidates)
        : Optional.empty();
  }

  private static boolean covers(Interval interval, Long micros) {
    if (micros == null) {
      return interval.startMicros() == null;
    }
    return (interval.startMicros() == null || interval.startMicros() <= micros)
        && (interval.isOpen()
            || micros.equals(interval.startMicros())
            || micros < interval.endMicros() + (interval.endedByItself() ? 0 : 1));
  }
}
