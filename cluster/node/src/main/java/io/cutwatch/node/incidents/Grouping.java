package io.cutwatch.node.incidents;

import io.cutwatch.api.Incident;
import io.cutwatch.api.Reported;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.KnownBindings;
import io.cutwatch.watch.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one run's detections into incidents, in bounded memory. Below the bounds, the order in
 * which they come makes no difference.
 */
final class Grouping {
  /** A longer pause starts another incident. */
  static final long PAUSE_MICROS = 30_000_000;

  /** Overlaps in real time may take as many again. */
  static final int MAX_INCIDENTS = 5_000;

  /** So that a flood in one watch leaves room for the others. */
  private static final int SURE_PER_WATCH = 3;

  static final int MAX_KEYS = 50_000;
  private static final int NAMED_PROCESSES = 4;

  /** What the detections of an incident share, as in {@link Incident}. */
  record Subject(
      String watch, @Nullable String processesId, List<String> processes, int processCount) {}

  /** What is needed of a watch. */
  record Rules(List<String> keyVariables, KnownBindings known) {
    static Rules of(WatchSpec watch) {
      Condition condition = ConditionParser.parse(watch.condition());
      return new Rules(
          condition.terms().stream()
              .flatMap(term -> term.sides().stream())
              .flatMap(term -> term.keyVariables().stream())
              .map(Variable::name)
              .distinct()
              .toList(),
          KnownBindings.of(watch, condition));
    }
  }

  /** Each subject's, by when they begin. */
  private final Map<Subject, TreeMap<Long, Tally>> tallies = new HashMap<>();

  private final Map<String, Integer> countsByWatch = new HashMap<>();
  private int count;
  private int keysKept;

  void add(Reported found, Rules rules) {
    Detection detection = found.detection();
    var tally = new Tally(found, rules.keyVariables, rules.known.covers(detection));
    List<String> names = Incident.processesOf(detection);
    var subject =
        new Subject(
            detection.watch(),
            Incident.idOf(names),
            List.copyOf(names.subList(0, Math.min(names.size(), NAMED_PROCESSES))),
            names.size());
    long micros = tally.fromMicros;
    Tally near = takeNear(subject, micros);
    if (near == null && !hasRoomFor(tally, subject.watch)) {
      subject = new Subject(subject.watch, null, List.of(), 0);
      tally.stopCountingKeys();
      near = takeNear(subject, micros);
    }
    // It may join an earlier and a later one.
    for (; near != null; near = takeNear(subject, micros)) {
      near.add(tally);
      tally = near;
    }
    if (keysKept + tally.keysKept() > MAX_KEYS) {
      tally.stopCountingKeys();
    }
    tallies.computeIfAbsent(subject, absent -> new TreeMap<>()).put(tally.fromMicros, tally);
    account(subject, tally, 1);
  }

  private boolean hasRoomFor(Tally tally, String watch) {
    return count < (tally.hasOverlap() ? 2 : 1) * MAX_INCIDENTS
        || countsByWatch.getOrDefault(watch, 0) < SURE_PER_WATCH;
  }

  private @Nullable Tally takeNear(Subject subject, long micros) {
    TreeMap<Long, Tally> own = tallies.get(subject);
    boolean takesAll = subject.processesId == null;
    var latest =
        own == null ? null : own.floorEntry(takesAll ? Long.MAX_VALUE : afterPause(micros));
    if (own == null
        || latest == null
        || (!takesAll && afterPause(latest.getValue().toMicros) < micros)) {
      return null;
    }
    account(subject, latest.getValue(), -1);
    return own.remove(latest.getKey());
  }

  private static long afterPause(long micros) {
    return Math.min(micros, Long.MAX_VALUE - PAUSE_MICROS) + PAUSE_MICROS;
  }

  private void account(Subject subject, Tally tally, int sign) {
    count += sign;
    countsByWatch.merge(subject.watch, sign, Integer::sum);
    keysKept += sign * tally.keysKept();
  }

  /** The most pressing first, with no summaries. */
  List<Incident> incidents() {
    return tallies.entrySet().stream()
        .flatMap(
            own -> own.getValue().values().stream().map(tally -> tally.toIncident(own.getKey())))
        .sorted(Incident.MOST_PRESSING_FIRST)
        .toList();
  }
}
