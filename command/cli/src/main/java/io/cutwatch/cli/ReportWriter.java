package io.cutwatch.cli;

import static java.util.Objects.requireNonNull;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.DetectionPages;
import io.cutwatch.api.Explanation;
import io.cutwatch.api.FullReport;
import io.cutwatch.api.Incident;
import io.cutwatch.api.IncidentIndex;
import io.cutwatch.api.Incidents;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.console.WaitEnd;
import io.cutwatch.cli.options.ReportOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Excerpt;
import io.cutwatch.report.Comparison;
import io.cutwatch.report.HtmlReport;
import io.cutwatch.report.JunitXmlReport;
import io.cutwatch.report.ShivizExport;
import io.cutwatch.report.TextReport;
import io.cutwatch.server.http.ReportAssets;
import io.cutwatch.verify.FinalOverlaps;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.NearestName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a run's report, to standard output and to files, as its options ask. */
final class ReportWriter {
  private static final int SHOWN_IN_TEXT = 5;
  private static final int MAX_DIAGRAMS = 10;
  private static final int SHOWN_IN_FILES = 50;
  private static final int OVERLAPS_MEBIBYTES = 1024;

  /** As many as any form but JSON shows. */
  private static final int SHOWN_INCIDENTS = 200;

  private final ReportOptions options;
  private final Debugger debugger;
  private final String run;
  private final FinalOverlaps overlaps;
  private final @Nullable String onlyWatch;
  private @Nullable Incident onlyIncident;
  private WaitEnd waitEnd = WaitEnd.UNSETTLED;
  private final Map<String, WatchReview.Findings> findingsByWatch = new HashMap<>();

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

  /** Shows only the detections of an incident, which is of the only watch. */
  ReportWriter within(@Nullable Incident incident) {
    onlyIncident = incident;
    return this;
  }

  /** Shows the failure that ended the wait for verdicts, if one did. */
  ReportWriter after(WaitEnd end) {
    waitEnd = end;
    return this;
  }

  /** Prints the report, writes its files, and returns the exit status. */
  int print() throws IOException {
    Report report = withIncidents(bareReport());
    Comparison comparison = comparison(report);
    if (options.json) {
      Map<String, Object> fields = comparison == null ? Map.of() : Map.of("baseline", comparison);
      FullReport.write(debugger, report, this::amenderOfAll, fields, System.out);
    } else {
      if (options.explain) {
        printExplained(debugger, page(report, 1));
      } else {
        System.out.print(TextReport.of(page(report, SHOWN_IN_TEXT)));
      }
      if (comparison != null) {
        System.out.print(TextReport.of(comparison));
      }
      report.errors().forEach(error -> System.out.print(TextReport.of(error)));
    }
    writeFiles(report);
    return waitEnd.exitStatus(ExitStatus.of(report));
  }

  private Report bareReport() {
    Report whole = waitEnd.addTo(debugger.report(run, 0));
    return onlyWatch == null ? whole : whole.with(List.of(find(whole, onlyWatch)));
  }

  private Report withIncidents(Report report) {
    Incidents all =
        report.lastSequence() == 0
            ? new Incidents(0, 0, Map.of(), List.of())
            : Incidents.of(debugger, run, 0, options.json ? Integer.MAX_VALUE : SHOWN_INCIDENTS);
    Map<String, List<Incident>> byWatch =
        all.incidents().stream().collect(Collectors.groupingBy(Incident::watch));
    return report.with(
        report.watches().stream()
            .map(
                watch ->
                    onlyIncident != null
                        ? watch.withIncidents(1, List.of(onlyIncident))
                        : watch.withIncidents(
                            all.counts().getOrDefault(watch.name(), 0),
                            byWatch.getOrDefault(watch.name(), List.of())))
            .toList());
  }

  void writeFiles() throws IOException {
    if (options.shiviz != null || options.junit != null || options.html != null) {
      writeFiles(withIncidents(bareReport()));
    }
  }

  private void writeFiles(Report bare) throws IOException {
    if (options.shiviz != null) {
      writeShiviz(bare, options.shiviz);
    }
    if (options.junit == null && options.html == null) {
      return;
    }
    Report report = page(bare, SHOWN_IN_FILES);
    if (options.junit != null) {
      Files.writeString(options.junit, JunitXmlReport.of(report));
    }
    if (options.html != null) {
      Files.writeString(
          options.html,
          HtmlReport.of(report, comparison(bare), ReportAssets.drawing(excerpts(report))));
    }
  }

