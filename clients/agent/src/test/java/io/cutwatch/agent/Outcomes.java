package io.cutwatch.agent;

import io.cutwatch.api.WatchReport;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.stream.Stream;

/** Runs whose watches are named by their conditions. A question about one finishes the run. */
final class Outcomes {
  private Outcomes() {}

  static TestRun watching(String... conditions) {
    return TestRun.start(
        Stream.of(conditions).map(text -> new WatchSpec(nameOf(text), text, null)).toList());
  }

  private static String nameOf(String condition) {
    return "w" + Integer.toHexString(condition.hashCode());
  }

  static WatchReport report(TestRun run, String condition) {
    return run.finish().watches().stream()
        .filter(watch -> watch.name().equals(nameOf(condition)))
        .findAny()
        .orElseThrow();
  }

  /** What {@code $k} was in each detection. */
  static List<String> keys(TestRun run, String condition) {
    return report(run, condition).detections().stream()
        .map(reported -> reported.detection().bindings().get("k"))
        .toList();
  }

  static List<String> gaps(TestRun run, String condition) {
    return report(run, condition).gaps().stream().map(Gap::reason).toList();
  }
}
