package io.cutwatch.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Visits every consistent cut, with no clocks. A cut is a set of steps that has, with each step,
 * its process's earlier steps and the send of what it receives. There are exponentially many.
 */
final class CutSearch implements Search {
  private final List<Step> steps;
  private final List<Long> cuts = new ArrayList<>(List.of(0L));

  CutSearch(Scenario scenario) {
    steps = scenario.steps();
    if (steps.size() >= Long.SIZE) {
      throw new IllegalArgumentException("too many steps for brute force: " + steps.size());
    }
    for (int step = 0; step < steps.size(); step++) {
      long needed = causesOf(step);
      for (long cut : List.copyOf(cuts)) {
        if ((cut & needed) == needed) {
          cuts.add(cut | 1L << step);
        }
      }
    }
  }

  private long causesOf(int index) {
    Step step = steps.get(index);
    long causes = 0;
    for (int i = 0; i < index; i++) {
      Step earlier = steps.get(i);
      if (earlier.process().equals(step.process())
          || (step.op() instanceof Step.Receive receive
              && earlier.op().equals(new Step.Send(receive.message())))) {
        causes |= 1L << i;
      }
    }
    return causes;
  }

  @Override
  public Optional<List<Interval>> earliest(List<List<Interval>> candidates, Watch watch) {
    Set<List<Interval>> matches = new HashSet<>();
    for (long cut : cuts) {
      List<Interval> current = new ArrayList<>();
      for (List<Interval> intervals : candidates) {
        intervals.stream()
            .filter(i -> has(cut, i.startStep()) && !has(cut, i.endStep()))
            .forEach(current::add);
      }
      if (current.size() == candidates.size()
          && current.stream().noneMatch(a -> a.endsTooSoonIn(current, watch))
          && current.stream()
              .noneMatch(a -> current.stream().anyMatch(b -> a.endsTooLongBefore(b, watch)))) {
        matches.add(current);
      }
    }
    if (matches.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        matches.stream()
            .filter(match -> matches.stream().allMatch(other -> isNoLater(match, other)))
            .findAny()
            .orElseThrow(() -> new IllegalStateException("no match is the earliest: " + matches)));
  }

  /** The process's latest step among those that every cut with the given step has, or -1. */
  int latestInPast(int step, String process) {
    long past = cuts.stream().filter(cut -> has(cut, step)).reduce(-1L, (a, b) -> a & b);
    return IntStream.range(0, steps.size())
        .filter(i -> has(past, i) && steps.get(i).process().equals(process))
        .max()
        .orElse(-1);
  }

  private static boolean has(long cut, int step) {
    return step < 0 || (step < Long.SIZE && (cut >> step & 1) != 0);
  }

  private static boolean isNoLater(List<Interval> match, List<Interval> other) {
    return IntStream.range(0, match.size())
        .allMatch(i -> match.get(i).number() <= other.get(i).number());
  }
}