  /** Of the first detection that fails the job, or else of the first. */
  private void writeShiviz(Report bare, Path file) throws IOException {
    Optional<Explanation> explanation =
        bare.watches().stream()
            .filter(watch -> watch.failingCount() > 0)
            .flatMap(watch -> choose(watch, 1).stream())
            .min(Comparator.comparingLong(Reported::sequence))
            .or(() -> debugger.detections(run, onlyWatch, options.after, 1).stream().findFirst())
            .flatMap(found -> explain(debugger, run, found));
    if (explanation.isPresent()) {
      Files.writeString(file, ShivizExport.of(explanation.get()));
    } else {
      Terminal.tell(file + " is not written, as there is no detection to show");
    }
  }

  /** Of each watch's first detection, then of each one's second, and so on. */
  private Map<Long, Excerpt> excerpts(Report report) {
    Map<Long, Excerpt> excerpts = new HashMap<>();
    try {
      IntStream.range(0, MAX_DIAGRAMS)
          .boxed()
          .flatMap(
              rank ->
                  report.watches().stream()
                      .flatMap(watch -> watch.detections().stream().skip(rank).limit(1)))
          .limit(MAX_DIAGRAMS)
          .forEach(
              found ->
                  explain(debugger, run, found)
                      .ifPresent(its -> excerpts.put(found.sequence(), its.excerpt())));
    } catch (DebuggerException e) {
      Terminal.tell("some diagrams are left out: " + e.getMessage());
    }
    return excerpts;
  }

  /** Empty, with the reason on standard error, for one that was trimmed with no evidence. */
  private static Optional<Explanation> explain(Debugger debugger, String run, Reported found) {
    try {
      return Optional.of(debugger.explainDetection(run, found.sequence(), List.of()));
    } catch (BadInputException e) {
      Terminal.tell("detection " + found.sequence() + " cannot be explained: " + e.getMessage());
      return Optional.empty();
    }
  }

  private Report page(Report bare, int usualLimit) {
    int limit = options.limit == null ? usualLimit : options.limit;
    return bare.with(
        bare.watches().stream()
            .map(watch -> watch.showing(amend(watch, choose(watch, limit))))
            .toList());
  }

  private List<Reported> choose(WatchReport watch, int limit) {
    int count = (int) Math.min(limit, watch.detectionCount());
    if (count == 0) {
      return List.of();
    }
    return options.baseline == null && watch.knownCount() == 0 && onlyIncident == null
        ? debugger.detections(run, watch.name(), options.after, count)
        : findings(watch).mostPressing().stream().limit(count).toList();
  }

  /** It must be given each of the watch's detections, in order. */
  private UnaryOperator<Reported> amenderOfAll(WatchReport watch) {
    var ahead =
        new OverlapsAhead(
            new DetectionPages(debugger, run, watch)::next, some -> overlaps.settle(watch, some));
    var review = new WatchReview(watch, options.baseline);
    var incidents = new IncidentIndex(requireNonNull(watch.incidents()));
    return found -> review.mark(ahead.settle(found)).in(incidents.find(found));
  }

  private List<Reported> amend(WatchReport watch, List<Reported> page) {
    return page.isEmpty()
        ? page
        : overlaps.settle(watch, page).stream()
            .map(new WatchReview(watch, options.baseline)::mark)
            .toList();
  }

  private WatchReview.Findings findings(WatchReport watch) {
    int limit = options.limit == null ? SHOWN_IN_FILES : options.limit;
    return findingsByWatch.computeIfAbsent(
        watch.name(),
        name ->
            new WatchReview(watch, options.baseline)
                .readAll(
                    new DetectionPages(debugger, run, watch),
                    found ->
                        found.sequence() > options.after
                            && (onlyIncident == null || onlyIncident.contains(found)),
                    limit));
  }

  private @Nullable Comparison comparison(Report report) {
    return options.baseline == null
        ? null
        : new Comparison(
            options.baseline.run(),
            report.watches().stream().map(watch -> comparison(report, watch)).toList());
  }

  private Comparison.OfWatch comparison(Report report, WatchReport watch) {
    Comparison.OfWatch counts = findings(watch).comparison();
    return watch.gaps().isEmpty() && !report.cutShort() && !report.programFailed()
        ? counts
        : counts.ofPartOfARun();
  }

  static WatchReport find(Report report, String name) {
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
            explain(debugger, report.run(), found)
                .map(TextReport::of)
                .orElseGet(() -> TextReport.of(found)));
      }
    }
    System.out.print(TextReport.verdicts(report));
  }
}
