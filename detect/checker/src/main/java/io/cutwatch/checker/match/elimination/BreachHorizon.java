package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.model.Clocks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * In a breach, the clocks rule no interval out, so a count would try each with every later start,
 * and get the same gap each time. Once that gap is named, it can skip those that nothing shows to
 * have lasted until the start.
 */
public final class BreachHorizon {
  private final WatchContext watch;
  private final Reading start;
  private final Supplier<List<Timeline>> parties;
  private final List<Clocks.Breach> breaches;
  private final Map<Timeline, Long> byOwnClock = new HashMap<>();
  private final Map<Timeline, Long> horizons = new HashMap<>();

  /** {@code parties} are all processes that could be in a match with the start. */
  public BreachHorizon(WatchContext watch, Reading start, Supplier<List<Timeline>> parties) {
    this.watch = watch;
    this.start = start;
    this.parties = parties;
    Clocks clocks = watch.run().clocks();
    breaches =
        watch.limits().hasSlack() && !clocks.breaches().isEmpty()
            ? clocks.breachesIn(start.micros(), start.micros())
            : List.of();
  }

  /** What ends on the process by this time can give neither a match nor a new gap. */
  public long on(Timeline process) {
    boolean isNamed =
        !breaches.isEmpty()
            && breaches.stream()
                .anyMatch(breach -> watch.wallGaps().blames(breach, process, start.process()));
    return isNamed ? horizons.computeIfAbsent(process, this::find) : 0;
  }

  /** A process that has heard of an event lasted until it, whatever its own clock says. */
  private long find(Timeline process) {
    long horizon = lastTooSoon(process);
    for (Timeline other : parties.get()) {
      long lateEnough = lastTooSoon(other) + 1;
      if (other != process) {
        watch.shard().effort().spend(Join.LOOKUP_EFFORT);
        horizon =
            Times.last(
                horizon, time -> !watch.handoffs().follows(process, time, other, lateEnough));
      }
    }
    return horizon;
  }

  private long lastTooSoon(Timeline process) {
    return byOwnClock.computeIfAbsent(
        process,
        first ->
            Times.lastBefore(
                process,
                start.latestOn(process, -watch.limits().slackMicros(), watch.run().clocks())));
  }
}
