package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Incident;
import io.cutwatch.api.Incidents;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.cli.console.Finality;
import io.cutwatch.cli.console.FirstDetection;
import io.cutwatch.cli.console.LiveDetections;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.console.VerdictWait;
import io.cutwatch.cli.console.WaitEnd;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.cli.options.ReportOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.report.TextReport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Show a run's verdicts, detections and gaps, and exit with their status.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch report nightly-41",
      "  cutwatch report nightly-41 --follow --stop-at-first",
      "  cutwatch report nightly-41 --watch two-leaders --after 200 --limit 50",
      "  cutwatch report nightly-41 --baseline nightly-40.json",
      "  cutwatch report nightly-41 --wait 5m --junit results.xml --html report.html"
    })
final class ReportCommand implements Callable<Integer> {
  private static final Duration USUAL_WAIT = Duration.ofSeconds(10);
  private static final Duration SLICE = Duration.ofMillis(200);

  @Parameters(paramLabel = "RUN", converter = NameConverter.class)
  String run;

  @Option(
      names = "--follow",
      description =
          "Print each detection as it comes, until the verdicts are final. With --json, one object"
              + " a line.")
  boolean follow;

  @Option(
      names = "--watch",
      converter = NameConverter.class,
      paramLabel = "NAME",
      description = "Show only this watch.")
  @Nullable String watch;

  @Option(
      names = "--incident",
      paramLabel = "N",
      description =
          "Show only the detections of this incident, or of the one that has detection N.")
  @Nullable Long incident;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description =
          "How long to wait for final verdicts. Default: 10s for the checkers of a finished run.")
  @Nullable Duration wait;

  @Mixin ReportOptions report;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    report.validate();
    if (watch != null && (report.json || follow)) {
      throw new BadInputException("--watch does not go with --json or --follow, which show all");
    }
    if (incident != null && (watch != null || report.json || follow)) {
      throw new BadInputException("--incident does not go with --watch, --json or --follow");
    }
    if (follow && report.baseline != null) {
      throw new BadInputException(
          "--baseline compares whole reports, so it does not go with --follow");
    }
    if (report.json && !follow && (report.after != 0 || report.limit != null)) {
      Terminal.tell("--json has every detection, whatever --after and --limit say");
    }
    try (Debugger debugger = cluster.connect()) {
      if (follow) {
        return follow(debugger);
      }
      return print(debugger);
    }
  }

  int print(Debugger debugger) throws IOException {
    WaitEnd end = awaitVerdicts(debugger);
    Incident only = incident == null ? null : Incidents.having(debugger, run, incident);
    return new ReportWriter(report, debugger, run, only == null ? watch : only.watch())
        .within(only)
        .after(end)
        .print();
  }

  private WaitEnd awaitVerdicts(Debugger debugger) {
    BooleanSupplier sawFirst =
        () -> report.stopAtFirst && FirstDetection.exists(debugger, run, watch);
    if (wait != null) {
      return VerdictWait.awaitFinal(debugger, run, wait, sawFirst);
    }
    return debugger.report(run, 0).finished()
        ? VerdictWait.await(debugger, run, USUAL_WAIT, sawFirst)
        : WaitEnd.UNSETTLED;
  }

  int follow(Debugger debugger) throws IOException {
    long startNanos = System.nanoTime();
    var finality = new Finality(debugger, run);
    long after =
        report.stopAtFirst ? FirstDetection.skipRemoved(debugger, run, report.after) : report.after;
    WaitEnd end = WaitEnd.UNSETTLED;
    try (LiveDetections live =
        new LiveDetections(debugger, run, after, report.stopAtFirst, this::print)) {
      while (!live.hasEnded()
          && !System.out.checkError()
          && (wait == null
              || wait.compareTo(Duration.ofNanos(System.nanoTime() - startNanos)) > 0)) {
        end = WaitEnd.of(() -> finality.await(SLICE)).tellFailure();
        if (end.settled() || end.failed()) {
          live.drain();
          break;
        }
      }
    }
    Report last = end.addTo(debugger.report(run, 0));
    if (!report.json) {
      System.out.print(TextReport.verdicts(last));
      last.errors().forEach(error -> System.out.print(TextReport.of(error)));
    }
    new ReportWriter(report, debugger, run, null).after(end).writeFiles();
    return end.exitStatus(ExitStatus.of(last));
  }

  private void print(Reported detection) {
    if (report.json) {
      Terminal.printJson(detection);
    } else {
      System.out.println(TextReport.of(detection));
    }
  }
}
