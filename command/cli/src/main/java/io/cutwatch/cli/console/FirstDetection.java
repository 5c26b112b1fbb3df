package io.cutwatch.cli.console;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Report;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.KnownBindings;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What {@code --stop-at-first} stops at: a detection that is neither expected nor known. A run's
 * stream also has removed watches' detections.
 */
public final class FirstDetection {
  private FirstDetection() {}

  /** Of one watch, or with null of any that the run still has. */
  public static boolean exists(Debugger debugger, String run, @Nullable String watch) {
    return !debugger.detections(run, watch, 0, 1).isEmpty()
        && debugger.report(run, 0).watches().stream()
            .filter(each -> watch == null || each.name().equals(watch))
            .anyMatch(each -> each.failingCount() > 0);
  }

  /** Tells those of a stream. It asks for the run's watches when it meets one that is new to it. */
  static Predicate<Detection> test(Debugger debugger, String run) {
    Map<String, Predicate<Detection>> byWatch = new HashMap<>();
    return found ->
        byWatch
            .computeIfAbsent(
                found.watch(),
                name ->
                    debugger.watches(run).stream()
                        .filter(watch -> watch.name().equals(name) && watch.expect() == null)
                        .map(FirstDetection::isNotKnown)
                        .findAny()
                        .orElse(any -> false))
            .test(found);
  }

  private static Predicate<Detection> isNotKnown(WatchSpec watch) {
    return Predicate.not(KnownBindings.of(watch));
  }

  /** The sequence number to follow from, so that no removed watch's detection comes first. */
  public static long skipRemoved(Debugger debugger, String run, long after) {
    Report report = debugger.report(run, 0);
    return report.watches().stream()
        .filter(watch -> watch.detectionCount() > 0)
        .flatMap(watch -> debugger.detections(run, watch.name(), after, 1).stream())
        .mapToLong(first -> first.sequence() - 1)
        .reduce(Math.max(after, report.lastSequence()), Math::min);
  }
}
