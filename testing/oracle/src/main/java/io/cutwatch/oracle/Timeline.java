package io.cutwatch.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One process's events, and the intervals that they make. It knows nothing of messages. */
final class Timeline {
  private record Event(
      int step, @Nullable Long wallMicros, @Nullable Long aliveMicros, Step.Op op) {}

  /** {@code until} is 0 while it is open. */
  private static final class Hold {
    final FlagId flag;
    final int from;
    int until;

    Hold(FlagId flag, int from) {
      this.flag = flag;
      this.from = from;
    }
  }

  /** The end of a life, with the flags that it left raised. */
  private record Death(
      Map<FlagId, Step.SetFlag> flags, int step, int position, @Nullable Long micros) {}

  private final List<Death> deaths = new ArrayList<>();
  private final List<Hold> holds = new ArrayList<>();
  private final Map<FlagId, Map<Long, Hold>> openHolds = new HashMap<>();
  private final String process;
  private final List<Event> events = new ArrayList<>();
  private final Map<FlagId, List<Integer>> positionsByFlag = new HashMap<>();
  private final List<Integer> restartPositions = new ArrayList<>();
  private final Map<FlagId, Step.SetFlag> raised = new HashMap<>();
  private final Map<Set<Fact>, List<Interval>> intervalsByPart = new HashMap<>();
  private @Nullable Long latestMicros;
  private @Nullable Long openedMicros;
  private boolean opened;
  private boolean closed;
  private int lastStep;

  Timeline(String process) {
    this.process = process;
  }

  void add(int index, Step step) {
    Long before = latestMicros;
    Long wall = step.wallMicros();
    openedMicros = opened || step.op() instanceof Step.Restart ? openedMicros : wall;
    opened = true;
    if (step.op() instanceof Step.Restart && !closed) {
      die();
    }
    lastStep = index;
    closed = step.op() instanceof Step.End;
    if (wall != null && (latestMicros == null || wall > latestMicros)) {
      latestMicros = wall;
    }
    if (closed) {
      die();
    }
    if (step.op() instanceof Step.SetFlag set && !set.flag().isGauge()) {
      addHold(index, set);
    } else if (step.op() instanceof Step.SetFlag set) {
      if (set.value()
          ? !set.equals(raised.put(set.flag(), set))
          : raised.remove(set.flag()) != null) {
        events.add(new Event(index, latestMicros, latestMicros, set));
        positionsByFlag.computeIfAbsent(set.flag(), flag -> new ArrayList<>()).add(position());
      }
    } else if (step.op() instanceof Step.Restart) {
      raised.clear();
      events.add(new Event(index, latestMicros, before, step.op()));
      restartPositions.add(position());
      openHolds.values().forEach(open -> open.values().forEach(hold -> hold.until = position()));
      openHolds.clear();
    }
  }

  void loseSight() {
    closed = true;
  }

  private void die() {
    Map<FlagId, Step.SetFlag> flags = new HashMap<>();
    openHolds.forEach(
        (flag, open) -> {
          if (!open.isEmpty()) {
            flags.put(flag, new Step.SetFlag(flag, true));
          }
        });
    deaths.add(new Death(flags, lastStep, position(), latestMicros));
  }

  private void addHold(int index, Step.SetFlag set) {
    Map<Long, Hold> open = openHolds.computeIfAbsent(set.flag(), flag -> new HashMap<>());
    if (open.containsKey(set.number()) == set.value()) {
      return;
    }
    if (set.value()) {
      var hold = new Hold(set.flag(), position() + 1);
      holds.add(hold);
      open.put(set.number(), hold);
    } else {
      Objects.requireNonNull(open.remove(set.number())).until = position() + 1;
    }
    events.add(
        new Event(
            index, latestMicros, latestMicros, new Step.SetFlag(set.flag(), !open.isEmpty())));
    positionsByFlag.computeIfAbsent(set.flag(), flag -> new ArrayList<>()).add(position());
  }

  List<Interval> holdsOf(Predicate<FlagId> flags, boolean endless) {
    List<Interval> found = new ArrayList<>();
    for (Hold hold : holds) {
      if (flags.test(hold.flag)) {
        found.add(
            interval(
                found.size() + 1,
                hold.from,
                endless || hold.until == 0 ? position() + 1 : hold.until));
      }
    }
    return found;
  }

