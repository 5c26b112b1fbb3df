package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The latest start of some intervals, whose hosts' clocks may differ. If none has a start, it is
 * the first opening.
 */
final class LatestStart {
  private static final Comparator<Reading> BY_TIME = Comparator.comparingLong(Reading::micros);

  private final Clocks clocks;
  private final List<Start> starts;
  private final boolean opening;
  private final Collection<Start> all;

  // Of each host whose start may be the latest, the bounds of its own latest one.
  private final List<Reading> earliest;
  private final List<Reading> latest;

  LatestStart(Collection<Start> all, Clocks clocks) {
    this.clocks = clocks;
    this.all = all;
    starts = new ArrayList<>(all);
    starts.removeIf(Start::opening);
    opening = starts.isEmpty();
    if (opening) {
      starts.addAll(all);
    }
    earliest = contenders(Start::earliest);
    latest = contenders(Start::latest);
  }

  /** The later of this reading and the intervals' latest start, even if that is an opening. */
  static LatestStart notBefore(Reading least, Collection<Start> starts, Clocks clocks) {
    List<Start> all = new ArrayList<>(starts);
    if (starts.stream().allMatch(Start::opening)) {
      Start first = Collections.min(starts, Comparator.comparing(Start::latest, BY_TIME));
      all.add(new Start(first.earliest(), first.latest(), false, null));
    }
    all.add(Start.at(least));
    return new LatestStart(all, clocks);
  }

  private List<Reading> contenders(Function<Start, Reading> bound) {
    Comparator<Reading> order = opening ? BY_TIME.reversed() : BY_TIME;
    List<Reading> readings = new ArrayList<>();
    starts.forEach(start -> readings.add(bound.apply(start)));
    long best = Collections.max(readings, order).micros();
    long from = clocks.earliest(clocks.earliest(best, 0, Distance.APART), 0, Distance.APART);
    long to = clocks.latest(clocks.latest(best, 0, Distance.APART), 0, Distance.APART);
    Map<Object, Reading> byHost = new HashMap<>();
    for (Reading each : readings) {
      if (from <= each.micros() && each.micros() <= to) {
        byHost.merge(each.process().host(), each, BinaryOperator.maxBy(order));
      }
    }
    return List.copyOf(byHost.values());
  }

  /** Whether no interval has a start. */
  boolean isOpening() {
    return opening;
  }

  /** The least that each host's part of it may be. */
  List<Reading> earliestReadings() {
    return earliest;
  }

  /** A history on whose clock it is known best. */
  Timeline clock() {
    Comparator<Reading> order = BY_TIME.thenComparingLong(each -> each.process().history());
    return latest.stream().max(opening ? order.reversed() : order).orElseThrow().process();
  }

  /** The gap for a death on whose unknown time it depends, if there is one. */
  @Nullable Gap death() {
    return starts.stream()
        .filter(start -> start.latest().micros() > plus(0).earliestOn(start.latest().process()))
        .map(Start::death)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  Moment plus(long micros) {
    return plus(micros, micros);
  }

  /** Later by an amount that lies between these two. */
  Moment plus(long leastMicros, long mostMicros) {
    return between(earliest, leastMicros, latest, mostMicros);
  }

  /** Were each start as early as it may be, so that only the clocks leave it open. */
  Moment atEarliest() {
    return between(earliest, 0, earliest, 0);
  }

  Moment atLatest() {
    return between(latest, 0, latest, 0);
  }

  private Moment between(List<Reading> from, long leastMicros, List<Reading> to, long mostMicros) {
    return new Moment() {
      @Override
      public long earliestOn(Timeline process) {
        return combine(from, start -> earliestAfter(start, leastMicros, process));
      }

      @Override
      public long latestOn(Timeline process) {
        return combine(to, start -> start.latestOn(process, mostMicros, clocks));
      }

      /** Each start may be shown to come first on another clock. */
      @Override
      public boolean isReachedBy(List<Reading> times) {
        return opening
            ? Moment.super.isReachedBy(times)
            : to.stream().allMatch(start -> isReached(start, mostMicros, times));
      }
    };
  }

  /**
   * A clock that is set back shortens the intervals of its own host too. So in a breach, no length
   * rules out a match of several hosts.
   */
  private long earliestAfter(Reading start, long laterByMicros, Timeline process) {
    if (laterByMicros > 0
        && !clocks.breaches().isEmpty()
        && start.process().distanceTo(process) == Distance.SAME_HOST
        && all.stream()
            .anyMatch(each -> each.latest().process().distanceTo(process) != Distance.SAME_HOST)) {
      return clocks.earliest(start.micros(), laterByMicros, Distance.SAME_MACHINE);
    }
    return start.earliestOn(process, laterByMicros, clocks);
  }

  /** Whether one of the times is surely so long after the start, or longer. */
  boolean isReached(Reading start, long laterByMicros, List<Reading> times) {
    return times.stream()
        .anyMatch(time -> time.micros() >= start.latestOn(time.process(), laterByMicros, clocks));
  }

  private long combine(List<Reading> readings, ToLongFunction<Reading> onOneClock) {
    long best = onOneClock.applyAsLong(readings.get(0));
    for (int i = 1; i < readings.size(); i++) {
      long time = onOneClock.applyAsLong(readings.get(i));
      best = opening ? Math.min(best, time) : Math.max(best, time);
    }
    return best;
  }
}
