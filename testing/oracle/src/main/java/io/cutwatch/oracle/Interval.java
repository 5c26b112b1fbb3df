package io.cutwatch.oracle;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A maximal stretch in which a local part holds. Positions count a process's events from 1.
 *
 * @param from the starting event's position, or 0 if the part held from the start
 * @param until the ending event's position; if open, one past the process's last event
 * @param startStep the starting event's index in the scenario, or -1
 * @param endStep the ending event's index in the scenario, or {@link Integer#MAX_VALUE}
 * @param endMicros if open, the process's latest time
 * @param aliveMicros as {@code endMicros}, but if a restart ends it, the last time before that
 * @param endedByItself its ending event is a change of a flag
 * @param life that of its process in which it lies
 * @param openedMicros the time of its process's first step, unless that is a restart
 * @param uptime null unless the interval holds while its process is down
 * @param gaugesDied it is no outage, and starts where its life ends, after the event at {@code
 *     from}
 */
public record Interval(
    String process,
    int number,
    int from,
    int until,
    int startStep,
    int endStep,
    @Nullable Long startMicros,
    @Nullable Long endMicros,
    @Nullable Long aliveMicros,
    boolean endedByItself,
    Life life,
    @Nullable Long openedMicros,
    @Nullable Uptime uptime,
    boolean gaugesDied) {

  /**
   * A process's steps up to a restart, or to its last.
   *
   * @param restartStep the index of that restart, or {@link Integer#MAX_VALUE}
   * @param over it has died, or closed its probe
   * @param aliveMicros its latest time
   * @param takeoverMicros a start after this time is a takeover, which follows the death
   */
  public record Life(
      int restartStep, boolean over, @Nullable Long aliveMicros, long takeoverMicros) {
    Life(int restartStep, boolean over, @Nullable Long aliveMicros) {
      this(restartStep, over, aliveMicros, Long.MAX_VALUE);
    }

    boolean endsBefore(long micros) {
      return aliveMicros == null || aliveMicros < micros;
    }
  }

  public boolean isOpen() {
    return endStep == Integer.MAX_VALUE;
  }

  /** Its process is killed at this time, which ends the interval unless that ended by itself. */
  Interval killedAt(long micros) {
    return killedAt(micros, Long.MAX_VALUE);
  }

  /** The same, but it dies before any start that comes after {@code takeoverMicros}. */
  Interval killedAt(long micros, long takeoverMicros) {
    return new Interval(
        process,
        number,
        from,
        until,
        startStep,
        endStep,
        startMicros,
        endMicros,
        endedByItself ? aliveMicros : Long.valueOf(micros),
        endedByItself,
        new Life(life.restartStep, true, micros, takeoverMicros),
        openedMicros,
        uptime,
        gaugesDied);
  }

  Interval fromDeath(int step, @Nullable Long micros) {
    return new Interval(
        process,
        number,
        from,
        until,
        step,
        endStep,
        micros,
        endMicros,
        aliveMicros,
        endedByItself,
        life,
        openedMicros,
        uptime,
        true);
  }

  /** The same events, over another stretch of the wall clock. */
  Interval lasting(@Nullable Long start, long end, long opened, Uptime counted) {
    return new Interval(
        process,
        number,
        from,
        until,
        startStep,
        endStep,
        start,
        endMicros,
        end,
        endedByItself,
        life,
        opened,
        counted,
        gaugesDied);
  }

  /** Whether the watch's limits on the wall clock keep this interval from matching the other. */
  public boolean endsTooLongBefore(Interval other, Watch watch) {
    Long start = other.startMicros;
    return start != null
        && !(gaugesDied && equals(other))
        && ((watch.withinMicros() != null && endsBefore(start - watch.withinMicros()))
            || (watch.forMicros() != null && endsBefore(start + watch.forMicros()))
            || (watch.whileAlive() && !endedByItself && endsBefore(start))
            || (watch.whileAlive() && life.over && life.endsBefore(start))
            || (start > life.takeoverMicros && needsLifeAtStart(watch)));
  }

  private boolean needsLifeAtStart(Watch watch) {
    boolean noSlack = watch.forMicros() != null || Long.valueOf(0).equals(watch.withinMicros());
    return watch.whileAlive() || (noSlack && !endedByItself);
  }

  /**
   * Where no interval of a cut has a start, FOR counts from when its first process opened. Where
   * all hold while their processes are down, it counts only while some process is alive.
   */
  boolean endsTooSoonIn(List<Interval> cut, Watch watch) {
    Long lasting = watch.forMicros();
    if (lasting == null || aliveMicros == null) {
      return lasting != null && lasting > 0;
    }
    if (cut.stream()
        .allMatch(i -> i.openedMicros != null && endsBefore(i.openedMicros + lasting))) {
      return true;
    }
    if (uptime == null || cut.stream().anyMatch(i -> i.uptime == null)) {
      return false;
    }
    long start =
        cut.stream()
            .map(Interval::startMicros)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElseGet(
                () ->
                    cut.stream()
                        .map(Interval::openedMicros)
                        .filter(Objects::nonNull)
                        .min(Long::compare)
                        .orElseThrow());
    return uptime.between(start, aliveMicros) < lasting;
  }

  private boolean endsBefore(long micros) {
    return aliveMicros == null || aliveMicros < micros;
  }

  /** Whether the interval is known to have lasted until the time from which the watch applies. */
  public boolean countsFor(Watch watch) {
    return watch.sinceMicros() == null
        || (aliveMicros != null && aliveMicros >= watch.sinceMicros());
  }
}
