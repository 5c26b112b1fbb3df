package io.cutwatch.report;

import io.cutwatch.api.Incident;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Result;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Gap;
import io.cutwatch.model.TermCount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** What a report says of each watch, in which order, and how much of a long list it shows. */
final class Layout {
  private static final int MAX_NAMED = 3;

  private final Page page;
  private final int maxRows;

  Layout(Page page, int maxRows) {
    this.page = page;
    this.maxRows = maxRows;
  }

  /** Such as "3 watches: 1 detected, 2 never-held." */
  static String summary(Report report) {
    List<String> counts = new ArrayList<>();
    for (Verdict verdict : List.of(Verdict.DETECTED, Verdict.INCOMPLETE, Verdict.NEVER_HELD)) {
      long count = report.watches().stream().filter(watch -> watch.verdict() == verdict).count();
      if (count > 0) {
        counts.add(Units.number(count) + " " + verdict);
      }
    }
    String state =
        report.settled()
            ? ""
            : report.finished() ? " Checking is not complete." : " The run has not finished.";
    return Units.count(report.watches().size(), "watch")
        + (counts.isEmpty() ? "" : ": " + String.join(", ", counts))
        + "."
        + state
        + (report.cutShort() ? " The run was cut short." : "")
        + results(report)
        + coverage(report)
        + (report.offRoster().isEmpty() ? "" : " " + offRoster(report.offRoster()));
  }

  /** Only where a verdict alone does not tell. */
  private static String results(Report report) {
    if (report.watches().stream().allMatch(watch -> result(watch).isEmpty())) {
      return "";
    }
    List<String> failed =
        report.watches().stream()
            .filter(watch -> watch.result() == Result.FAILED)
            .map(WatchReport::name)
            .toList();
    if (!failed.isEmpty()) {
      return " Failed: " + someOf(failed);
    }
    return report.result() == Result.PASSED && report.errors().isEmpty()
        ? " All passed."
        : " None has failed.";
  }

  /** Empty for a watch that simply must never hold. */
  static String result(WatchReport watch) {
    String why;
    if (watch.expect() != null) {
      why =
          watch.verdict() == Verdict.DETECTED
              ? "it is expected to be detected"
              : "it is expected to be detected, and has not been";
    } else if (watch.knownCount() > 0) {
      why =
          watch.failingCount() == 0
              ? "every detection is known"
              : Units.number(watch.failingCount())
                  + " of "
                  + Units.count(watch.detectionCount(), "detection")
                  + " not known";
    } else {
      return "";
    }
    return watch.result().name().toLowerCase(Locale.ROOT) + ": " + why;
  }

  void comparison(Comparison comparison) {
    long added = comparison.watches().stream().mapToLong(Comparison.OfWatch::newCount).sum();
    page.heading("Since " + comparison.run() + ": " + Units.count(added, "new detection"));
    Table table = new Table("watch", "new", "repeated", "gone", "not seen");
    for (Comparison.OfWatch watch : comparison.watches()) {
      if (watch.newCount() + watch.repeatedCount() + watch.goneCount() + watch.unseenCount() > 0) {
        table.add(
            watch.name(),
            Units.number(watch.newCount()),
            Units.number(watch.repeatedCount()),
            Units.number(watch.goneCount()),
            watch.unseenCount() == 0 ? "" : Units.number(watch.unseenCount()));
      }
    }
    page.table(table);
    if (comparison.watches().stream().anyMatch(watch -> watch.unseenCount() > 0)) {
      page.sentence("Not all of this run was checked, so what was not seen may still be there.");
    }
  }

  /** A process on a machine with no shipper leaves no trace, so only the user can miss its host. */
  private static String coverage(Report report) {
    List<String> hosts = report.hosts();
    boolean neverHeld = report.watches().stream().anyMatch(w -> w.verdict() == Verdict.NEVER_HELD);
    return hosts == null || hosts.isEmpty() || !neverHeld
        ? ""
        : " That covers " + Units.count(hosts.size(), "host") + ": " + someOf(hosts);
  }

  static String offRoster(List<String> processes) {
    return "Not on the roster, so bound by variables but left out of ALL: " + someOf(processes);
  }

  private static String someOf(List<String> names) {
    List<String> shown = names.stream().limit(MAX_NAMED).map(SafeText::of).toList();
    int more = names.size() - shown.size();
    return String.join(", ", shown) + (more == 0 ? "." : " and " + Units.number(more) + " more.");
  }

  void watch(WatchReport watch) {
    title(watch);
    if (!result(watch).isEmpty()) {
      page.heading(result(watch));
    }
    incidents(watch);
    detections(watch);
    gaps(watch.gaps());
    takeovers(watch.takeovers());
    terms(watch.terms());
  }

