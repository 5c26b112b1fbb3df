package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.FullReport;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ReportOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.report.HtmlReport;
import io.cutwatch.report.JunitXmlReport;
import io.cutwatch.report.RunError;
import io.cutwatch.report.ShivizExport;
import io.cutwatch.report.TextReport;
import io.cutwatch.verify.FinalOverlaps;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.NearestName;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a run's report, to standard output and to files, as its options ask. */
final class ReportWriter {
  private static final int SHOWN_IN_TEXT = 5;
  private static final int SHOWN_IN_FILES = 50;
  private static final int OVERLAPS_MEBIBYTES = 1024;

  private final ReportOptions options;
  private final Debugger debugger;
  private final String run;
  private final FinalOverlaps overlaps;
  private final @Nullable String onlyWatch;
  private final List<RunError> errors = new ArrayList<>();

  /**
   * @param onlyWatch null for every watch
   */
  ReportWriter(ReportOptions options, Debugger debugger, String run, @Nullable String onlyWatch) {
    this.options = options;
    this.debugger = debugger;
    this.run = run;
    this.onlyWatch = onlyWatch;
    overlaps = new FinalOverlaps(debugger, run, OVERLAPS_MEBIBYTES, Terminal::tell);
  }

  /** Shows these too, in every form of the report. */
  ReportWriter with(List<RunError> runErrors) {
    errors.addAll(runErrors);
    return this;
  }

  /** Prints the report, writes its files, and returns the exit status. */
  int print() throws IOException {
    Report report;
    if (options.json) {
      Map<String, ?> fields = errors.isEmpty() ? Map.of() : Map.of("errors", errors);
      report = FullReport.write(debugger, run, overlaps::settle, fields, System.out);
    } else if (options.explain) {
      report = page(1);
      printExplained(debugger, report);
    } else {
      report = page(SHOWN_IN_TEXT);
      System.out.print(TextReport.of(report));
    }
    if (!options.json) {
      errors.forEach(error -> System.out.print(TextReport.of(error)));
    }
    writeFiles();
    return ExitStatus.of(report.verdict());
  }

  void writeFiles() throws IOException {
    if (options.shiviz != null) {
      List<Reported> first = debugger.detections(run, onlyWatch, options.after, 1);
      if (first.isEmpty()) {
        Terminal.tell(options.shiviz + " is not written, as there is no detection");
      } else {
        long number = first.get(0).sequence();
        Files.writeString(
            options.shiviz, ShivizExport.of(debugger.explainDetection(run, number, List.of())));
      }
    }
    if (options.junit == null && options.html == null) {
      return;
    }
    Report report = page(SHOWN_IN_FILES);
    if (options.junit != null) {
      Files.writeString(options.junit, JunitXmlReport.of(report, errors));
    }
    if (options.html != null) {
      Files.writeString(options.html, HtmlReport.of(report, errors));
    }
  }

  private Report page(int usualLimit) {
    int shown = options.limit == null ? usualLimit : options.limit;
    Report whole = debugger.report(run, 0);
    List<WatchReport> watches = new ArrayList<>();
    for (WatchReport watch :
        onlyWatch == null ? whole.watches() : List.of(find(whole, onlyWatch))) {
      int count = (int) Math.min(shown, watch.detectionCount());
      watches.add(
          watch.showing(
              count == 0
                  ? List.of()
                  : overlaps.settle(
                      watch, debugger.detections(run, watch.name(), options.after, count))));
    }
    return whole.with(watches);
  }

  private static WatchReport find(Report report, String name) {
    for (WatchReport watch : report.watches()) {
      if (watch.name().equals(name)) {
        return watch;
      }
    }

    throw new BadInputException(
        "run "
            + Names.excerpt(report.run())
            + " has no watch "
            + Names.excerpt(name)
            + NearestName.hint(name, report.watches().stream().map(WatchReport::name).toList()));
  }

  /** Explains each detection that the report holds, and each watch for which it holds none. */
  static void printExplained(Debugger debugger, Report report) {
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
