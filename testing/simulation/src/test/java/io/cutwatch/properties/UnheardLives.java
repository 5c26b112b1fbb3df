package io.cutwatch.properties;

import static java.util.Objects.requireNonNull;

import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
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

  private UnheardLives() {}

  /** Whether such a life could undo the match, by having a flag that its name must lack. */
  static boolean mayChange(Match match) {
    return match.cut().values().stream().anyMatch(UnheardLives::holdsWhileDown);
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
}
