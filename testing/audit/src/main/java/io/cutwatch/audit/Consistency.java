package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.EACH_ONCE;
import static io.cutwatch.audit.Findings.Promise.NEVER_CHANGED_OR_RETRACTED;
import static io.cutwatch.audit.Findings.Promise.NEVER_HELD_ONLY_IF_WHOLE;
import static io.cutwatch.audit.Findings.Promise.NO_STALE_ANSWER;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutwatch.audit.Recorder.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/** Checks that all answers of all nodes tell one story that only grows. It needs no truth. */
final class Consistency {
  private static final String WALL_VERDICT = "overlapped_on_wall_clock";
  private static final List<String> ENDS = List.of("until", "open", "exited", "end_micros");

  private final Findings findings;
  private final long wholeFromMicros;
  private final ObjLongConsumer<JsonNode> firstSighting;
  private final Map<Long, Integer> digests = new HashMap<>();

  /** Of the detections that were made with no wall-clock verdict, without their ends. */
  private final Map<Long, Integer> unsettledDigests = new HashMap<>();

  private final List<JsonNode> inFinalReports = new ArrayList<>();
  private final NavigableMap<Long, Long> highestByTime = new TreeMap<>(Map.of(0L, 0L));
  private final Map<String, Long> positions = new HashMap<>();
  private final Map<String, JsonNode> lastReports = new TreeMap<>();
  private final Map<String, Entry> firstVerdicts = new HashMap<>();

  Consistency(Findings findings, long wholeFromMicros, ObjLongConsumer<JsonNode> firstSighting) {
    this.findings = findings;
    this.wholeFromMicros = wholeFromMicros;
    this.firstSighting = firstSighting;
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

  /** A final report may add the ends of intervals, where the wall-clock verdict was unknown. */
  private void requireAsMadeOrSettled(JsonNode detection) {
    long sequence = detection.path("sequence").asLong();
    findings.require(
        Objects.equals(digests.get(sequence), detection.toString().hashCode())
            || Objects.equals(unsettledDigests.get(sequence), digestWithoutEnds(detection)),
        NEVER_CHANGED_OR_RETRACTED,
        detection);
  }

  private static int digestWithoutEnds(JsonNode detection) {
    ObjectNode copy = detection.deepCopy();
    copy.remove(WALL_VERDICT);
    copy.path("cut").forEach(entry -> ((ObjectNode) entry).remove(ENDS));
    return copy.toString().hashCode();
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
      firstSighting.accept(detection, entry.answeredMicros());
      if (!detection.has(WALL_VERDICT)) {
        unsettledDigests.put(sequence, digestWithoutEnds(detection));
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
