package io.cutwatch.checker.match.results;

import io.cutwatch.model.Arming;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.watch.Condition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks a detection by its own numbers, since nothing can retract it once it is committed. Only a
 * bug makes that fail. It cannot see a clock that is too low.
 */
public final class ProofCheck {
  private ProofCheck() {}

  /** Null if it passes. */
  public static @Nullable Flaw flawOf(
      Detection found, Arming arming, Condition condition, Clocks clocks) {
    List<CutEntry> outer = found.cut().stream().filter(entry -> !entry.standsInGroup()).toList();
    List<CutEntry> group = found.cut().stream().filter(CutEntry::standsInGroup).toList();
    if (!outlast(outer, found.cut(), found.join()) || !outlast(group, group, null)) {
      return Flaw.NOT_CONCURRENT;
    }
    if (!isInTime(outer, arming.spec().sinceMicros(), condition, clocks)
        || (!group.isEmpty() && !isInTime(group, null, condition.group(), clocks))) {
      return Flaw.NOT_IN_TIME;
    }
    return arming.admits(found) ? null : Flaw.NOT_WHILE_ARMED;
  }

  private static boolean outlast(
      List<CutEntry> ends, List<CutEntry> starts, @Nullable Map<String, Long> join) {
    Map<String, Long> untils = new HashMap<>();
    for (CutEntry entry : ends) {
      if (!entry.neverEnds()) {
        untils.merge(entry.process(), entry.until(), Math::min);
      }
    }
    boolean outlast = join == null || isBelow(join, untils);
    for (CutEntry start : starts) {
      outlast &= isBelow(start.clock(), untils);
    }
    return outlast;
  }

  private static boolean isBelow(Map<String, Long> clock, Map<String, Long> untils) {
    for (Map.Entry<String, Long> heard : clock.entrySet()) {
      if (heard.getValue() >= untils.getOrDefault(heard.getKey(), Long.MAX_VALUE)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isInTime(
      List<CutEntry> cut, @Nullable Long since, Condition condition, Clocks clocks) {
    Long start =
        cut.stream()
            .map(CutEntry::startMicros)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(null);
    Long slack = condition.slackMicros();
    return cut.stream()
        .noneMatch(
            entry ->
                endsBefore(entry, since, 0, clocks)
                    || (slack != null && endsBefore(entry, start, -slack, clocks))
                    || (condition.whileAlive()
                        && entry.exited()
                        && endsBefore(entry, start, 0, clocks)));
  }

  /** The tolerance counts twice, since the end may itself be derived from another host's clock. */
  private static boolean endsBefore(
      CutEntry entry, @Nullable Long micros, long laterByMicros, Clocks clocks) {
    Long end = entry.endMicros();
    if (end == null || micros == null) {
      return false;
    }
    long needed = clocks.earliest(micros, laterByMicros, Distance.APART);
    return clocks.latest(end, 0, Distance.APART) < needed;
  }
}
