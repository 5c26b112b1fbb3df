package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Insight;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.verify.Verification;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Watches with HOLDS and TWICE, against an oracle that tries every set of holds. */
@Tag("slow")
class HoldsTest {
  enum Kind {
    TINY(200, seed -> Scenarios.generate(Scenarios.WITH_HOLD_WATCHES + seed, Shape.TINY)),
    SMALL(60, seed -> Scenarios.generate(Scenarios.WITH_HOLD_WATCHES + seed, Shape.SMALL)),
    BESIDE_GAUGES(
        100,
        seed ->
            Scenarios.generate(
                Scenarios.WITH_HOLD_WATCHES + Scenarios.WITH_GAUGES + seed % Scenarios.WITH_TOKENS,
                Shape.TINY)),
    PERMITS(30, PermitServer::generate);

    final int count;
    final LongFunction<Scenario> generator;

    Kind(int count, LongFunction<Scenario> generator) {
      this.count = count;
      this.generator = generator;
    }
  }

  private final LongAdder detections = new LongAdder();
  private final LongAdder withoutAny = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void everyCheckerReportsTheSameMatchWhichNoOtherPrecedes(Kind kind) {
    check(
        kind.count,
        kind.generator,
        (scenario, seed) -> {
          var trial = new Trial(scenario, Recording.of(scenario, stampsFor(seed)), seed);
          assertThat(trial.inShares(2)).isEqualTo(trial.inShares(1));
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRetentionChangesNoAnswer(Kind kind) {
    check(
        kind.count,
        kind.generator,
        (scenario, seed) -> {
          var trial = new Trial(scenario, Recording.of(scenario, stampsFor(seed)), seed);
          assertThat(trial.trimmed(host -> host.play(0, scenario.steps().size(), 8)))
              .isEqualTo(trial.inShares(1));
        });
  }

  @Test
  void aWatchThatComesAfterATrimMissesNothingWithoutAGap() {
    Kind[] kinds = Kind.values();
    check(
        200,
        seed -> Timed.of(kinds[(int) (seed / 4 % kinds.length)].generator.apply(seed)),
        (plain, seed) -> {
          int middle = Seeds.random(seed).nextInt(plain.steps().size());
          long since = plain.steps().get(middle).wallMicros();
          List<Watch> watches =
              plain.watches().stream()
                  .map(w -> w.withLimits(w.withinMicros(), w.forMicros(), w.whileAlive(), since))
                  .toList();
          var scenario = new Scenario(LateWatchesTest.withOpeningTimes(plain.steps()), watches);
          var trial = new Trial(scenario, Recording.of(scenario, stampsFor(seed)), seed);
          trial.isWhole = false;
          trial.trimmed(
              Judge.watches(scenario).stream().filter(w -> trial.random.nextBoolean()).toList(),
              host -> {
                host.play(0, middle, 4);
                trial.found.clear();
                Judge.watches(scenario).forEach(host::addWatch);
                host.play(middle, scenario.steps().size(), 3);
              });
        });
  }

  @Test
  void norDoLateHostsInALiveRunThatIsTrimmedAndSplit() {
    check(
        60,
        PermitServer::generate,
        (scenario, seed) -> {
          var recording =
              new Recording(
                  scenario, stampsFor(seed), new RandomFaults(seed, Set.of(), 1).inALiveRun());
          var trial = new Trial(scenario, recording, seed);
          Set<String> late =
              trial.trimmed(
                  host -> {
                    host.splitShares();
                    host.playRounds(LateHosts.rounds(scenario, recording, trial.random));
                  });
          assertThat(late).isEqualTo(trial.inShares(1));
        });
  }

  @ParameterizedTest
  @EnumSource
  void missingHistoryAndStampsGiveNoFalseAlarmAndNoSilentMiss(Kind kind) {
    check(
        kind.count,
        seed -> Timed.of(kind.generator.apply(seed)),
        (scenario, seed) -> {
          Set<Fault> kinds = seed % 3 == 0 ? Set.of(Fault.BAD_STAMP) : EnumSet.allOf(Fault.class);
          var trial =
              new Trial(
                  scenario,
                  new Recording(
                      scenario,
                      stampsFor(seed),
                      new RandomFaults(seed, kinds, kind == Kind.TINY ? 10 : 60)),
                  seed);
          trial.isWhole = false;
          trial.inShares(1);
          trial.trimmed(host -> host.play(0, scenario.steps().size(), 8));
        });
  }

  private static StampKind stampsFor(long seed) {
    return seed % 4 == 0 ? StampKind.VECTOR : StampKind.DIRECT;
  }

  private void check(int count, LongFunction<Scenario> generator, Seeds.Property property) {
    Seeds.check(count, generator, property);
    assertThat(detections.sum()).isGreaterThan(count / 4);
    assertThat(withoutAny.sum()).isGreaterThan(count / 4);
  }

  private final class Trial {
    final Scenario scenario;
    final Recording recording;
    final Random random;
    boolean isWhole = true;
    private final List<Detection> found = new ArrayList<>();
    private final List<Conclusion> conclusions = new ArrayList<>();

    Trial(Scenario scenario, Recording recording, long seed) {
      this.scenario = scenario;
      this.recording = recording;
      random = Seeds.random(seed + 1);
    }

    Set<String> inShares(int shares) {
      for (int share = 0; share < shares; share++) {
        var host =
            new Host(
                random,
                recording,
                new Host.Share(share, shares),
                Runs.verifying(scenario, recording).andThen(found::add));
        List<RunFacts> facts = Runs.facts(recording);
        int early = random.nextInt(1, facts.size());
        host.tell(facts.get(0));
        host.play(Judge.watches(scenario), facts.subList(1, early));
        facts.subList(early, facts.size()).forEach(host::tell);
        host.tell(Runs.abandoned(recording));
        host.settle();
        scenario.watches().forEach(watch -> conclusions.add(host.conclusion(watch.name())));
        if (isWhole && shares == 1) {
          found.stream().limit(3).forEach(detection -> explain(host, detection));
        }
      }
      return judge();
    }

    private void explain(Host host, Detection detection) {
      String condition = Runs.spec(scenario, detection).condition();
      Insight insight = host.inquire(checker -> checker.explain(detection, condition, List.of()));
      new Judge(scenario).detected(insight.detection());
      assertThat(insight.excerpt().lanes())
          .filteredOn(lane -> lane.interval() != null)
          .hasSameSizeAs(detection.cut());
      List<CutEntry> holds =
          detection.cut().stream().filter(entry -> entry.hold() != null).toList();
      if (holds.size() > 1) {
        List<CutEntry> forged =
            detection.cut().stream()
                .map(entry -> entry.hold() == null ? entry : holds.get(0))
                .toList();
        var oneHold =
            new Detection(
                detection.watch(),
                detection.instance(),
                detection.bindings(),
                forged,
                null,
                null,
                List.of());
        assertThat(
                Runs.verifier(recording).verify(Runs.spec(scenario, detection), oneHold).outcome())
            .isEqualTo(Verification.Outcome.REFUTED);
      }
    }

    Set<String> trimmed(Consumer<TrimmingHost> play) {
      return trimmed(Judge.watches(scenario), play);
    }

    Set<String> trimmed(List<WatchSpec> fromTheStart, Consumer<TrimmingHost> play) {
      var host = new TrimmingHost(random, scenario, recording, found::add);
      host.trim(TrimmingHost.Trimming.values()[random.nextInt(3)]);
      host.tell(Runs.facts(recording).get(0));
      fromTheStart.forEach(host::addWatch);
      play.accept(host);
      host.finish(Runs.abandoned(recording));
      scenario.watches().forEach(watch -> conclusions.addAll(host.conclusions(watch.name())));
      return judge();
    }

    /** Returns the cuts. */
    private Set<String> judge() {
      var judge = new Judge(scenario, recording);
      Set<String> cuts = new TreeSet<>();
      for (Detection detection : found) {
        judge.answer(detection.watch()).matchOf(detection.bindings());
        if (isWhole) {
          judge.detected(detection);
        }
        cuts.add(
            detection.watch()
                + detection.bindings()
                + detection.cut().stream()
                    .map(each -> each.process() + "@" + each.from())
                    .sorted()
                    .toList());
      }
      for (Watch watch : scenario.watches()) {
        List<Gap> gaps =
            conclusions.stream()
                .filter(each -> each.watch().equals(watch.name()))
                .flatMap(each -> each.gaps().stream())
                .toList();
        long instances =
            found.stream()
                .filter(each -> each.watch().equals(watch.name()))
                .map(Detection::instance)
                .distinct()
                .count();
        if (isWhole || gaps.isEmpty()) {
          assertThat(instances)
              .as(watch.condition())
              .isEqualTo(judge.answer(watch.name()).matches().size());
          assertThat(gaps).noneMatch(Gap::lost);
          assertThat(gaps.isEmpty()).as("%s", gaps).isEqualTo(scenario.unfinished().isEmpty());
        }
        detections.add(instances);
        withoutAny.add(instances == 0 ? 1 : 0);
      }
      found.clear();
      conclusions.clear();
      return cuts;
    }
  }

  /** Each hold has one number among its key's, and another among all. */
  @ParameterizedTest
  @EnumSource(names = {"HOLDS", "TWICE"})
  void aProofThatNumbersHoldsInBothWaysIsVerified(Watch.Term.Count count) {
    List<Step> steps = new ArrayList<>();
    for (String key : List.of("1", "2", "2")) {
      steps.add(
          new Step(
              "a",
              new Step.SetFlag(new FlagId("lock", key), true, steps.size() + 1L),
              10L * steps.size()));
    }
    steps.add(new Step("a", new Step.End(), 100L));
    List<Watch.Term> terms =
        List.of(
            new Watch.Term(false, 2, false, "lock", "*", "*", count),
            new Watch.Term(false, 2, false, "lock", "$k", "*", count));
    var scenario = new Scenario(steps, List.of(new Watch("w", terms, null, null)));
    Recording recording = Recording.of(scenario, StampKind.DIRECT);
    List<Detection> found = new ArrayList<>();

    new Host(
            Seeds.random(1),
            recording,
            new Host.Share(0, 1),
            Runs.verifying(scenario, recording).andThen(found::add))
        .play(Judge.watches(scenario), Runs.facts(recording));

    assertThat(found).isNotEmpty();
  }
}
