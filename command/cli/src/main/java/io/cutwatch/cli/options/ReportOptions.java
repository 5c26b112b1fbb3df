package io.cutwatch.cli.options;

import io.cutwatch.api.Debugger;
import io.cutwatch.model.BadInputException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that ends in a report. */
public final class ReportOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--json", description = "Print one JSON object, with every detection.")
  public boolean json;

  @Option(names = "--junit", paramLabel = "FILE", description = "Also write JUnit XML.")
  public @Nullable Path junit;

  @Option(names = "--html", paramLabel = "FILE", description = "Also write one HTML file.")
  public @Nullable Path html;

  @Option(
      names = "--baseline",
      paramLabel = "FILE",
      description = "Say which detections are new since this earlier report from --json.")
  @Nullable Path baselineFile;

  /** Read by {@link #validate}. */
  public @Nullable Baseline baseline;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Detections shown for each watch. Default: 5, and 50 in HTML and XML.")
  public @Nullable Integer limit;

  @Option(
      names = "--after",
      paramLabel = "N",
      description = "Show the detections that come after detection N.")
  public long after;

  @Option(
      names = "--stop-at-first",
      description = "Stop at the first detection that is neither expected nor known.")
  public boolean stopAtFirst;

  @Option(
      names = "--explain",
      description = "Explain each watch: its first detection, or else a recent near miss.")
  public boolean explain;

  @Option(
      names = "--shiviz",
      paramLabel = "FILE",
      description = "Also write the part around the first detection as a log for ShiViz.")
  public @Nullable Path shiviz;

  /** Refuses bad options before the work, whose result they would lose. */
  public void validate() {
    if (limit != null && (limit < 0 || limit > Debugger.MAX_PAGE)) {
      throw new BadInputException("--limit is from 0 to " + Debugger.MAX_PAGE);
    }
    if (after < 0) {
      throw new BadInputException("--after takes a detection's number");
    }
    if (explain && json) {
      throw new BadInputException("--explain prints text, so it cannot go with --json");
    }
    for (String name : List.of("--shiviz", "--junit", "--html")) {
      OutputFiles.require(command.findOption(name));
      if (json) {
        OutputFiles.requireApartFromStandardOutput(command.findOption(name));
      }
    }
    baseline = baselineFile == null ? null : Baseline.read(baselineFile);
  }
}
