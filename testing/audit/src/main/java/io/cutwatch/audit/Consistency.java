package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.EACH_ONCE;
import static io.cutwatch.audit.Findings.Promise.NEVER_CHANGED_OR_RETRACTED;
import static io.cutwatch.audit.Findings.Promise.NEVER_HELD_ONLY_IF_WHOLE;
import static io.cutwatch.audit.Findings.Promise.NO_STALE_ANSWER;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutwatch.audit.Recorder.Entry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Checks that all answers of all nodes tell one story that only grows. */
final class Consistency {
  private static final List<String> ENDS = List.of("until", "open", "exited", "end_micros");

  private final Findings findings;
  private final long wholeFromMicros;
  private final Detections detections;
  private final Map<Long, Integer> digests = new HashMap<>();

  private final Map<Long, Unsettled> unsettled = new HashMap<>();
  private final Map<Long, Integer> settledDigests = new HashMap<>();
  private final List<JsonNode> inFinalReports = new ArrayList<>();
  private final NavigableMap<Long, Long> highestByTime = new TreeMap<>(Map.of(0L, 0L));
  private final Map<String, Long> positions = new HashMap<>();
  private final Map<String, JsonNode> lastReports = new TreeMap<>();
  private final Map<String, Entry> firstVerdicts = new HashMap<>();

  /** A detection that was made with no wall-clock verdict: its open entries, and all the rest. */
  private record Unsettled(BitSet open, int digest) {
    static Unsettled of(JsonNode detection) {
      BitSet open = new BitSet();
      JsonNode cut = detection.path("cut");
      for (int i = 0; i < cut.size(); i++) {
        open.set(i, cut.get(i).path("open").asBoolean() || cut.get(i).path("exited").asBoolean());
      }
      return new Unsettled(open, digestWithoutEnds(detection, open));
    }

    boolean mayBecome(JsonNode detection) {
      return digest == digestWithoutEnds(detection, open);
    }

    private static int digestWithoutEnds(JsonNode detection, BitSet open) {
      ObjectNode copy = detection.deepCopy();
      copy.remove(Detections.WALL_VERDICT);
      open.stream().forEach(i -> ((ObjectNode) copy.path("cut").get(i)).remove(ENDS));
      return copy.toString().hashCode();
    }
  }

  Consistency(Findings findings, long wholeFromMicros, Detections detections) {
    this.findings = findings;
    this.wholeFromMicros = wholeFromMicros;
    this.detections = detections;
  }

  /** Entries come in the order in which they were answered. */
  void accept(Entry entry) {
    switch (entry.kind()) {
      case "stream" -> next(entry, entry.body());
      case "page" -> entry.body().forEach(detection -> see(entry, detection));
      case "final" -> entry.body().forEach(detection -> next(entry, detection));
      case "report" -> report(entry);
      default -> {}
    }
  }

  /** Requires that the node listed, in the end, all that any node had ever shown. */
  JsonNode lastReportOf(String node) {
    long listed = positions.getOrDefault("final " + node, 0L);
    long shown = highestByTime.lastEntry().getValue();
    findings.require(listed == shown, NEVER_CHANGED_OR_RETRACTED, node, listed, "of", shown);
    inFinalReports.forEach(this::requireAsMadeOrSettled);
    inFinalReports.clear();
    return lastReports.getOrDefault(node, Http.JSON.nullNode());
  }

  /**
   * A final report may add the ends of open intervals, where the wall-clock verdict was unknown.
   * All that do must add the same.
   */
  private void requireAsMadeOrSettled(JsonNode detection) {
    long sequence = detection.path("sequence").asLong();
    if (!Objects.equals(digests.get(sequence), detection.toString().hashCode())) {
      Unsettled made = unsettled.get(sequence);
      findings.require(
          made != null && made.mayBecome(detection), NEVER_CHANGED_OR_RETRACTED, detection);
      int digest = detection.toString().hashCode();
      findings.require(
          settledDigests.computeIfAbsent(sequence, first -> digest) == digest,
          NEVER_CHANGED_OR_RETRACTED,
          "two reports give different ends",
          detection);
      detections.judgeSettled(detection);
    }
  }

  private void next(Entry entry, JsonNode detection) {
    long sequence = detection.path("sequence").asLong();
    Long before = positions.put(entry.kind() + " " + entry.node(), sequence);
    findings.require(sequence == (before == null ? 1 : before + 1), EACH_ONCE, "order", entry);
    see(entry, detection);
  }

  private void see(Entry entry, JsonNode detection) {
    long sequence = detection.path("sequence").asLong();
    int digest = detection.toString().hashCode();
    Integer earlier = digests.putIfAbsent(sequence, digest);
    if (earlier == null) {
      detections.judge(detection, entry.answeredMicros());
      if (!detection.has(Detections.WALL_VERDICT)) {
        unsettled.put(sequence, Unsettled.of(detection));
      }
    }
    findings.require(
        earlier == null || earlier == digest, NEVER_CHANGED_OR_RETRACTED, entry.node(), detection);
    shown(entry, sequence);
  }

  private void shown(Entry entry, long sequence) {
    if (sequence > highestByTime.lastEntry().getValue()) {
      highestByTime.put(entry.answeredMicros(), sequence);
    }
  }

  private void report(Entry entry) {
    long sequence = entry.body().path("last_sequence").asLong();
    long known = highestByTime.lowerEntry(entry.askedMicros()).getValue();
    findings.require(sequence >= known, NO_STALE_ANSWER, "had been shown", known, entry);
    shown(entry, sequence);
    lastReports.put(entry.node(), entry.body());
    for (JsonNode watch : entry.body().path("watches")) {
      if (entry.body().path("finished").asBoolean()) {
        watch.path("detections").forEach(inFinalReports::add);
      } else {
        watch.path("detections").forEach(detection -> see(entry, detection));
      }
      String name = watch.path("name").asText();
      String verdict = watch.path("verdict").asText();
      if (!verdict.equals("incomplete")) {
        firstVerdicts.putIfAbsent(name + " " + verdict, entry);
      }
      Entry detected = firstVerdicts.get(name + " detected");
      findings.require(
          detected == null
              || verdict.equals("detected")
              || detected.answeredMicros() >= entry.askedMicros(),
          NEVER_CHANGED_OR_RETRACTED,
          watch);
      boolean neverHeld = firstVerdicts.containsKey(name + " never-held");
      findings.require(
          !neverHeld || (detected == null && entry.answeredMicros() >= wholeFromMicros),
          NEVER_HELD_ONLY_IF_WHOLE,
          watch);
    }
  }
}
