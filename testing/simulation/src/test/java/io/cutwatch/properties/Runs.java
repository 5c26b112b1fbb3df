package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Watch;
import io.cutwatch.properties.Recording.History;
import io.cutwatch.verify.StoredRun;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verifier;
import io.cutwatch.watch.ConditionParser;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** What the ledger and the store would hold for a recording. */
final class Runs {
  private Runs() {}

  /** The roster is given, then the run finishes, then its one host lists the histories. */
  static List<RunFacts> facts(Recording recording) {
    List<String> roster = roster(recording);
    List<String> lostHosts =
        recording.histories().stream().anyMatch(Runs::isOnLostHost) ? List.of("lost") : List.of();
    return List.of(
        new RunFacts(1, roster, false, List.of(), List.of(), List.of()),
        new RunFacts(2, roster, true, List.of("host"), List.of(), List.of()),
        new RunFacts(3, roster, true, lostHosts, listed(recording), List.of()));
  }

  static List<RunFacts> facts(Recording recording, Clocks clocks) {
    return facts(recording).stream()
        .map(
            f ->
                new RunFacts(
                    f.version(),
                    f.roster(),
                    f.finished(),
                    f.unconfirmedHosts(),
                    f.listed(),
                    f.losses(),
                    clocks))
        .toList();
  }

  /** The user abandons what was cut off. */
  static RunFacts abandoned(Recording recording) {
    List<RunFacts.Loss> losses =
        recording.histories().stream()
            .filter(History::cutOff)
            .map(
                history ->
                    isOnLostHost(history)
                        ? new RunFacts.Loss(null, Gap.WHOLE_RUN, "host abandoned")
                        : new RunFacts.Loss(history.id(), history.name(), "abandoned"))
            .toList();
    return new RunFacts(4, roster(recording), true, List.of(), listed(recording), losses);
  }

  /** Each history that was cut off, by its id, even if none of it was stored. */
  static List<RunFacts.Loss> namedLosses(Recording recording) {
    return recording.histories().stream()
        .filter(History::cutOff)
        .map(history -> new RunFacts.Loss(history.id(), history.name(), "abandoned"))
        .toList();
  }

  static Verifier verifier(Recording recording) {
    return verifier(recording, Clocks.EXACT);
  }

  static Verifier verifier(Recording recording, Clocks clocks) {
    return new Verifier(
        new StoredRun(
            roster(recording),
            true,
            recording.histories().stream()
                .collect(Collectors.toMap(History::id, history -> (long) history.bytes().length)),
            (id, offset, length) ->
                Arrays.copyOfRange(
                    recording.history(id).bytes(), (int) offset, (int) offset + length),
            Map.of(),
            clocks));
  }

  /** Holds the verifier to accepting the first few detections of each watch. */
  static Consumer<Detection> verifying(Scenario scenario, Recording recording) {
    Verifier verifier = verifier(recording);
    Map<String, Integer> counts = new HashMap<>();
    int most = scenario.steps().size() > Shape.MEDIUM.steps() ? 2 : 20;
    return detection -> {
      if (counts.merge(detection.watch(), 1, Integer::sum) <= most) {
        Verification result = verifier.verify(spec(scenario, detection), detection);
        assertThat(result.outcome())
            .as("%s: %s", result.reason(), detection)
            .isEqualTo(Verification.Outcome.VERIFIED);
      }
    };
  }

  /** Under WHILE ALIVE, history that is still to come may show a death before a start. */
  static boolean needsMoreOfALife(Scenario scenario, Answer answer, Match match) {
    Collection<Interval> cut = match.cut().values();
    long latestStart = latestStart(match);
    return answer.watch().whileAlive()
        && cut.stream()
            .filter(interval -> scenario.unfinished().contains(interval.process()))
            .map(Interval::life)
            .anyMatch(life -> !life.over() && life.aliveMicros() < latestStart);
  }

  /**
   * A comparison between processes reports the match whose last start is first, so it waits for one
   * that has not been seen since that start.
   */
  static boolean needsASighting(Recording recording, Watch watch, Match match) {
    return watch.comparesProcesses()
        && recording.histories().stream()
            .filter(history -> match.cut().containsKey(history.process()))
            .anyMatch(history -> lastWallOf(history) < latestStart(match));
  }

  private static long latestStart(Match match) {
    return match.cut().values().stream()
        .map(Interval::startMicros)
        .filter(Objects::nonNull)
        .max(Long::compare)
        .orElse(Long.MIN_VALUE);
  }

  static long lastWallOf(History history) {
    HistoryDecoder decoder = new HistoryDecoder();
    decoder.feed(history.bytes(), 0, history.bytes().length);
    long wall = 0;
    while (decoder.next() != HistoryDecoder.INCOMPLETE) {
      wall = decoder.wall();
    }
    return wall;
  }

  /** Until every history has been heard from, one may yet show that a name was not down. */
  static boolean findsOutages(Watch watch) {
    return ConditionParser.parse(watch.condition()).findsOutages();
  }

  static boolean countsTooMany(Watch watch, Scenario scenario) {
    return watch.terms().stream()
        .anyMatch(t -> t.atLeast() > t.processesIn(scenario.roster()).size());
  }

  static boolean isOfImpossibleCount(Gap gap) {
    return gap.reason().contains("can never hold");
  }

  static WatchSpec spec(Scenario scenario, Detection detection) {
    return Judge.watches(scenario).stream()
        .filter(spec -> spec.name().equals(detection.watch()))
        .findAny()
        .orElseThrow();
  }

  static boolean isOnLostHost(History history) {
    return history.bytes().length == 0;
  }

  static List<String> roster(Recording recording) {
    return recording.histories().stream().map(History::name).distinct().toList();
  }

  private static List<RunFacts.Listed> listed(Recording recording) {
    return recording.histories().stream()
        .filter(history -> !isOnLostHost(history))
        .map(
            history ->
                new RunFacts.Listed(
                    history.id(),
                    history.name(),
                    history.bytes().length,
                    history.aliveMicros(history.bytes().length)))
        .toList();
  }
}
