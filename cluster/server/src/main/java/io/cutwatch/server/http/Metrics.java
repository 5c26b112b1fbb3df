package io.cutwatch.server.http;

import io.cutwatch.api.Status;
import io.cutwatch.api.Timing;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Holdup;
import io.cutwatch.model.Projects;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.wire.Address;
import io.javalin.config.RoutesConfig;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The cluster's status for Prometheus. */
public final class Metrics implements Routes {
  private final LocalDebugger debugger;
  private final LedgerView ledger;

  public Metrics(LocalDebugger debugger, LedgerView ledger) {
    this.ledger = ledger;
    this.debugger = debugger;
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.get(
        "/metrics",
        request -> {
          String project = ProjectGuard.project(request);
          var text = new ByteArrayOutputStream();
          PrometheusTextFormatWriter.create().write(text, of(debugger.inProject(project).status()));
          List<Run> runs =
              ledger.runs().stream()
                  .filter(run -> Projects.covers(project, run.project()))
                  .toList();
          PrometheusTextFormatWriter.create().write(text, DetectionCounters.of(runs));
          PrometheusTextFormatWriter.create().write(text, VerdictMetrics.of(runs));
          request.contentType(PrometheusTextFormatWriter.CONTENT_TYPE).result(text.toByteArray());
        });
  }

  private MetricSnapshots of(Status status) {
    var gauges = new Gauges();
    Status.Placement placement = status.placement();
    gauges.add(
        "absent_nodes", "Nodes whose copies others hold", Labels.EMPTY, placement.absent().size());
    if (!placement.zones().isEmpty()) {
      gauges.add(
          "zone_risks",
          "Why the loss of a zone would do harm",
          Labels.EMPTY,
          placement.zoneRisks().size());
    }
    for (Status.Node node : status.nodes()) {
      Labels labels = Labels.of("node", node.address());
      gauges.add("node_up", "1 if the node answers", labels, node.up() ? 1 : 0);
      if (node.up()) {
        gauges.add("node_leader", "1 if it leads the ledger", labels, node.leader() ? 1 : 0);
        gauges.add("node_problems", "Problems that status names", labels, node.problems().size());
        gauges.add(
            "node_disk_used_bytes", "Disk that histories take", labels, node.diskUsedBytes());
        gauges.add(
            "node_checker_disk_bytes", "Disk that checkers take", labels, node.checkerDiskBytes());
        gauges.add("node_disk_free_bytes", "Disk that is left", labels, node.diskFreeBytes());
        Long fullSeconds = node.diskFullSeconds();
        if (fullSeconds != null) {
          gauges.add("node_disk_full_seconds", "Until the disk is full", labels, fullSeconds);
        }
        gauges.add("node_heap_used_bytes", "Heap in use", labels, node.heapUsedBytes());
        gauges.add("node_missing_copies", "Histories that it lacks", labels, node.missingCopies());
        for (Status.Job job : node.jobs()) {
          Labels of = labels.add("run", job.run()).add("part", job.part());
          gauges.add("job_behind", "1 if the checker is behind", of, job.behind() ? 1 : 0);
        }
      }
    }
    for (Status.Host host : status.hosts()) {
      Labels labels =
          withProject(Labels.of("host", host.name()), Projects.noneIfNull(host.project()));
      gauges.add(
          "host_connected", "1 if its shipper is connected", labels, host.connected() ? 1 : 0);
      gauges.add(
          "host_problems", "1 if status names a problem", labels, host.problem() == null ? 0 : 1);
      if (host.connected()) {
        gauges.add("host_spool_bytes", "History yet to be confirmed", labels, host.spoolBytes());
      }
      Status.Clock clock = host.clock();
      if (clock != null) {
        gauges.add(
            "host_clock_offset_seconds",
            "How far its clock is ahead of a node's",
            labels,
            clock.offsetMicros() / 1e6);
        gauges.add(
            "host_clock_error_seconds",
            "How far that offset may be out",
            labels,
            clock.errorMicros() / 1e6);
      }
    }
    status.runs().forEach(run -> addRun(run, gauges));
    // A silent node would be waited for once for each run.
    List<Address> up =
        status.nodes().stream()
            .filter(Status.Node::up)
            .map(node -> Address.parse(node.address()))
            .toList();
    status.runs().forEach(run -> addStages(run.name(), up, gauges));
    return gauges.snapshots();
  }

