package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.EACH_ONCE;
import static io.cutwatch.audit.Findings.Promise.EARLIEST_CUT;
import static io.cutwatch.audit.Findings.Promise.EXACT_CLOCKS;
import static io.cutwatch.audit.Findings.Promise.NEVER_DROPPED;
import static io.cutwatch.audit.Findings.Promise.NO_FALSE_ALARM;
import static io.cutwatch.audit.Findings.Promise.NO_STALE_ANSWER;
import static io.cutwatch.audit.Findings.Promise.PROOF_HOLDS;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.audit.Expectations.Plants;
import io.cutwatch.audit.Expectations.Stretch;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Claim;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds each detection to the truth, and then looks for the matches that were not detected. */
final class Detections {
  static final String WALL_VERDICT = "overlapped_on_wall_clock";

  private record Instance(String watch, Map<String, String> bindings) {}

  private final Truth truth;
  private final Expectations expected;
  private final Findings findings;
  private final Set<Match> found = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<String, BitSet> plantsFound = new HashMap<>();
  private final Set<Instance> talliesFound = new HashSet<>();
  private final List<Long> delaysMicros = new ArrayList<>();
  private final Map<Instant, Integer> lateSeconds = new TreeMap<>();

  Detections(Truth truth, Expectations expected, Findings findings) {
    this.truth = truth;
    this.expected = expected;
    this.findings = findings;
  }

  void judge(JsonNode detection, long arrivedMicros) {
    requireProof(detection);
    Plants plants = expected.plants.get(detection.path("watch").asText());
    if (plants != null) {
      compareWithPlants(detection, plants);
      return;
    }
    Tally tally = truth.tallies().get(detection.path("watch").asText());
    if (tally != null) {
      compareWithTally(detection, tally, arrivedMicros);
      return;
    }
    try {
      requireValues(detection);
      compare(detection, arrivedMicros);
    } catch (AssertionError noMatch) {
      findings.require(false, NO_FALSE_ALARM, noMatch, detection);
    }
  }

  /** Holds to the truth the ends that a final report has added to a judged detection. */
  void judgeSettled(JsonNode detection) {
    requireProof(detection);
    String watch = detection.path("watch").asText();
    Tally tally = truth.tallies().get(watch);
    if (tally != null) {
      requireFirst(detection, tally);
    } else if (!expected.plants.containsKey(watch) && hasTruePositions(detection)) {
      Map<String, String> identities = identities(detection);
      Answer answer = answerAbout(detection, identities.values());
      requireEarliest(detection, identities, answer, bindings(detection, identities.values()));
    }
  }

  /** Returns how many matches were not reported, because lost history may hide them. */
  int requireAllFound() {
    expected.plants.forEach(
        (watch, plants) -> {
          BitSet keys = plantsFound.getOrDefault(watch, new BitSet());
          boolean whole =
              keys.equals(plants.keys()) || expected.removedAtSequence.containsKey(watch);
          findings.require(whole, NEVER_DROPPED, watch, keys.cardinality());
        });
    int hidden = 0;
    for (Map.Entry<String, List<Answer>> watch : truth.answers().entrySet()) {
      for (Match match : watch.getValue().stream().flatMap(this::matchesWhileArmed).toList()) {
        if (!found.contains(match)) {
          hidden++;
          requireHidden(watch.getKey(), match);
        }
      }
    }
    for (Map.Entry<String, Tally> watch : truth.tallies().entrySet()) {
      for (Match match : watch.getValue().matches()) {
        if (!talliesFound.contains(new Instance(watch.getKey(), match.bindings().get(0)))) {
          hidden++;
          requireHidden(watch.getKey(), match);
        }
      }
    }
    return hidden;
  }

  private void requireHidden(String watch, Match match) {
    boolean gone = expected.storesLostHistory || starts(match).getMin() <= expected.trimmedMicros;
    boolean excused = touches(expected.hidden, match) || (gone && Watches.isLate(watch));
    findings.require(excused, NEVER_DROPPED, watch, match);
  }

