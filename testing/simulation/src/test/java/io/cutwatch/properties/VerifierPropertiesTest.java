package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.probe.StampKind;
import io.cutwatch.verify.Verification.Outcome;
import io.cutwatch.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The verifier is shown random cuts, true and false, with no checker involved. */
class VerifierPropertiesTest {
  @ParameterizedTest
  @EnumSource
  void verifiesACutExactlyIfItIsAMatch(StampKind kind) {
    Seeds.check(Shape.SMALL, 500, (scenario, seed) -> check(scenario, kind, new Random(seed)));
  }

  @ParameterizedTest
  @EnumSource
  void soItDoesWithOutages(StampKind kind) {
    Seeds.check(
        500,
        seed -> WithOutages.of(Scenarios.generate(seed, Shape.SMALL), seed),
        (scenario, seed) -> check(scenario, kind, new Random(seed)));
  }

  private static void check(Scenario scenario, StampKind kind, Random random) {
    Recording recording = Recording.of(scenario, kind);
    Verifier verifier = Runs.verifier(recording);
    for (Answer answer : Oracle.answers(scenario).values()) {
      for (Match earliest : answer.matches()) {
        List<Interval> other = new ArrayList<>();
        for (String process : earliest.cut().keySet()) {
          boolean mayBeDown = earliest.cut().get(process).uptime() != null;
          List<Interval> intervals =
              mayBeDown
                  ? answer.candidates(earliest, process)
                  : answer.execution().intervals(earliest.part(process), answer.watch());
          other.add(intervals.get(random.nextInt(intervals.size())));
        }
        for (List<Interval> cut : List.of(List.copyOf(earliest.cut().values()), other)) {
          boolean matches =
              cut.stream().allMatch(interval -> interval.countsFor(answer.watch()))
                  && answer.matchAmong(earliest, cut.stream().map(List::of).toList()).isPresent();
          Detection detection = detection(answer, earliest, cut, recording);
          assertThat(verifier.verify(Runs.spec(scenario, detection), detection).outcome())
              .as("%s", detection)
              .isEqualTo(matches ? Outcome.VERIFIED : Outcome.REFUTED);
        }
      }
    }
  }

  /** Claims the true clocks, but lowered where they would give a false cut away. */
  private static Detection detection(
      Answer answer, Match instance, List<Interval> cut, Recording recording) {
    List<CutEntry> entries = new ArrayList<>();
    for (Interval interval : cut) {
      Map<String, Long> clock = new HashMap<>();
      cut.forEach(
          other ->
              clock.put(
                  other.process(),
                  Math.min(
                      answer.execution().clock(interval, other.process()), other.until() - 1L)));
      long id =
          recording.histories().get(answer.execution().roster().indexOf(interval.process())).id();
      entries.add(
          new CutEntry(
              interval.process(),
              HistoryIds.format(id),
              interval.number(),
              interval.from(),
              interval.until(),
              clock,
              false,
              interval.isOpen(),
              interval.gaugesDied() || (interval.isOpen() && interval.life().over()),
              interval.startMicros(),
              interval.endMicros(),
              null,
              0));
    }
    return new Detection(
        answer.watch().name(),
        "0",
        instance.bindings().get(0),
        entries,
        null,
        null,
        answer.watch().whileAlive() ? true : null,
        answer.watch().whileAlive() ? true : null,
        List.of());
  }
}
