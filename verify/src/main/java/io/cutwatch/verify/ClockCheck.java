package io.cutwatch.verify;

import static java.util.Objects.requireNonNull;

import io.cutwatch.verify.Positions.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Recomputes a cut's clocks, compares them with the detection's, and checks that they prove it. */
final class ClockCheck {
  /** With direct stamps, each clock takes a pass over the whole run. */
  private static final int MAX_DIRECT_CLOCKS = 8;

  /** The clock that the detection gives for some starts, beside their recomputed past. */
  private record Claim(
      String name, Map<String, Long> clock, boolean exact, long[] least, long hiddenUpTo) {}

  private final StoredRun run;
  private final List<StoredInterval> cut;
  private final boolean direct;

  ClockCheck(StoredRun run, List<StoredInterval> cut) {
    this.run = run;
    this.cut = cut;
    direct = cut.get(0).direct;
  }

  /** Returns how many clocks were recomputed one by one. The rest are covered by their join. */
  int check(@Nullable Map<String, Long> reportedJoin) {
    List<Claim> claims = new ArrayList<>();
    int singly =
        reportedJoin != null ? 0 : Math.min(cut.size(), direct ? MAX_DIRECT_CLOCKS : cut.size());
    for (StoredInterval interval : cut.subList(0, singly)) {
      claims.add(
          claim(
              "the clock of " + interval.entry.process(),
              interval.entry.clock(),
              List.of(interval),
              true));
    }
    if (singly < cut.size()) {
      Map<String, Long> join = new HashMap<>(reportedJoin == null ? Map.of() : reportedJoin);
      cut.forEach(
          interval -> interval.entry.clock().forEach((p, at) -> join.merge(p, at, Math::max)));
      claims.add(claim("the join of the clocks", join, cut, reportedJoin == null));
    }
    for (int i = 0; i < cut.size(); i++) {
      checkColumn(i, claims);
    }
    checkDamage();
    return singly;
  }

  /** One start's clock. Where history is missing, its entries are the least that they can be. */
  Map<String, Long> clockOf(StoredInterval start) {
    Past past = pastOf(List.of(start), direct);
    Map<String, Long> clock = new LinkedHashMap<>();
    for (StoredInterval interval : cut) {
      long time = past.reached(interval.history);
      long position =
          requireNonNull(Positions.at(run, interval.history, new TreeSet<>(Set.of(time))).get(time))
              .least();
      if (position > 0) {
        clock.put(interval.entry.process(), position);
      }
    }
    return clock;
  }

  private Claim claim(
      String name, Map<String, Long> clock, List<StoredInterval> starts, boolean meantExactly) {
    Past past = pastOf(starts, direct);
    return new Claim(
        name,
        clock,
        meantExactly
            && starts.stream().noneMatch(start -> start.entry.clockIsBound() || start.tainted),
        cut.stream().mapToLong(interval -> past.reached(interval.history)).toArray(),
        direct ? past.hiddenUpTo() : 0);
  }

  private Past pastOf(List<StoredInterval> starts, boolean transitive) {
    return new Past(
        run,
        starts.stream().collect(Collectors.toMap(s -> s.history, s -> s.startTime)),
        transitive);
  }

  private void checkColumn(int column, List<Claim> claims) {
    StoredInterval interval = cut.get(column);
    String process = interval.entry.process();
    SortedSet<Long> times = new TreeSet<>();
    for (Claim claim : claims) {
      times.add(claim.least()[column]);
      times.add(Math.max(claim.least()[column], claim.hiddenUpTo()));
    }
    Map<Long, Range> positions = Positions.at(run, interval.history, times);
    for (Claim claim : claims) {
      long time = claim.least()[column];
      long least = requireNonNull(positions.get(time)).least();
      long most = requireNonNull(positions.get(Math.max(time, claim.hiddenUpTo()))).most();
      long claimed = claim.clock().getOrDefault(process, 0L);
      if (least >= interval.until) {
        throw Objection.refuted(
            "by " + claim.name() + ", the interval of " + process + " was already over");
      }
      if (claimed < least || (claim.exact() && claimed > most)) {
        throw Objection.refuted(
            claim.name() + " should have " + least + " for " + process + ", not " + claimed);
      }
      if (claimed >= interval.entry.until()) {
        throw Objection.refuted(claim.name() + " is not below the until of " + process);
      }
      if (most >= interval.until) {
        throw Objection.unproven(
            "missing history may hide that " + claim.name() + " follows the end at " + process);
      }
    }
  }

  /** An unreadable stamp may have brought news of any end, except one that comes after it. */
  private void checkDamage() {
    List<StoredInterval> tainted = cut.stream().filter(interval -> interval.tainted).toList();
    if (tainted.isEmpty()) {
      return;
    }
    Past starts = pastOf(tainted, true);
    for (StoredInterval interval : cut) {
      if (!interval.neverEnds
          && !tainted.equals(List.of(interval))
          && !new Past(run, Map.of(interval.history, interval.endTime), true)
              .hasAllDamageOf(starts)) {
        throw Objection.unproven(
            "an unreadable stamp may hide that a start follows the end at "
                + interval.entry.process());
      }
    }
  }
}
