package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** With nothing lost, the checker reports exactly what the oracle does. */
class WholeHistoryTest {
  @ParameterizedTest
  @EnumSource
  void tinyScenarios(StampKind kind) {
    Seeds.check(Shape.TINY, 500, (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
  }

  @ParameterizedTest
  @EnumSource
  void smallScenarios(StampKind kind) {
    Seeds.check(Shape.SMALL, 300, (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
  }

  @ParameterizedTest
  @EnumSource
  void mediumScenarios(StampKind kind) {
    Seeds.check(Shape.MEDIUM, 40, (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
  }

  @ParameterizedTest
  @EnumSource
  void comparisonsInSeveralSpellings(StampKind kind) {
    Seeds.check(
        100,
        seed ->
            Scenarios.generate(
                Scenarios.WITH_SYNONYMS + seed % Scenarios.WITH_TOKENS,
                seed % 2 == 0 ? Shape.SMALL : Shape.TINY),
        (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
  }

  @ParameterizedTest
  @EnumSource
  void outages(StampKind kind) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL)) {
      Seeds.check(
          300,
          seed -> WithOutages.of(Scenarios.generate(seed, shape), seed),
          (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
    }
  }

  @ParameterizedTest
  @EnumSource
  @Tag("slow")
  void longHistories(StampKind kind) {
    Seeds.check(Shape.LONG, 2, (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
  }

  @ParameterizedTest
  @EnumSource
  @Tag("slow")
  void manyHoldersOfAKey(StampKind kind) {
    Seeds.check(Shape.CROWD, 2, (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
  }

  @ParameterizedTest
  @EnumSource
  @Tag("slow")
  void aCutOfOverAThousandProcesses(StampKind kind) {
    Scenario scenario = everyoneWaits(1_050, Seeds.random(1));
    assertThat(new Judge(scenario).answer("all").matches()).hasSize(1);
    agreesWithOracle(scenario, kind, 1);
  }

  @ParameterizedTest
  @EnumSource
  void aCutWhoseClocksTakeSeveralSteps(StampKind kind) {
    Seeds.check(
        4,
        seed -> everyoneWaits(90, Seeds.random(seed)),
        (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
  }

  /**
   * Enough processes for the checker to skip ahead to the latest start, and a match only far in.
   */
  @ParameterizedTest
  @EnumSource
  void aWideWatchThatSeldomHolds(StampKind kind) {
    Seeds.check(
        30,
        seed -> mostlyWaiting(Seeds.random(seed)),
        (scenario, seed) -> agreesWithOracle(scenario, kind, seed));
  }

  private static Scenario mostlyWaiting(Random random) {
    FlagId waiting = new FlagId("waiting", null);
    int processes = 18 + random.nextInt(10);
    double odds = 0.4 + random.nextDouble() / 3;
    List<Step> steps = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      String process = "w-" + (i < processes ? i : random.nextInt(processes));
      if (random.nextInt(5) == 0) {
        steps.add(new Step(process, new Step.SetFlag(waiting, random.nextDouble() < odds), null));
      } else if (random.nextInt(500) == 0) {
        steps.add(new Step(process, new Step.Restart(), null));
      }
      steps.add(new Step(process, new Step.Send("m" + i), null));
      String late = "m" + Math.max(0, i - random.nextInt(3));
      steps.add(new Step("w-" + random.nextInt(processes), new Step.Receive(late), null));
    }
    List<Watch> watches = new ArrayList<>();
    for (boolean negated : new boolean[] {false, true}) {
      Watch.Term all = new Watch.Term(true, negated, waiting.name(), null, "w-*");
      watches.add(new Watch("all-" + negated, List.of(all), null, null));
    }
    return new Scenario(steps, watches);
  }

  /** Each process waits three times, and tells a random other when a wait is over. */
  private static Scenario everyoneWaits(int processes, Random random) {
    FlagId waiting = new FlagId("waiting", null);
    List<Step> steps = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < processes; i++) {
        String message = round + "/" + i;
        steps.add(new Step("w-" + i, new Step.SetFlag(waiting, true), null));
        if (round < 2) {
          steps.add(new Step("w-" + i, new Step.SetFlag(waiting, false), null));
        }
        steps.add(new Step("w-" + i, new Step.Send(message), null));
        steps.add(new Step("w-" + random.nextInt(processes), new Step.Receive(message), null));
      }
    }
    Watch.Term all = new Watch.Term(true, false, waiting.name(), null, "w-*");
    return new Scenario(steps, List.of(new Watch("all", List.of(all), null, null)));
  }

  static void agreesWithOracle(Scenario scenario, StampKind kind, long seed) {
    new Trial(scenario, kind, seed).run();
  }

  private static final class Trial {
    private final Scenario scenario;
    private final Random random;
    private final Recording recording;
    private final Judge judge;
    private final boolean backlog;
    private Host host;

    Trial(Scenario scenario, StampKind kind, long seed) {
      this.scenario = scenario;
      random = Seeds.random(seed);
      backlog = seed % 4 == 1;
      recording = new Recording(scenario, kind, new RandomFaults(seed, Set.of(), 1));
      judge = new Judge(scenario, recording);
    }

    void run() {
      Consumer<Detection> judging = this::detected;
      int shares = random.nextInt(3) == 0 ? 2 + random.nextInt(2) : 1;
      for (int share = 0; share < shares; share++) {
        boolean last = share == shares - 1;
        host =
            new Host(
                random,
                recording,
                new Host.Share(share, shares),
                judging.andThen(Runs.verifying(scenario, recording)));
        host.onConclusion(conclusion -> concluded(conclusion, last));
        if (backlog) {
          host.buildUpBacklog();
        }
        List<RunFacts> facts = Runs.facts(recording);
        int early = random.nextBoolean() ? facts.size() : random.nextInt(2);
        host.play(Judge.watches(scenario), facts.subList(0, early));
        if (last) {
          requireAllMatches(early > 0);
        }
        facts.subList(early, facts.size()).forEach(host::tell);
        host.settle();
        requireConclusions();
      }
    }

    private void detected(Detection detection) {
      judge.detected(detection);
      if (host.hasEverything()) {
        assertThat(detection.cut())
            .as("clocks with no history missing")
            .noneMatch(CutEntry::clockIsBound);
      }
    }

    private void concluded(Conclusion conclusion, boolean lastShare) {
      boolean listed = conclusion.factsVersion() == Runs.facts(recording).size();
      if (conclusion.gaps().isEmpty()) {
        assertThat(listed && scenario.unfinished().isEmpty())
            .as("whole at %s", conclusion)
            .isTrue();
      }
      if (lastShare && listed) {
        assertThat(judge.missed(conclusion.watch())).as("missed before %s", conclusion).isEmpty();
      }
    }

    /**
     * Only an outage, a comparison between processes, or a match that the rest of a trace could
     * rule out by a death waits for the finish, and only a match with ALL for the roster.
     */
    private void requireAllMatches(boolean rosterKnown) {
      for (Watch watch : scenario.watches()) {
        if (!Runs.findsOutages(watch)
            && !watch.comparesProcesses()
            && (rosterKnown || watch.terms().stream().noneMatch(Watch.Term::all))) {
          Answer answer = judge.answer(watch.name());
          assertThat(judge.missed(watch.name()))
              .as("missed by %s", watch.name())
              .allMatch(match -> Runs.needsMoreOfALife(scenario, answer, match));
        }
      }
    }

    private void requireConclusions() {
      for (Watch watch : scenario.watches()) {
        Conclusion conclusion = host.conclusion(watch.name());
        assertThat(conclusion).as("conclusion of %s", watch.name()).isNotNull();
        assertThat(conclusion.gaps().stream().map(Gap::process).collect(Collectors.toSet()))
            .as("gaps of %s", conclusion)
            .isEqualTo(scenario.unfinished());
      }
    }
  }
}
