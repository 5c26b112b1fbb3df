package io.cutwatch.cli.options;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.FullReport;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.report.HtmlReport;
import io.cutwatch.report.JunitXmlReport;
import io.cutwatch.report.ShivizExport;
import io.cutwatch.report.TextReport;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.NearestName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that ends in a report, and the writing of that report. */
public final class ReportOptions {
  private static final int SHOWN_IN_TEXT = 5;
  private static final int SHOWN_IN_FILES = 50;

  @Option(names = "--json", description = "Print one JSON object, with every detection.")
  public boolean json;

  @Option(names = "--junit", paramLabel = "FILE", description = "Also write JUnit XML.")
  @Nullable Path junit;

  @Option(names = "--html", paramLabel = "FILE", description = "Also write one HTML file.")
  @Nullable Path html;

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

  @Option(names = "--stop-at-first", description = "Stop as soon as something is detected.")
  public boolean stopAtFirst;

  @Option(
      names = "--explain",
      description = "Explain each watch: its first detection, or else a recent near miss.")
  boolean explain;

  @Option(
      names = "--shiviz",
      paramLabel = "FILE",
      description = "Also write the part around the first detection as a log for ShiViz.")
  @Nullable Path shiviz;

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
    requireWritable(shiviz);
    requireWritable(junit);
    requireWritable(html);
  }

  public static void requireWritable(@Nullable Path file) {
    if (file == null) {
      return;
    }
    Path parent = file.toAbsolutePath().getParent();
    if (Files.isDirectory(file)
        || parent == null
        || !Files.isDirectory(parent)
        || !Files.isWritable(Files.exists(file) ? file : parent)) {
      throw new BadInputException(
          file + ": cannot be written: it must be a file in a directory that you can write to");
    }
  }

  /**
   * Prints the report, writes its files, and returns the exit status.
   *
   * @param onlyWatch null for every watch
   */
  public int print(Debugger debugger, String run, @Nullable String onlyWatch) throws IOException {
    Report report;
    if (json) {
      report = FullReport.write(debugger, run, System.out);
    } else if (explain) {
      report = page(debugger, run, onlyWatch, 1);
      printExplained(debugger, report);
    } else {
      report = page(debugger, run, onlyWatch, SHOWN_IN_TEXT);
      System.out.print(TextReport.of(report));
    }
    writeFiles(debugger, run, onlyWatch);
    return ExitStatus.of(report.verdict());
  }

  public void writeFiles(Debugger debugger, String run, @Nullable String onlyWatch)
      throws IOException {
    if (shiviz != null) {
      List<Reported> first = debugger.detections(run, onlyWatch, after, 1);
      if (first.isEmpty()) {
        Terminal.tell(shiviz + " is not written, as there is no detection");
      } else {
        long number = first.get(0).sequence();
        Files.writeString(
            shiviz, ShivizExport.of(debugger.explainDetection(run, number, List.of())));
      }
    }
    if (junit == null && html == null) {
      return;
    }
    Report report = page(debugger, run, onlyWatch, SHOWN_IN_FILES);
    if (junit != null) {
      Files.writeString(junit, JunitXmlReport.of(report));
    }
    if (html != null) {
      Files.writeString(html, HtmlReport.of(report));
    }
  }

  private Report page(Debugger debugger, String run, @Nullable String onlyWatch, int usualLimit) {
    int shown = limit == null ? usualLimit : limit;
    Report whole = debugger.report(run, 0);
    List<WatchReport> watches = new ArrayList<>();
    for (WatchReport watch :
        onlyWatch == null ? whole.watches() : List.of(find(whole, onlyWatch))) {
      int count = (int) Math.min(shown, watch.detectionCount());
      watches.add(
          new WatchReport(
              watch.name(),
              watch.condition(),
              watch.sinceMicros(),
              watch.verdict(),
              watch.gaps(),
              watch.terms(),
              watch.detectionCount(),
              count == 0 ? List.of() : debugger.detections(run, watch.name(), after, count)));
    }
    return new Report(
        run, whole.finished(), whole.settled(), whole.lastSequence(), watches, whole.offRoster());
  }

  private static WatchReport find(Report report, String name) {
    for (WatchReport watch : report.watches()) {
      if (watch.name().equals(name)) {
        return watch;
      }
    }
    String nearest =
        NearestName.of(name, report.watches().stream().map(WatchReport::name).toList());
    throw new BadInputException(
        "run "
            + Names.excerpt(report.run())
            + " has no watch "
            + Names.excerpt(name)
            + (nearest == null ? "" : " (did you mean " + nearest + "?)"));
  }

  /** Explains each detection that the report holds, and each watch for which it holds none. */
  public static void printExplained(Debugger debugger, Report report) {
    for (WatchReport watch : report.watches()) {
      if (watch.detections().isEmpty()) {
        System.out.println(TextReport.of(debugger.explainWatch(report.run(), watch.name())));
      }
      for (Reported found : watch.detections()) {
        System.out.println(
            TextReport.of(debugger.explainDetection(report.run(), found.sequence(), List.of())));
      }
    }
    System.out.print(TextReport.verdicts(report));
  }
}
