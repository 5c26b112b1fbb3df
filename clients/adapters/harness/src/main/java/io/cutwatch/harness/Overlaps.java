package io.cutwatch.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.stream.Collectors;

/** Watches for two processes that hold the same key of a flag, and says which did. */
public final class Overlaps {
  private Overlaps() {}

  /** A watch that is named after the flag. */
  public static WatchSpec of(String flag) {
    return new WatchSpec(flag, condition(flag), null);
  }

  /** A watch that is named after the flag, with {@code -alive} added. */
  public static WatchSpec whileAlive(String flag) {
    return new WatchSpec(flag + "-alive", condition(flag) + " WHILE ALIVE", null);
  }

  private static String condition(String flag) {
    return flag + "[$key]@$a AND " + flag + "[$key]@$b";
  }

  /** Finishes the run. */
  public static Verdict verdict(TestRun run, String watch) {
    return report(run, watch).verdict();
  }

  /** Finishes the run, and returns the reason for the one gap of a watch that detected nothing. */
  public static String onlyGap(TestRun run, String watch) {
    WatchReport report = report(run, watch);
    assertThat(report.verdict()).isEqualTo(Verdict.INCOMPLETE);
    assertThat(report.gaps()).hasSize(1);
    return report.gaps().get(0).reason();
  }

  private static WatchReport report(TestRun run, String watch) {
    return run.finish().watches().stream()
        .filter(w -> w.name().equals(watch))
        .findAny()
        .orElseThrow();
  }

  /** Finishes the run, and returns each detection as its key and processes: {@code k a+b}. */
  public static List<String> found(TestRun run, String watch) {
    WatchReport report = report(run, watch);
    assertThat(report.gaps()).as("the gaps of %s", watch).isEmpty();
    assertThat(report.verdict())
        .isEqualTo(report.detections().isEmpty() ? Verdict.NEVER_HELD : Verdict.DETECTED);
    return report.detections().stream()
        .map(reported -> reported.detection())
        .map(
            detection ->
                detection.bindings().get("key")
                    + " "
                    + detection.cut().stream()
                        .map(entry -> entry.process())
                        .sorted()
                        .collect(Collectors.joining("+")))
        .toList();
  }
}
