package io.cutwatch.oracle;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Reads a scenario as a live run in which no process closes its history. Each is killed some time
 * before its restart or its end, and that step's time is when it was found dead. The time of any
 * other step is a sighting, so a step with none is one that the shipper did not see.
 */
final class Kills {
  private static final long MAX_TAKEOVER_MICROS = 1_000_000;
  private static final long NEVER_SEEN = Long.MIN_VALUE / 2;

  private record Kill(int step, long lastSeenMicros, long foundMicros) {}

  private final Execution execution;
  private final Map<Integer, Kill> byRestart = new HashMap<>();
  private final Map<String, Kill> byEnd = new HashMap<>();

  Kills(Scenario scenario, Execution execution) {
    this.execution = execution;
    Map<String, Long> lastSeen = new HashMap<>();
    List<Step> steps = scenario.steps();
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      long seen = lastSeen.getOrDefault(step.process(), NEVER_SEEN);
      long now = step.wallMicros() == null ? seen : Math.max(seen, step.wallMicros());
      if (step.op() instanceof Step.Restart) {
        byRestart.put(i, new Kill(i, seen, now));
      } else if (step.op() instanceof Step.End) {
        byEnd.put(step.process(), new Kill(i, seen, now));
      }
      lastSeen.put(step.process(), now);
    }
  }

  /** It lasts until its process was last seen, or heard of an event on one of these processes. */
  Interval asKnown(Interval interval, Set<String> processes) {
    if (!isKilled(interval)) {
      // It may have died since it was last seen, so a match that needs more of its life must wait.
      return interval.killedAt(
          Objects.requireNonNullElse(interval.life().aliveMicros(), NEVER_SEEN));
    }
    Kill kill = killOf(interval);
    long alive = kill.lastSeenMicros;
    for (String process : processes) {
      Long heard = execution.latestHeard(kill.step, process);
      if (heard != null && !process.equals(interval.process())) {
        alive = Math.max(alive, Math.min(heard, kill.foundMicros));
      }
    }
    return startingAt(kill.foundMicros, interval).killedAt(alive);
  }

  /** It lasts until its process was found dead, or taken over from in a short unseen stretch. */
  Interval atMost(Interval interval, Set<String> processes) {
    Interval known = asKnown(interval, processes);
    if (!isKilled(interval)) {
      return known;
    }
    Kill kill = killOf(interval);
    Interval early = startingAt(kill.lastSeenMicros, interval);
    return kill.foundMicros - kill.lastSeenMicros > MAX_TAKEOVER_MICROS
        ? early.killedAt(kill.foundMicros)
        : early.killedAt(kill.foundMicros, requireNonNull(known.life().aliveMicros()));
  }

  private static Interval startingAt(long deathMicros, Interval interval) {
    return interval.gaugesDied() ? interval.fromDeath(interval.startStep(), deathMicros) : interval;
  }

  private boolean isKilled(Interval interval) {
    return byRestart.containsKey(interval.life().restartStep())
        || byEnd.containsKey(interval.process());
  }

  private Kill killOf(Interval interval) {
    return requireNonNull(
        byRestart.getOrDefault(interval.life().restartStep(), byEnd.get(interval.process())));
  }
}
