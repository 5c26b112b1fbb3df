package io.cutwatch.load.soak;

import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Watches;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An instance of a watch and its intervals: all that the generator and the debugger must agree on.
 *
 * @param bindings with {@code a} before {@code b}, since the watches that hold are symmetric
 * @param intervals by process
 */
record Match(String watch, Map<String, String> bindings, Map<String, Long> intervals) {
  Match {
    bindings = new HashMap<>(bindings);
    String a = bindings.get("a");
    String b = bindings.get("b");
    if (a != null && b != null && a.compareTo(b) > 0) {
      bindings.putAll(Map.of("a", b, "b", a));
    }
  }

  static Match of(Detection detection) {
    Map<String, Long> intervals = new TreeMap<>();
    detection.cut().forEach(entry -> intervals.put(entry.process(), entry.interval()));
    return new Match(detection.watch(), detection.bindings(), intervals);
  }

  static Match of(String watch, List<Mark> marks) {
    Map<String, Long> intervals = new TreeMap<>();
    marks.forEach(mark -> intervals.put(mark.process(), mark.interval()));
    String a = marks.get(0).process();
    String b = marks.get(1).process();
    Map<String, String> bindings =
        switch (watch) {
          case Watches.DOUBLE_LOCK ->
              Map.of("account", Long.toString(marks.get(0).subject()), "a", a, "b", b);
          case Watches.TWO_LEADERS ->
              Map.of("shard", Integer.toString(Watches.SPLIT_SHARD), "a", a, "b", b);
          default -> Map.of();
        };
    return new Match(watch, bindings, intervals);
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
