package io.cutwatch.oracle;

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
    @Nullable Long aliveMicros) {

  public boolean isOpen() {
    return endStep == Integer.MAX_VALUE;
  }

  Interval lastingUntil(@Nullable Long micros) {
    return new Interval(
        process, number, from, until, startStep, endStep, startMicros, endMicros, micros);
  }

  /** Whether the watch's WITHIN keeps this interval from matching one that starts later. */
  public boolean endsTooLongBefore(Interval other, Watch watch) {
    return watch.withinMicros() != null
        && other.startMicros != null
        && (aliveMicros == null || other.startMicros - aliveMicros > watch.withinMicros());
  }

  /** Whether the interval is known to have lasted until the time from which the watch applies. */
  public boolean countsFor(Watch watch) {
    return watch.sinceMicros() == null
        || (aliveMicros != null && aliveMicros >= watch.sinceMicros());
  }
}