  static Labels withProject(Labels labels, String project) {
    return project.isEmpty() ? labels : labels.add("project", project);
  }

  private void addStages(String run, List<Address> nodes, Gauges gauges) {
    List<Timing> timings;
    try {
      timings = debugger.timings(run, nodes);
    } catch (BadInputException deletedMeanwhile) {
      return;
    }
    for (String stage : timings.isEmpty() ? List.<String>of() : Timing.STAGES) {
      long[] micros = timings.stream().mapToLong(t -> t.stageMicros(stage)).sorted().toArray();
      for (int percent : new int[] {50, 99}) {
        gauges.add(
            "detection_stage_seconds",
            "How long a stage of the latest detections took",
            Labels.of("run", run, "stage", stage, "percentile", Integer.toString(percent)),
            micros[(micros.length - 1) * percent / 100] / 1e6);
      }
    }
  }

  private static void addRun(Status.Run run, Gauges gauges) {
    gauges.add(
        "run_spread",
        "Its shares; 1 if it is not spread",
        Labels.of("run", run.name()),
        run.spread());
    gauges.add(
        "run_off_roster",
        "Processes that its roster lacks",
        Labels.of("run", run.name()),
        run.offRoster().size());
    Status.Behind behind = run.behind();
    for (Holdup.Cause cause : Holdup.Cause.values()) {
      gauges.add(
          "run_behind_seconds",
          "For how long its checking has been behind",
          Labels.of("run", run.name(), "cause", cause.name().toLowerCase(Locale.ROOT)),
          behind != null && behind.cause() == cause
              ? TimeUnit.MILLISECONDS.toSeconds(behind.millis())
              : 0);
    }
    Status.Retention retention = run.retention();
    if (retention != null) {
      Labels labels = Labels.of("run", run.name());
      gauges.add(
          "run_trimmed_bytes", "History that has been trimmed", labels, retention.trimmedBytes());
      gauges.add(
          "run_trim_holds", "Things that hold its trimming back", labels, retention.holds().size());
    }
    for (Status.Watch watch : run.watches()) {
      Labels labels = Labels.of("run", run.name(), "watch", watch.name());
      gauges.add(
          "watch_lag_bytes", "Confirmed history yet to be checked", labels, watch.lagBytes());
      gauges.add("watch_checkers", "Nodes that are checking it", labels, watch.checkers().size());
      gauges.add("watch_detections", "Detections so far", labels, watch.detections());
      if (!watch.waitingFor().isEmpty()) {
        gauges.add("watch_waiting", "What it waits for", labels.add("for", watch.waitingFor()), 1);
      }
    }
    for (Status.Process process : run.processes()) {
      Labels labels =
          Labels.of("run", run.name(), "process", process.name(), "history", process.history());
      gauges.add("process_confirmed_bytes", "Confirmed history", labels, process.confirmedBytes());
      Long lagMillis = process.lagMillis();
      if (lagMillis != null) {
        gauges.add(
            "process_lag_seconds",
            "Time since all its history was known to be confirmed",
            labels,
            lagMillis / 1e3);
      }
    }
  }

  private static final class Gauges {
    private final Map<String, GaugeSnapshot.Builder> byName = new HashMap<>();

    void add(String name, String help, Labels labels, Number value) {
      byName
          .computeIfAbsent(name, n -> GaugeSnapshot.builder().name("cutwatch_" + n).help(help))
          .dataPoint(
              GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
    }

    MetricSnapshots snapshots() {
      MetricSnapshots.Builder all = MetricSnapshots.builder();
      byName.values().forEach(gauge -> all.metricSnapshot(gauge.build()));
      return all.build();
    }
  }
}
