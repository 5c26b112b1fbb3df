package io.cutwatch.cli.console;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Report;
import org.jspecify.annotations.Nullable;

/** What {@code --stop-at-first} stops at. A run's stream also has removed watches' detections. */
public final class FirstDetection {
  private FirstDetection() {}

  /** Of one watch, or with null of any that the run still has. */
  public static boolean exists(Debugger debugger, String run, @Nullable String watch) {
    return !debugger.detections(run, watch, 0, 1).isEmpty()
        && debugger.report(run, 0).watches().stream().anyMatch(each -> each.detectionCount() > 0);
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