  void takeovers(long count) {
    if (count > 0) {
      page.heading(Units.count(count, "takeover") + " assumed");
      page.sentence(
          "An interval began too close to another process's end to tell which came first, and"
              + " counts as coming after it.");
    }
  }

  void title(WatchReport watch) {
    Long since = watch.sinceMicros();
    page.watch(
        watch,
        watch.condition().replaceAll("\\s*\\R\\s*", " ")
            + (since == null ? "" : "  (since " + Units.time(since) + ")"));
  }

  private void incidents(WatchReport watch) {
    List<Incident> incidents = watch.incidents();
    Integer count = watch.incidentCount();
    if (incidents == null || count == null || watch.detectionCount() < 2) {
      return;
    }
    page.heading(Units.count(count, "incident"));
    Table table = new Table("incident", "from", "what");
    for (Incident each : incidents.subList(0, Math.min(maxRows, incidents.size()))) {
      table.add(
          Long.toString(each.first()),
          each.fromMicros() == null ? "" : Units.time(each.fromMicros()),
          each.summary());
    }
    page.table(table);
    more(page, count - maxRows);
  }

  private void detections(WatchReport watch) {
    List<Reported> shown = watch.detections();
    for (Reported detection : shown) {
      new DetectionLayout(page, maxRows).detection(detection, false);
    }
    if (shown.size() < watch.detectionCount()) {
      page.heading(
          "Showing "
              + Units.number(shown.size())
              + " of "
              + Units.count(watch.detectionCount(), "detection"));
      String next =
          shown.isEmpty()
              ? ""
              : "--after " + shown.get(shown.size() - 1).sequence() + " shows the next, ";
      if (watch.knownCount() > 0 || shown.stream().anyMatch(each -> each.isNew() != null)) {
        next = "Those that are not known, or new, come first. ";
      }
      page.sentence(next + "--limit shows more at once, and --json has them all.");
      if (watch.incidentCount() != null && watch.incidentCount() > 1) {
        page.sentence("`cutwatch report RUN --incident N` shows those of one incident.");
      }
    }
  }

  void gaps(List<Gap> gaps) {
    if (gaps.isEmpty()) {
      return;
    }
    page.heading(Units.count(gaps.size(), "gap"));
    Table table = new Table("process", "what is missing", "state", "from", "to", "history");
    Comparator<Gap> lostFirst =
        Comparator.comparing(Gap::lost).reversed().thenComparing(Gap::process);
    for (Gap gap : gaps.stream().sorted(lostFirst).limit(maxRows).toList()) {
      table.add(
          gap.process().equals(Gap.WHOLE_RUN) ? "(the run)" : gap.process(),
          gap.reason(),
          gap.lost() ? "lost" : "late",
          gap.fromMicros() == null ? "" : Units.time(gap.fromMicros()),
          gap.toMicros() == null ? "" : Units.time(gap.toMicros()),
          gap.history() == null ? "" : gap.history());
    }
    page.table(table);
    more(page, gaps.size() - maxRows);
    gaps.stream().sorted(lostFirst).map(Gap::advice).distinct().forEach(page::sentence);
  }

  void terms(List<TermCount> terms) {
    if (terms.isEmpty()) {
      return;
    }
    page.heading("How often each term held");
    Table table = new Table("term", "held", "hint");
    // When some must be left out, those that held least explain the most.
    List<TermCount> shown =
        terms.size() <= maxRows
            ? terms
            : terms.stream().sorted(Comparator.comparing(TermCount::held)).limit(maxRows).toList();
    for (TermCount term : shown) {
      table.add(term.term(), held(term), hint(term));
    }
    page.table(table);
    more(page, terms.size() - maxRows);
    if (terms.stream().anyMatch(term -> term.raisedTwice() > 0)) {
      page.sentence(
          "A flag belongs to its process, so no watch sees two threads that set it overlap."
              + " If they must not, that count is a bug; hold() and AT LEAST 2 HOLDS will show it.");
    }
  }

  private static String hint(TermCount term) {
    if (term.raisedTwice() > 0) {
      return Units.count(term.raisedTwice(), "time") + ", a second thread raised it while true";
    }
    return term.suggestion() == null ? "" : "did you mean " + term.suggestion() + "?";
  }

  private static String held(TermCount term) {
    if (term.held() == 0) {
      return term.heldIsBound() ? "not in the kept history" : "never";
    }
    return (term.heldIsBound() ? "at least " : "") + Units.count(term.held(), "time");
  }

  static void more(Page page, int leftOut) {
    if (leftOut > 0) {
      page.leftOut(leftOut);
    }
  }

  static String andMore(int leftOut) {
    return "... and " + Units.number(leftOut) + " more; --json has them all.";
  }
}
