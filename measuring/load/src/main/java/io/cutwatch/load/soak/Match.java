package io.cutwatch.load.soak;

import io.cutwatch.load.tidewater.Plants;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An instance of a watch and its intervals: all that the generator and the debugger must agree on.
 *
 * @param bindings with {@code a}, {@code b} and {@code c} in order, since the watches that hold use
 *     those names only for processes that may swap places
 * @param intervals by process
 */
record Match(String watch, Map<String, String> bindings, Map<String, Long> intervals) {
  private static final List<String> SYMMETRIC = List.of("a", "b", "c");

  Match {
    bindings = new HashMap<>(bindings);
    List<String> variables = SYMMETRIC.stream().filter(bindings::containsKey).toList();
    List<String> processes = variables.stream().map(bindings::get).sorted().toList();
    for (int at = 0; at < variables.size(); at++) {
      bindings.put(variables.get(at), processes.get(at));
    }
  }

  static Match of(Detection detection) {
    Map<String, Long> intervals = new TreeMap<>();
    detection.cut().forEach(entry -> intervals.put(entry.process(), entry.interval()));
    return new Match(detection.watch(), detection.bindings(), intervals);
  }

  static Match of(Plants.Plant plant) {
    Map<String, Long> intervals = new TreeMap<>();
    plant.marks().forEach(mark -> intervals.put(mark.process(), mark.interval()));
    return new Match(plant.watch(), plant.bindings(), intervals);
  }

  Match unnumbered() {
    return new Match(watch, bindings, Map.of());
  }

  /** Whether the detection has these intervals' numbers, or lower ones that it marks as bounds. */
  boolean isBoundedBy(Detection detection) {
    return detection.cut().size() == intervals.size()
        && detection.cut().stream().allMatch(this::isBoundedBy);
  }

  private boolean isBoundedBy(CutEntry entry) {
    long number = intervals.getOrDefault(entry.process(), 0L);
    return entry.intervalIsBound() ? entry.interval() <= number : entry.interval() == number;
  }

  /**
   * Whether the clocks prove that no interval ended before another started. Each must cover its own
   * start, or empty clocks would prove anything.
   */
  static boolean isProved(Detection detection) {
    for (CutEntry ended : detection.cut()) {
      if (ended.clock().getOrDefault(ended.process(), 0L) < ended.from()) {
        return false;
      }
      for (CutEntry started : detection.cut()) {
        if (started.clock().getOrDefault(ended.process(), 0L) >= ended.until()) {
          return false;
        }
      }
    }
    return true;
  }
}
