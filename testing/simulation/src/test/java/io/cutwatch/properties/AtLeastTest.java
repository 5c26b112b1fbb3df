package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Counting;
import io.cutwatch.oracle.Counting.Choice;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.properties.Recording.History;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Watches with AT LEAST, against an oracle that tries every choice of processes. */
@Tag("slow")
class AtLeastTest {
  private static final Shape LONGER = new Shape(7, 1_500, 6, 4);
  private static final int ROUNDS = 8;

  private final LongAdder detections = new LongAdder();
  private final LongAdder neverHeld = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void everyCheckerReportsTheSameMatchWhichNoOtherPrecedes(StampKind kind) {
    check(Function.identity(), (scenario, seed) -> requireFirstEachTime(scenario, kind, seed));
  }

  @ParameterizedTest
  @EnumSource
  void soTheyDoWithOutages(StampKind kind) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL)) {
      Seeds.check(
          200,
          seed -> WithOutages.of(Scenarios.generateCounting(seed, shape), seed),
          (scenario, seed) -> requireFirstEachTime(scenario, kind, seed));
    }
    assertThat(detections.sum()).isGreaterThan(300);
    assertThat(neverHeld.sum()).isGreaterThan(100);
  }

  @Test
  void soTheyDoUnderAtMostWhileReplicasMove() {
    Seeds.check(
        150,
        MovingReplicas::generate,
        (scenario, seed) -> requireFirstEachTime(scenario, StampKind.DIRECT, seed));
    assertThat(detections.sum()).isGreaterThan(50);
    assertThat(neverHeld.sum()).isGreaterThan(50);
  }

  void requireFirstEachTime(Scenario scenario, StampKind kind, long seed) {
    var trial = new Trial(scenario, Recording.of(scenario, kind), Oracle::answers);
    Random random = Seeds.random(seed);
    trial.play(random, 1, trial::requireFirst);
    trial.requireAll();
    trial.play(random, 1 + random.nextInt(2), trial::requireFirst);
    trial.requireAll();
    trial.trim(random, trial::requireFirst);
    trial.requireAll();
  }

  @ParameterizedTest
  @EnumSource
  void missingHistoryGivesNoFalseAlarmAndNoFalseNeverHeld(StampKind kind) {
    check(
        Timed::of,
        (scenario, seed) -> {
          var faults = new RandomFaults(seed, EnumSet.allOf(Fault.class), 60);
          var trial = new Trial(scenario, new Recording(scenario, kind, faults), Oracle::answers);
          Random random = Seeds.random(seed);
          trial.play(random, 1, trial::requireTrue);
          trial.requireAllOrAGap();
          trial.trim(random, trial::requireTrue);
          trial.requireAllOrAGap();
        });
  }

  @ParameterizedTest
  @EnumSource
  void inALiveRunWithKillsAMatchIsCertainOrAGap(StampKind kind) {
    LongFunction<Scenario> scenarios =
        seed ->
            DeathsTest.withKills(
                Timed.of(Scenarios.generateCounting(seed, Shape.SMALL)), seed, Shape.SMALL);
    Seeds.check(
        150,
        scenarios,
        (scenario, seed) -> {
          var recording = new Recording(scenario, kind, DeathsTest.KILLS);
          var trial = new Trial(scenario, recording, Oracle::certainAnswers);
          trial.play(Seeds.random(seed), 1, trial::requireEarliestOnItsProcesses);
          trial.requireAllOrALoss();
        });
    assertThat(detections.sum()).isGreaterThan(100);
  }

  private void check(Function<Scenario, Scenario> change, Seeds.Property property) {
    Map.of(Shape.TINY, 600, Shape.SMALL, 200, LONGER, 6)
        .forEach(
            (shape, count) ->
                Seeds.check(
                    count,
                    seed -> change.apply(Scenarios.generateCounting(seed, shape)),
                    property));
    assertThat(detections.sum()).isGreaterThan(300);
    assertThat(neverHeld.sum()).isGreaterThan(100);
  }

  private final class Trial {
    private final Scenario scenario;
    private final Recording recording;
    private final Map<String, Counting> answers = new HashMap<>();
    private final Map<List<Object>, List<String>> cuts = new HashMap<>();
    private final List<Detection> found = new ArrayList<>();
    private final List<Conclusion> conclusions = new ArrayList<>();

    Trial(Scenario scenario, Recording recording, Function<Scenario, Map<String, Answer>> oracle) {
      this.scenario = scenario;
      this.recording = recording;
      scenario.watches().forEach(w -> answers.put(w.name(), new Counting(scenario, w, oracle)));
    }

    void play(Random random, int shares, Consumer<Detection> judge) {
      found.clear();
      conclusions.clear();
      for (int share = 0; share < shares; share++) {
        Consumer<Detection> judging =
            judge.andThen(found::add).andThen(Runs.verifying(scenario, recording));
        var host = new Host(random, recording, new Host.Share(share, shares), judging);
        List<RunFacts> facts = Runs.facts(recording);
        int early = random.nextInt(facts.size());
        host.play(Judge.watches(scenario), facts.subList(0, early));
        facts.subList(early, facts.size()).forEach(host::tell);
        host.tell(Runs.abandoned(recording));
        host.settle();
        scenario.watches().forEach(watch -> conclusions.add(host.conclusion(watch.name())));
      }
    }

    void trim(Random random, Consumer<Detection> judge) {
      found.clear();
      conclusions.clear();
      var host = new TrimmingHost(random, scenario, recording, judge.andThen(found::add));
      host.trim(
          random.nextBoolean()
              ? TrimmingHost.Trimming.AT_ONCE
              : TrimmingHost.Trimming.SOME_BASES_LATER);
      host.tell(Runs.facts(recording).get(0));
      Judge.watches(scenario).forEach(host::addWatch);
      host.play(0, scenario.steps().size(), ROUNDS);
      host.finish(Runs.abandoned(recording));
      scenario.watches().forEach(watch -> conclusions.addAll(host.conclusions(watch.name())));
    }

    private List<Choice> choicesFor(Detection detection) {
      return answers.get(detection.watch()).choices(detection.bindings());
    }

    List<Choice> requireEarliestOnItsProcesses(Detection detection) {
      Map<String, List<Long>> cut =
          detection.cut().stream()
              .collect(Collectors.toMap(CutEntry::process, e -> List.of(e.interval(), e.from())));
      List<Choice> same = choicesFor(detection).stream().filter(c -> cutOf(c).equals(cut)).toList();
      assertThat(same).as("matches like %s", detection).isNotEmpty();
      assertThat(same)
          .anySatisfy(
              choice ->
                  choice
                      .answer()
                      .confirm(
                          detection.bindings(),
                          detection.cut().stream().map(Judge::claim).toList()));
      detections.increment();
      return same;
    }

    private static Map<String, List<Long>> cutOf(Choice choice) {
      return choice.match().cut().values().stream()
          .collect(
              Collectors.toMap(i -> i.process(), i -> List.of((long) i.number(), (long) i.from())));
    }

    void requireFirst(Detection detection) {
      assertThat(requireEarliestOnItsProcesses(detection))
          .as("a reading of %s that nothing precedes", detection)
          .anyMatch(own -> choicesFor(detection).stream().noneMatch(other -> other.precedes(own)));
      List<String> cut = new ArrayList<>(List.of(detection.instance()));
      detection.cut().forEach(entry -> cut.add(entry.process() + " " + entry.from()));
      List<Object> binding = List.of(detection.watch(), detection.bindings());
      assertThat(cuts.computeIfAbsent(binding, first -> cut)).isEqualTo(cut);
    }

    void requireTrue(Detection detection) {
      assertThat(choicesFor(detection))
          .as("matches like %s", detection)
          .anyMatch(c -> Timed.trueMatch(detection, c.answer(), c.match(), recording).isPresent());
      detections.increment();
    }

    void requireAll() {
      for (Conclusion conclusion : conclusions) {
        requireAll(conclusion.watch());
        Map<Boolean, Set<String>> gaps =
            conclusion.gaps().stream()
                .collect(
                    Collectors.partitioningBy(
                        Runs::isOfImpossibleCount,
                        Collectors.mapping(Gap::process, Collectors.toSet())));
        assertThat(gaps.get(false)).as("gaps of %s", conclusion).isEqualTo(scenario.unfinished());
        assertThat(gaps.get(true).isEmpty())
            .as("whether the count of %s is possible", conclusion)
            .isEqualTo(
                scenario.watches().stream()
                    .noneMatch(
                        w ->
                            w.name().equals(conclusion.watch())
                                && Runs.countsTooMany(w, scenario)));
      }
    }

    void requireAllOrAGap() {
      for (Watch watch : scenario.watches()) {
        if (gapsOf(watch).isEmpty()) {
          assertThat(recording.histories()).allMatch(History::whole);
          requireAll(watch.name());
        }
      }
    }

    void requireAllOrALoss() {
      scenario.watches().stream()
          .filter(watch -> gapsOf(watch).stream().noneMatch(Gap::lost))
          .forEach(watch -> requireAll(watch.name()));
    }

    private List<Gap> gapsOf(Watch watch) {
      return conclusions.stream()
          .filter(conclusion -> conclusion.watch().equals(watch.name()))
          .flatMap(conclusion -> conclusion.gaps().stream())
          .toList();
    }

    private void requireAll(String watch) {
      Counting answer = answers.get(watch);
      Set<Set<Watch.Term>> reported =
          found.stream()
              .filter(detection -> detection.watch().equals(watch))
              .map(detection -> answer.instanceOf(detection.bindings()))
              .collect(Collectors.toSet());
      assertThat(reported).as("instances of %s", watch).isEqualTo(answer.instances());
      assertThat(
              found.stream()
                  .filter(d -> d.watch().equals(watch))
                  .map(Detection::instance)
                  .distinct())
          .as("ids of %s", watch)
          .hasSameSizeAs(reported);
      neverHeld.add(reported.isEmpty() ? 1 : 0);
    }
  }
}