  boolean missesAny(String watch) {
    return truth.answers().getOrDefault(watch, List.of()).stream()
        .flatMap(this::matchesWhileArmed)
        .anyMatch(match -> !found.contains(match));
  }

  int count() {
    return found.size()
        + talliesFound.size()
        + plantsFound.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  /** Of the detections that no fault excuses, shortest first. */
  long[] delaysMicros() {
    return delaysMicros.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /** How many of those came late, in each second. */
  Map<Instant, Integer> lateSeconds() {
    return lateSeconds;
  }

  private static boolean hasTruePositions(JsonNode detection) {
    return detection.path("after_gaps").isEmpty();
  }

  private void compareWithPlants(JsonNode detection, Plants plants) {
    int key = detection.path("bindings").path("k").asInt();
    String watch = detection.path("watch").asText();
    BitSet keys = plantsFound.computeIfAbsent(watch, w -> new BitSet());
    long last = expected.removedAtSequence.getOrDefault(watch, Long.MAX_VALUE);
    findings.require(
        detection.path("sequence").asLong() <= last, NO_STALE_ANSWER, "removed", detection);
    findings.require(plants.keys().get(key), NO_FALSE_ALARM, detection);
    findings.require(!keys.get(key), EACH_ONCE, detection);
    keys.set(key);
    for (JsonNode entry : detection.path("cut")) {
      boolean earliest = entry.path("interval").asInt() == plants.interval().applyAsInt(key);
      findings.require(earliest, EARLIEST_CUT, detection);
    }
  }

  private void compareWithTally(JsonNode detection, Tally tally, long arrivedMicros) {
    String watch = detection.path("watch").asText();
    var instance = new Instance(watch, bindings(detection, List.of()));
    findings.require(talliesFound.add(instance), EACH_ONCE, detection);
    requireFirst(detection, tally);
    requireNoNeedlessBound(detection);
    long began = detection.path("cut").valueStream().mapToLong(this::startMicros).max().orElse(0);
    // A count waits for every process of the roster, and not only for those of its cut.
    long due = Math.max(began, truth.lastAppearanceMicros());
    if (!Watches.isLate(watch) && !isAnyoneLateAt(due)) {
      addDelay(due, arrivedMicros);
    }
  }

  private void requireFirst(JsonNode detection, Tally tally) {
    Map<String, String> bindings = bindings(detection, List.of());
    boolean matched = tally.matches().stream().anyMatch(m -> m.bindings().contains(bindings));
    findings.require(matched, NO_FALSE_ALARM, detection);
    if (!hasTruePositions(detection)) {
      requireLoss(detection);
      return;
    }
    try {
      tally.confirm(bindings, detection.path("cut"));
    } catch (AssertionError wrong) {
      findings.require(false, EARLIEST_CUT, wrong, detection);
    }
  }

  private void requireLoss(JsonNode detection) {
    boolean lost = expected.lacksAnything(detection.path("watch").asText());
    findings.require(lost, EARLIEST_CUT, "nothing was lost", detection);
  }

  private void requireNoNeedlessBound(JsonNode detection) {
    String watch = detection.path("watch").asText();
    if (Watches.isLate(watch) && expected.lateWatchesCameLast && !expected.lacksAnything(watch)) {
      boolean bound = detection.findValuesAsText("clock_is_bound").contains("true");
      findings.require(!bound, EXACT_CLOCKS, "no history was missing", detection);
    }
  }

  /** An interval that a gauge's change began must show that value. */
  private void requireValues(JsonNode detection) {
    for (JsonNode entry : detection.path("cut")) {
      if (entry.has("note")
          && truth.step(entry.path("note").asText()).op() instanceof Step.SetFlag set
          && set.flag().isGauge()) {
        long shown = entry.path("values").path(set.flag().toString()).asLong(-1);
        findings.require(shown == set.number(), PROOF_HOLDS, set, detection);
      }
    }
  }

  /** By the diary, if the entry has a note. */
  private long startMicros(JsonNode entry) {
    return entry.has("note")
        ? requireNonNullElse(truth.step(entry.path("note").asText()).wallMicros(), 0L)
        : entry.path("start_micros").asLong();
  }

  private boolean isAnyoneLateAt(long micros) {
    return expected.delayed.stream()
        .anyMatch(stretch -> stretch.touches(stretch.identities(), micros, micros));
  }

  private void addDelay(long dueMicros, long arrivedMicros) {
    delaysMicros.add(arrivedMicros - dueMicros);
    if (arrivedMicros - dueMicros > expected.longestDelayMicros) {
      lateSeconds.merge(Instant.ofEpochSecond(arrivedMicros / 1_000_000), 1, Integer::sum);
    }
  }

  private Stream<Match> matchesWhileArmed(Answer answer) {
    return answer.matches().stream().filter(match -> beganWhileArmed(answer, match));
  }

  private boolean beganWhileArmed(Answer answer, Match match) {
    return starts(match).getMax() <= truth.disarmedMicros(answer);
  }

  /** The clocks must prove the match, and the times its verdict on the wall clock. */
  private void requireProof(JsonNode detection) {
    boolean overlapped = true;
    for (JsonNode ending : detection.path("cut")) {
      for (JsonNode starting : detection.path("cut")) {
        long heard = starting.path("clock").path(ending.path("process").asText()).asLong();
        findings.require(heard < ending.path("until").asLong(), PROOF_HOLDS, detection);
        overlapped &= starting.path("start_micros").asLong() <= ending.path("end_micros").asLong();
      }
    }
    findings.require(
        detection.path(WALL_VERDICT).asBoolean(overlapped) == overlapped, PROOF_HOLDS, detection);
  }

  private Map<String, String> identities(JsonNode detection) {
    Map<String, String> identities = new LinkedHashMap<>();
    for (JsonNode entry : detection.path("cut")) {
      String shown = entry.path("process").asText();
      identities.put(
          shown, entry.has("note") ? truth.step(entry.path("note").asText()).process() : shown);
    }
    return identities;
  }

  private void compare(JsonNode detection, long arrivedMicros) {
    Map<String, String> identities = identities(detection);
    String watch = detection.path("watch").asText();
    Answer answer = answerAbout(detection, identities.values());
    Map<String, String> bindings = bindings(detection, identities.values());
    Match match = answer.matchOf(bindings);
    findings.require(found.add(match) && beganWhileArmed(answer, match), EACH_ONCE, detection);
    List<Interval> cut = requireConcurrent(detection, identities, answer, match);
    if (hasTruePositions(detection)) {
      requireEarliest(detection, identities, answer, bindings);
    } else {
      requireLoss(detection);
      if (isOnlyAfterTrim(watch, match)) {
        findings.require(match.cut().values().containsAll(cut), EARLIEST_CUT, match, detection);
      }
    }
    requireNoNeedlessBound(detection);
    boolean excused = touches(expected.delayed, match) || touches(expected.hidden, match);
    if (!excused && !Watches.isLate(watch)) {
      // A match exists only once its watch is armed, and once it has lasted for the watch's FOR.
      long began =
          Math.max(starts(match).getMax(), requireNonNullElse(answer.watch().sinceMicros(), 0L));
      addDelay(began + requireNonNullElse(answer.watch().forMicros(), 0L), arrivedMicros);
    }
  }

  /** Then its numbers may be too low, but no earlier match can hide. */
  private boolean isOnlyAfterTrim(String watch, Match match) {
    return Watches.isLate(watch)
        && expected.gaps.isEmpty()
        && expected.doubters.isEmpty()
        && expected.trimmedMicros > 0
        && starts(match).getMin() > expected.trimmedMicros;
  }

  /** Finds the intervals by their notes, which holds even where a gap has upset their numbers. */
  private List<Interval> requireConcurrent(
      JsonNode detection, Map<String, String> identities, Answer answer, Match match) {
    List<Interval> cut = new ArrayList<>();
    for (JsonNode entry : detection.path("cut")) {
      String identity = identities.getOrDefault(entry.path("process").asText(), "");
      if (entry.has("note")) {
        int start = truth.stepOf(entry.path("note").asText());
        cut.add(
            answer.execution().intervals(match.part(identity)).stream()
                .filter(interval -> interval.startStep() == start)
                .findAny()
                .orElseThrow(() -> new AssertionError("no interval starts at that note")));
      }
    }
    for (Interval first : cut) {
      for (Interval second : cut) {
        boolean ordered = answer.execution().precedes(first, second, answer.watch());
        findings.require(!ordered, NO_FALSE_ALARM, first, second, detection);
      }
    }
    return cut;
  }

  private void requireEarliest(
      JsonNode detection,
      Map<String, String> identities,
      Answer answer,
      Map<String, String> bindings) {
    List<Claim> claims =
        detection.path("cut").valueStream().map(entry -> claim(entry, identities)).toList();
    try {
      answer.confirm(bindings, claims);
    } catch (AssertionError wrong) {
      findings.require(false, EARLIEST_CUT, wrong, detection);
    }
  }

  /** A process that is not among the identities goes by its name. */
  static Claim claim(JsonNode entry, Map<String, String> identities) {
    Map<String, Long> clock = new HashMap<>();
    entry
        .path("clock")
        .forEachEntry((name, at) -> clock.put(identities.getOrDefault(name, name), at.asLong()));
    String process = entry.path("process").asText();
    return new Claim(
        identities.getOrDefault(process, process),
        entry.path("interval").asLong(),
        entry.path("until").asLong(),
        entry.path("open").asBoolean(),
        clock,
        entry.path("clock_is_bound").asBoolean());
  }

  /** A detection does not name its arming, so this takes the first that it fits best. */
  private Answer answerAbout(JsonNode detection, Collection<String> identities) {
    return truth.answers().getOrDefault(detection.path("watch").asText(), List.of()).stream()
        .filter(
            variant ->
                variant.watch().terms().stream()
                    .map(Watch.Term::process)
                    .allMatch(process -> process.startsWith("$") || identities.contains(process)))
        .min(Comparator.comparingInt(variant -> misfit(variant, detection, identities)))
        .orElseThrow(() -> new AssertionError("the watch is not about these processes"));
  }

  /** 0 if the answer has that match to give, 1 if it has given it, and more if it never had it. */
  private int misfit(Answer answer, JsonNode detection, Collection<String> identities) {
    Match match;
    try {
      match = answer.matchOf(bindings(detection, identities));
    } catch (AssertionError none) {
      return 4;
    }
    Set<Integer> steps =
        match.cut().values().stream().map(Interval::startStep).collect(Collectors.toSet());
    List<String> notes = detection.path("cut").findValuesAsText("note");
    if (!notes.stream().map(truth::stepOf).allMatch(steps::contains)) {
      return 3;
    }
    return !beganWhileArmed(answer, match) ? 2 : found.contains(match) ? 1 : 0;
  }

  /** Bindings give bare names; the oracle wants identities. */
  private static Map<String, String> bindings(JsonNode detection, Collection<String> identities) {
    List<String> unbound = new ArrayList<>(identities);
    Map<String, String> bindings = new HashMap<>();
    for (Map.Entry<String, JsonNode> binding : detection.path("bindings").properties()) {
      String value = binding.getValue().asText();
      String bound =
          unbound.stream().filter(each -> Life.nameOf(each).equals(value)).findAny().orElse(value);
      unbound.remove(bound);
      bindings.put(binding.getKey(), bound);
    }
    return bindings;
  }

  private static boolean touches(List<Stretch> stretches, Match match) {
    LongSummaryStatistics starts = starts(match);
    return stretches.stream()
        .anyMatch(
            stretch -> stretch.touches(match.cut().keySet(), starts.getMin(), starts.getMax()));
  }

  private static LongSummaryStatistics starts(Match match) {
    return match.cut().values().stream()
        .map(Interval::startMicros)
        .filter(Objects::nonNull)
        .collect(Collectors.summarizingLong(Long::longValue));
  }
}
