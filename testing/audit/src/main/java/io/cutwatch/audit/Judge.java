package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.CALLS_NEVER_BLOCK;
import static io.cutwatch.audit.Findings.Promise.GAPS_NAMED;
import static io.cutwatch.audit.Findings.Promise.NEVER_DROPPED;
import static io.cutwatch.audit.Findings.Promise.NO_STALL;
import static io.cutwatch.audit.Findings.Promise.PROMPT;
import static io.cutwatch.audit.Findings.Promise.RIGHT_VERDICT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import io.cutwatch.audit.Recorder.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Checks a finished record against every promise. */
final class Judge {

  private static final long CALL_P999_NANOS = 1_000_000;

  /** Far above the scheduler's hiccups, and far below any outage that a call could wait out. */
  private static final long LONGEST_CALL_NANOS = 1_000_000_000;

  private final Truth truth;
  private final Expectations expected;
  private final Findings findings;

  Judge(Truth truth, Expectations expected, Findings findings) {
    this.truth = truth;
    this.expected = expected;
    this.findings = findings;
  }

  /** Returns the run's figures. The nodes are those that were up at its end. */
  String judge(Path record, List<String> nodes) throws IOException {
    Detections detections = new Detections(truth, expected, findings);
    long wholeFrom = expected.gaps.isEmpty() ? expected.wholeFromMicros : Long.MAX_VALUE;
    Consistency consistency = new Consistency(findings, wholeFrom, detections);
    try (MappingIterator<Entry> entries =
        Http.JSON.readerFor(Entry.class).readValues(record.toFile())) {
      entries.forEachRemaining(consistency::accept);
    }
    int hidden = detections.requireAllFound();
    findings.require(detections.count() > 0, NEVER_DROPPED, "the run showed nothing");
    nodes.forEach(node -> checkVerdicts(consistency.lastReportOf(node), detections));

    long[] delays = detections.delaysMicros();
    long[] calls = truth.callNanos();
    String limit = expected.longestDelayMicros / 1_000_000 + " s";
    findings.require(
        quantile(delays, 0.99) <= expected.longestDelayMicros,
        PROMPT,
        "p99 is over " + limit,
        detections.lateSeconds());
    findings.require(
        quantile(delays, 1) <= expected.longestDelayMicros,
        NO_STALL,
        "a delay is over " + limit,
        detections.lateSeconds());
    findings.require(
        quantile(calls, 0.999) <= CALL_P999_NANOS && quantile(calls, 1) <= LONGEST_CALL_NANOS,
        CALLS_NEVER_BLOCK,
        "p99.9 is over 1 ms, or a call took over 1 s");
    return ("%,d messages, %,d detections, %,d hidden by gaps; delay of %,d p50 %,d p99 %,d max %,d"
            + " ms; calls p99.9 %,d us, max %,d ms")
        .formatted(
            truth.messages(),
            detections.count(),
            hidden,
            delays.length,
            quantile(delays, 0.5) / 1000,
            quantile(delays, 0.99) / 1000,
            quantile(delays, 1) / 1000,
            quantile(calls, 0.999) / 1000,
            quantile(calls, 1) / 1_000_000);
  }

  private void checkVerdicts(JsonNode report, Detections detections) {
    int watches =
        truth.answers().size()
            + truth.tallies().size()
            + expected.plants.size()
            - expected.removedAtSequence.size();
    findings.require(report.path("watches").size() == watches, RIGHT_VERDICT, "watches", report);
    for (JsonNode watch : report.path("watches")) {
      List<Expectations.Gap> due = expected.gapsOf(watch.path("name").asText());
      JsonNode gaps = watch.path("gaps");
      boolean doubted = gaps.valueStream().anyMatch(this::isOfAnExpectedDoubt);
      // The detections themselves have been held to the truth.
      String right =
          watch.path("detection_count").asLong() > 0
              ? "detected"
              : due.isEmpty() && !doubted ? "never-held" : "incomplete";
      findings.require(watch.path("verdict").asText().equals(right), RIGHT_VERDICT, watch);
      checkDoubts(watch.path("name").asText(), gaps, doubted, detections);
      for (JsonNode listed : gaps) {
        String process = listed.path("process").asText();
        boolean founded =
            isOfAnExpectedDoubt(listed)
                || due.stream().anyMatch(gap -> gap.process().equals(process));
        findings.require(founded, GAPS_NAMED, "no fault explains", listed, watch.path("name"));
      }
      for (Expectations.Gap gap : due) {
        boolean named = gaps.valueStream().anyMatch(listed -> names(listed, gap));
        findings.require(named, GAPS_NAMED, gap, watch.path("name"), gaps);
      }
    }
  }

  /** A token that is handed over without its stamp looks like an overlap, even a safe one. */
  private void checkDoubts(String watch, JsonNode gaps, boolean doubted, Detections detections) {
    if (!expected.doubters.isEmpty()) {
      boolean depends = watch.equals(Watches.DOUBLE_SAFE.name());
      findings.require(doubted || !depends, GAPS_NAMED, "no doubt is named", watch, gaps);
      findings.require(!gaps.isEmpty() || !detections.missesAny(watch), GAPS_NAMED, "none", watch);
    }
  }

  private boolean isOfAnExpectedDoubt(JsonNode listed) {
    String reason = listed.path("reason").asText();
    return reason.startsWith("missing stamps")
        ? !expected.doubters.isEmpty()
        : reason.startsWith("a stamp that it lacks")
            && expected.doubters.contains(listed.path("process").asText());
  }

  private static boolean names(JsonNode listed, Expectations.Gap gap) {
    return listed.path("process").asText().equals(gap.process())
        && listed.path("reason").asText().matches(".*(" + gap.cause() + ").*")
        && listed.path("lost").asBoolean() == gap.lost()
        && (gap.atMicros() == 0
            || (listed.path("from_micros").asLong(Long.MAX_VALUE) <= gap.atMicros()
                && listed.path("to_micros").asLong(Long.MAX_VALUE) >= gap.atMicros()));
  }

  static long quantile(long[] sorted, double fraction) {
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(fraction * sorted.length) - 1];
  }
}
