package io.cutwatch.server.http;

import io.cutwatch.api.Verdict;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.WatchSpec;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Objects;

/** Each watch's verdict, until its run is deleted. */
final class VerdictMetrics {
  /** A report calls this incomplete, but no alert should fire for a run that is under way. */
  private static final String PENDING = "pending";

  private VerdictMetrics() {}

  static MetricSnapshots of(List<Run> runs) {
    var gauge = GaugeSnapshot.builder().name("cutwatch_watch_verdict").help("1, under its verdict");
    for (Run run : runs) {
      for (RunWatch watch : run.watches()) {
        String expected = Objects.requireNonNullElse(watch.spec().expect(), WatchSpec.NEVER_HELD);
        Labels labels =
            Metrics.withProject(Labels.of("run", run.name(), "watch", watch.name()), run.project())
                .add("verdict", verdictOf(watch))
                .add("expected", expected);
        gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(1).build());
      }
    }
    return MetricSnapshots.of(gauge.build());
  }

  private static String verdictOf(RunWatch watch) {
    return watch.detections() == 0 && watch.conclusion() == null
        ? PENDING
        : Verdict.valueOf(watch.verdict().name()).toString();
  }
}