  int position() {
    return events.size();
  }

  @Nullable Long wallAt(int position) {
    return position == 0 ? null : events.get(position - 1).wallMicros();
  }

  long valueAt(FlagId gauge, int position) {
    List<Integer> changes = positionsByFlag.getOrDefault(gauge, List.of());
    int found = Collections.binarySearch(changes, position);
    return ((Step.SetFlag) events.get(changes.get(found >= 0 ? found : -found - 2) - 1).op())
        .number();
  }

  Set<FlagId> everRaised() {
    return positionsByFlag.keySet();
  }

  List<Interval> intervals(Set<Fact> part) {
    return intervalsByPart.computeIfAbsent(part, this::findIntervals);
  }

  /**
   * With those that start where a life ends, and its gauges lose their values. If a restart
   * follows, its interval is the same one, and only WITHIN tells the two apart.
   */
  List<Interval> intervals(Set<Fact> part, Watch watch) {
    List<Interval> living = intervals(part);
    if (watch.forMicros() != null || watch.whileAlive() || part.stream().anyMatch(Fact::value)) {
      return living;
    }
    List<Interval> all = new ArrayList<>(living);
    for (Death death : deaths) {
      int at = death.position;
      List<Interval> before = living.stream().filter(each -> each.from() <= at).toList();
      if (holds(part, death.flags)
          && before.stream().allMatch(each -> each.until() <= at)
          && (at == position() || watch.withinMicros() != null)) {
        all.add(interval(before.size() + 1, at, at + 1).fromDeath(death.step, death.micros));
      }
    }
    all.sort(Comparator.comparingInt(Interval::from));
    return all;
  }

  private List<Interval> findIntervals(Set<Fact> part) {
    Set<Integer> positions = new TreeSet<>(restartPositions);
    Set<Integer> breaks = new HashSet<>(restartPositions);
    for (Fact fact : part) {
      for (FlagId source : GaugeTest.sourcesOf(fact.flag())) {
        List<Integer> changes = positionsByFlag.getOrDefault(source, List.of());
        positions.addAll(changes);
        breaks.addAll(GaugeTest.isSide(fact.flag().name()) ? changes : List.of());
      }
    }
    List<Interval> intervals = new ArrayList<>();
    Map<FlagId, Step.SetFlag> up = new HashMap<>();
    int from = holds(part, up) ? 0 : -1;
    for (int position : positions) {
      Step.Op op = events.get(position - 1).op();
      if (!(op instanceof Step.SetFlag set)) {
        up.clear();
      } else if (set.value()) {
        up.put(set.flag(), set);
      } else {
        up.remove(set.flag());
      }
      if (from >= 0 && (breaks.contains(position) || !holds(part, up))) {
        intervals.add(interval(intervals.size() + 1, from, position));
        from = -1;
      }
      if (from < 0 && holds(part, up)) {
        from = position;
      }
    }
    if (from >= 0) {
      intervals.add(interval(intervals.size() + 1, from, position() + 1));
    }
    return intervals;
  }

  private static boolean holds(Set<Fact> part, Map<FlagId, Step.SetFlag> up) {
    return part.stream().allMatch(fact -> GaugeTest.isUp(fact.flag(), up) == fact.value());
  }

  private Interval interval(int number, int from, int until) {
    Event start = from == 0 ? null : events.get(from - 1);
    Event end = until > position() ? null : events.get(until - 1);
    return new Interval(
        process,
        number,
        from,
        until,
        start == null ? -1 : start.step(),
        end == null ? Integer.MAX_VALUE : end.step(),
        start == null ? null : start.wallMicros(),
        end == null ? latestMicros : end.wallMicros(),
        end == null ? latestMicros : end.aliveMicros(),
        end != null && end.op() instanceof Step.SetFlag,
        lifeAfter(from),
        openedMicros,
        null,
        false);
  }

  private Interval.Life lifeAfter(int position) {
    return restartPositions.stream()
        .filter(restart -> restart > position)
        .findFirst()
        .map(restart -> events.get(restart - 1))
        .map(restart -> new Interval.Life(restart.step(), true, restart.aliveMicros()))
        .orElse(new Interval.Life(Integer.MAX_VALUE, closed, latestMicros));
  }
}
