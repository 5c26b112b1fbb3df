package io.cutwatch.properties;

import static java.util.Objects.requireNonNull;

import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.ClockSearch;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * An outage rests on absence. Until every host has been heard from, one may show a life, such as a
 * namesake's, that moves where an outage begins or ends. The records so far are the same with that
 * life and without it, but the right detection is not.
 */
final class UnheardLives {
  private static final long NEVER = Long.MAX_VALUE / 4;

  private UnheardLives() {}

  /** Whether such a life could undo the match, move one of its starts, or give an earlier match. */
  static boolean mayChange(Scenario scenario, Answer answer, Match match) {
    List<Interval> cut = List.copyOf(match.cut().values());
    if (cut.stream().noneMatch(UnheardLives::holdsWhileDown)) {
      return false;
    }
    long needed = neededUntil(cut, answer.watch());
    if (cut.stream()
        .anyMatch(each -> beginsAtALifesEdge(each, scenario) || needsDowntime(each, needed))) {
      return true;
    }
    List<List<Interval>> longest =
        cut.stream()
            .map(each -> answer.candidates(match, each.process()))
            .map(all -> all.stream().map(each -> atItsLongest(each, scenario)).toList())
            .toList();
    List<Interval> earliest =
        new ClockSearch(answer.execution()).earliest(longest, answer.watch()).orElseThrow();
    return !numbers(earliest).equals(numbers(cut));
  }

  /** Whether all of the cut may be down, and no life in it lasts through the time that counts. */
  static boolean needsOthersAlive(Scenario scenario, Watch watch, Match match) {
    List<Interval> cut = List.copyOf(match.cut().values());
    if (!cut.stream().allMatch(UnheardLives::holdsWhileDown)) {
      return false;
    }
    long start =
        cut.stream()
            .map(Interval::startMicros)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElseGet(() -> cut.stream().mapToLong(Interval::openedMicros).min().orElseThrow());
    long needed = Math.max(start + watch.forMicros(), neededUntil(cut, watch));
    return cut.stream().noneMatch(each -> livesThrough(start, needed, each, scenario));
  }

  private static boolean livesThrough(long from, long to, Interval interval, Scenario scenario) {
    long began =
        interval.startStep() < 0
            ? interval.openedMicros()
            : scenario.steps().get(interval.startStep()).wallMicros();
    Long alive = interval.life().aliveMicros();
    return began <= from && alive != null && alive >= to;
  }

  private static long neededUntil(List<Interval> cut, Watch watch) {
    long lasting = requireNonNull(watch.forMicros());
    Stream<Long> ends =
        cut.stream().map(Interval::startMicros).filter(Objects::nonNull).map(at -> at + lasting);
    return Stream.concat(ends, Stream.ofNullable(watch.sinceMicros())).reduce(0L, Math::max);
  }

  private static boolean holdsWhileDown(Interval interval) {
    return interval.uptime() != null;
  }

  /** At an opening, a restart or a death, and not by a change of a flag. */
  private static boolean beginsAtALifesEdge(Interval interval, Scenario scenario) {
    return holdsWhileDown(interval)
        && (interval.startStep() < 0
            || !(scenario.steps().get(interval.startStep()).op() instanceof Step.SetFlag));
  }

  private static boolean outlastsItsLife(Interval interval) {
    return holdsWhileDown(interval) && !interval.endedByItself() && interval.life().over();
  }

  private static boolean needsDowntime(Interval interval, long neededMicros) {
    Long alive = interval.life().aliveMicros();
    return outlastsItsLife(interval) && (alive == null || alive < neededMicros);
  }

  private static Interval atItsLongest(Interval interval, Scenario scenario) {
    boolean maybeSooner = beginsAtALifesEdge(interval, scenario);
    Long alive = outlastsItsLife(interval) ? Long.valueOf(NEVER) : interval.aliveMicros();
    return new Interval(
        interval.process(),
        interval.number(),
        interval.from(),
        interval.until(),
        interval.startStep(),
        interval.endStep(),
        maybeSooner ? null : interval.startMicros(),
        interval.endMicros(),
        alive,
        interval.endedByItself(),
        interval.life(),
        maybeSooner ? null : interval.openedMicros(),
        null);
  }

  private static List<Integer> numbers(List<Interval> cut) {
    return cut.stream().map(Interval::number).toList();
  }
}
