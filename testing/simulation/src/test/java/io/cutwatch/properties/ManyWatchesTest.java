package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Shape;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Watches on the same flags answer together as the oracle does, and as each does alone. */
@Tag("slow")
class ManyWatchesTest {
  private static void check(int count, Seeds.Property property) {
    Seeds.check(count, seed -> WithKin.of(Timed.generate(seed, shapeOf(seed)), seed), property);
  }

  private static Shape shapeOf(long seed) {
    return seed % 50 == 7 ? Shape.MEDIUM : seed % 2 == 0 ? Shape.SMALL : Shape.TINY;
  }

  private static StampKind kindOf(long seed) {
    return seed % 7 == 0 ? StampKind.VECTOR : StampKind.DIRECT;
  }

  @Test
  void theyAgreeWithTheOracleThroughCrashesAndLateAdding() {
    check(300, (run, seed) -> WholeHistoryTest.agreesWithOracle(run, kindOf(seed), seed));
  }

  @Test
  void soDoTheyWithARetention() {
    check(150, (run, seed) -> new RetentionTest().agreesWithOracle(run, kindOf(seed), seed));
  }

  @Test
  void soDoTheyWhereHoldersTakeTurnsByMessagesClocksAndDeaths() {
    Seeds.check(
        30,
        seed -> WithKin.of(TimedHoldsTest.withVariables(seed, 400), seed),
        (run, seed) -> {
          WholeHistoryTest.agreesWithOracle(run, kindOf(seed), seed);
          new RetentionTest().agreesWithOracle(run, kindOf(seed), seed);
        });
  }

  @Test
  void eachHasTheMatchesAndTheVerdictThatItHasAloneWhenStampsAreMissing() {
    check(
        120,
        (run, seed) ->
            answerAsAlone(
                run, new RandomFaults(seed, Set.of(Faults.Fault.BAD_STAMP), 6).inALiveRun(), seed));
  }

  @Test
  void soItHasWhenProcessesDieUnseen() {
    Seeds.check(
        120,
        seed ->
            WithKin.of(
                DeathsTest.withKills(Timed.generate(seed, Shape.SMALL), seed, Shape.SMALL), seed),
        (run, seed) -> answerAsAlone(run, DeathsTest.KILLS, seed));
  }

  private static void answerAsAlone(Scenario scenario, Faults faults, long seed) {
    var recording = new Recording(scenario, kindOf(seed), faults);
    Map<String, Outcome> together = outcomes(recording, Judge.watches(scenario), seed);
    for (WatchSpec watch : Judge.watches(scenario)) {
      assertThat(together.get(watch.name()))
          .as("%s", watch)
          .isEqualTo(outcomes(recording, List.of(watch), seed).get(watch.name()));
    }
  }

  private record Found(String instance, Map<String, String> bindings, Set<String> intervals) {
    static Found of(Detection detection) {
      return new Found(
          detection.instance(),
          detection.bindings(),
          detection.cut().stream()
              .map(entry -> entry.process() + "#" + entry.interval())
              .collect(Collectors.toSet()));
    }
  }

  /** Which of several doubts or deaths a gap names depends on the order in which history comes. */
  private record Outcome(Set<Found> found, boolean hasALastingGap, List<Long> held) {}

  private static Map<String, Outcome> outcomes(
      Recording recording, List<WatchSpec> watches, long seed) {
    List<Detection> found = new ArrayList<>();
    var host = new Host(Seeds.random(seed), recording, new Host.Share(0, 1), found::add);
    host.play(watches, Runs.facts(recording));
    Map<String, Outcome> outcomes = new HashMap<>();
    for (WatchSpec watch : watches) {
      Conclusion last = host.conclusion(watch.name());
      outcomes.put(
          watch.name(),
          new Outcome(
              found.stream()
                  .filter(each -> each.watch().equals(watch.name()))
                  .map(Found::of)
                  .collect(Collectors.toSet()),
              last.gaps().stream().anyMatch(Gap::lost),
              last.terms().stream().map(term -> term.held()).toList()));
    }
    return outcomes;
  }
}
