package io.cutwatch.server.http;

import io.cutwatch.api.Headline;
import io.cutwatch.api.Incident;
import io.cutwatch.api.Reported;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.node.requests.KnownMarks;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of a search through detections, from the newest back. A detection's place counts from 1
 * among those of the run or, if the filter has a watch, of that watch.
 */
final class DetectionSearch {
  /** A step ends once it has read this many intervals, so that no request reads millions. */
  private static final int MAX_INTERVALS = 20_000;

  static final int MAX_BATCH = 256;

  /** Each part may be null, for any. In {@code process}, a star is any text. */
  record Filter(
      @Nullable String watch,
      @Nullable String key,
      @Nullable String process,
      @Nullable Incident incident) {}

  /**
   * One that fits.
   *
   * @param armed it was found since its watch was added or last re-armed
   * @param removed its watch has been removed, and with it the knowledge of its variables
   */
  record Match(
      long place, boolean armed, boolean removed, List<String> keyVariables, Headline headline) {}

  /**
   * What a step found, the newest first.
   *
   * @param rest the place from which to go on; {@code after} if nothing is left
   * @param incident that of the filter
   */
  record Step(List<Match> matches, long rest, @Nullable Incident incident) {}

  private final LedgerView ledger;
  private final Run run;
  private final Filter filter;
  private final KnownMarks marks;
  private final @Nullable Glob process;
  private final Map<Long, Optional<List<Operand>>> keysByArming = new HashMap<>();

  DetectionSearch(LedgerView ledger, String run, Filter filter) {
    this.ledger = ledger;
    this.run = ledger.run(run);
    this.filter = filter;
    marks = new KnownMarks(this.run);
    String pattern = filter.process();
    process = pattern == null ? null : new Glob(List.of(pattern.split("\\*", -1)));
  }

  Step step(long after, long through, int limit) {
    String watch = filter.watch();
    long place =
        Math.min(through, watch == null ? run.detections() : run.watch(watch).detections());
    Incident incident = filter.incident();
    if (incident != null) {
      place = Math.min(place, incident.last()); // No place is above its sequence number.
    }
    List<Match> matches = new ArrayList<>();
    int count = MAX_BATCH;
    for (long read = 0; place > after && matches.size() < limit && read < MAX_INTERVALS; ) {
      List<RecordedDetection> batch = endingAt(place, (int) Math.min(place - after, count));
      count = Math.min(MAX_BATCH, 2 * batch.size());
      for (int i = batch.size() - 1; i >= 0 && matches.size() < limit; i--, place--) {
        RecordedDetection found = batch.get(i);
        if (incident != null && found.sequence() < incident.first()) {
          return new Step(matches, after, incident);
        }
        Detection detection = found.detection();
        read += detection.cut().size();
        var reported = new Reported(found.sequence(), detection);
        if ((incident == null || incident.contains(reported))
            && hasKey(found.watchId(), detection)
            && hasProcess(detection)) {
          matches.add(match(place, found));
        }
      }
    }
    return new Step(matches, Math.max(after, place), incident);
  }

  private Match match(long place, RecordedDetection found) {
    long arming = found.watchId();
    Optional<List<Operand>> keys = keysByArming.computeIfAbsent(arming, this::keysOf);
    List<String> variables =
        keys.orElse(List.of()).stream()
            .flatMap(
                key ->
                    key instanceof Variable variable ? Stream.of(variable.name()) : Stream.empty())
            .distinct()
            .toList();
    return new Match(place, isArmed(arming), keys.isEmpty(), variables, marks.headline(found));
  }

  /** Up to so many, of which the last has this place. A page of wide cuts holds fewer. */
  private List<RecordedDetection> endingAt(long place, int count) {
    String watch = filter.watch();
    List<RecordedDetection> page =
        watch == null
            ? ledger.detections(run.name(), place - count, count)
            : ledger.detections(run.name(), watch, place - count, count);
    if (page.isEmpty()) {
      throw new UnavailableException("the run or its watch has just been removed");
    }
    return page.size() == count ? page : endingAt(place, page.size());
  }

  private boolean isArmed(long arming) {
    return run.watches().stream().anyMatch(watch -> watch.id() == arming);
  }

  private boolean hasProcess(Detection detection) {
    Glob wanted = process;
    return wanted == null
        || detection.cut().stream().map(CutEntry::processName).anyMatch(wanted::matches);
  }

  /** The condition of a removed watch is gone, so any of its bindings may be a key. */
  private boolean hasKey(long arming, Detection detection) {
    String key = filter.key();
    Map<String, String> bindings = detection.bindings();
    return key == null
        || keysByArming
            .computeIfAbsent(arming, this::keysOf)
            .map(keys -> keys.stream().anyMatch(each -> isMeantBy(key, value(each, bindings))))
            .orElseGet(() -> bindings.values().stream().anyMatch(each -> isMeantBy(key, each)));
  }

  /** Outer spaces may be part of a key, or may have come with pasting it. */
  private static boolean isMeantBy(String sought, String key) {
    return key.equals(sought) || key.equals(sought.strip());
  }

  private Optional<List<Operand>> keysOf(long arming) {
    return run.watchOfArming(arming).map(DetectionSearch::keysOf);
  }

  /** A key with parts is found by any of them too. */
  private static List<Operand> keysOf(RunWatch watch) {
    return ConditionParser.parse(watch.spec().condition())
        .sides()
        .map(Term::key)
        .filter(key -> key != null && !(key instanceof Glob))
        .flatMap(key -> Stream.concat(Stream.of(key), KeyParts.partsOf(key).stream()))
        .toList();
  }

  private static String value(Operand key, Map<String, String> bindings) {
    return KeyParts.textOf(key, variable -> bindings.getOrDefault(variable.name(), ""));
  }
}
