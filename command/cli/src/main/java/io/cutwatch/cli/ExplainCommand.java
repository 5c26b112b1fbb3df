package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Explanation;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.cli.options.OutputFiles;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.report.ShivizExport;
import io.cutwatch.report.TextReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    description =
        "Say in plain words what happened around a detection, or why a watch has not held.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch explain nightly-41 17",
      "  cutwatch explain nightly-41 --watch split-brain",
      "  cutwatch explain nightly-41 17 --shiviz cut.log"
    })
final class ExplainCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "RUN", converter = NameConverter.class)
  String run;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "DETECTION",
      description = "Its number. Default: each watch in turn, as with --watch.")
  @Nullable Long number;

  @Option(
      names = "--watch",
      paramLabel = "NAME",
      converter = NameConverter.class,
      description = "Its first detection, known ones last, or else a recent near miss.")
  @Nullable String watch;

  @Option(
      names = "--process",
      paramLabel = "NAME",
      converter = NameConverter.class,
      description = "In a wide cut, show what this process had heard. Up to 6.")
  List<String> processes = new ArrayList<>();

  @Option(
      names = "--near-miss",
      description = "With --watch, a near miss even if it has a detection, as after re-arming.")
  boolean nearMiss;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Option(names = "--shiviz", paramLabel = "FILE", description = "Also write a log for ShiViz.")
  @Nullable Path shiviz;

  @Spec CommandSpec spec;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if (number != null && watch != null) {
      throw new BadInputException("give a detection's number or --watch, not both");
    }
    if (number == null && watch == null && (json || shiviz != null || !processes.isEmpty())) {
      throw new BadInputException(
          "--json, --shiviz and --process need a detection's number or --watch");
    }
    if (nearMiss && watch == null) {
      throw new BadInputException("--near-miss needs --watch");
    }
    OutputFiles.require(spec.findOption("--shiviz"));
    try (Debugger debugger = cluster.connect()) {
      if (number != null) {
        show(debugger.explainDetection(run, number, processes));
      } else if (watch != null) {
        show(ofWatch(debugger, watch));
      } else {
        Report bare = debugger.report(run, 0);
        ReportWriter.printExplained(
            debugger,
            bare.with(
                bare.watches().stream()
                    .map(each -> WatchReview.withMostPressing(debugger, run, each))
                    .toList()));
      }
    }
    return ExitStatus.OK;
  }

  private void show(Explanation explanation) throws IOException {
    if (json) {
      Terminal.printJson(explanation);
    } else {
      System.out.print(TextReport.of(explanation));
    }
    if (shiviz != null) {
      Files.writeString(shiviz, ShivizExport.of(explanation));
    }
  }

  /** Its most pressing detection, or else why it has none. */
  private Explanation ofWatch(Debugger debugger, String name) {
    WatchReport bare = ReportWriter.find(debugger.report(run, 0), name);
    List<Reported> first = WatchReview.withMostPressing(debugger, run, bare).detections();
    return nearMiss || first.isEmpty()
        ? debugger.explainWatch(run, name)
        : debugger.explainDetection(run, first.get(0).sequence(), processes);
  }
}
