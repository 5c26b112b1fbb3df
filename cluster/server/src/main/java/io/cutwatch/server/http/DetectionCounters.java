package io.cutwatch.server.http;

import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;

/**
 * Counts detections until their run is deleted. The gauges go when a run's checking ends, so a
 * detection in its last seconds would never be scraped from them.
 */
final class DetectionCounters {
  private DetectionCounters() {}

  static MetricSnapshots of(List<Run> runs) {
    CounterSnapshot.Builder counters =
        CounterSnapshot.builder().name("cutwatch_detections").help("Detections of a watch");
    for (Run run : runs) {
      for (RunWatch watch : run.watches()) {
        counters.dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(
                    Metrics.withProject(
                        Labels.of("run", run.name(), "watch", watch.name()), run.project()))
                .value((double) watch.detections())
                .build());
      }
    }
    return MetricSnapshots.of(counters.build());
  }
}
