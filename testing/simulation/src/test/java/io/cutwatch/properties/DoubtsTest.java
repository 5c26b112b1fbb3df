package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Counting;
import io.cutwatch.oracle.Doubts;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Recording.History;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Live runs on one host, in which some stamps are missing. The checker reports just the matches
 * that hold whatever those stamps were, and has a gap just where one of them matters.
 */
@Tag("slow")
class DoubtsTest {
  private static final int ROUNDS = 10;

  private final LongAdder afterADoubt = new LongAdder();
  private final LongAdder afterAGap = new LongAdder();
  private final LongAdder neverHeld = new LongAdder();
  private final LongAdder overflowed = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void theAnswersAreAllThatTheStampsLeaveCertain(StampKind kind) {
    check(
        Scenarios::generate,
        Map.of(Shape.TINY, 400, Shape.SMALL, 300, Shape.MEDIUM, 12, Shape.CROWD, 1),
        (scenario, seed) -> {
          var trial = new Trial(scenario, kind, seed);
          trial.play(Runs.verifying(scenario, trial.recording));
          scenario.watches().forEach(watch -> requireExact(trial, watch));
        });
    requireVariety();
    assertThat(overflowed.sum()).isPositive();
  }

  /** These take the checker's shortcuts, and have more doubtful matches than it names. */
  @ParameterizedTest
  @EnumSource
  void soAreThoseForKeysWithManyHolders(StampKind kind) {
    check(
        (seed, any) -> SharedHoldsTest.mixed(seed),
        Map.of(Shape.MEDIUM, 20),
        (scenario, seed) -> {
          var trial = new Trial(scenario, kind, seed);
          trial.play(Runs.verifying(scenario, trial.recording));
          scenario.watches().forEach(watch -> requireExact(trial, watch));
        });
    assertThat(overflowed.sum()).isGreaterThan(10);
  }

  @ParameterizedTest
  @EnumSource
  void soAreThoseOfAtLeast(StampKind kind) {
    check(
        Scenarios::generateCounting,
        Map.of(Shape.TINY, 400, Shape.SMALL, 200, new Shape(5, 1_000, 4, 3), 6),
        (scenario, seed) -> {
          var trial = new Trial(scenario, kind, seed);
          trial.play(Runs.verifying(scenario, trial.recording));
          scenario.watches().forEach(watch -> requireCounted(trial, watch));
        });
    requireVariety();
  }

  /** A trimmed doubt may bring a gap for an interval that ended before it. */
  @ParameterizedTest
  @EnumSource
  void aRetentionHidesNoOverlapInRealTime(StampKind kind) {
    check(
        Scenarios::generate,
        Map.of(Shape.TINY, 150, Shape.SMALL, 150, Shape.MEDIUM, 6),
        (scenario, seed) -> {
          var trial = new Trial(scenario, kind, seed);
          trial.trim();
          scenario.watches().forEach(watch -> requireHonest(trial, watch));
          scenario.watches().forEach(watch -> requireOverlaps(trial, watch));
        });
    assertThat(neverHeld.sum()).isGreaterThan(50);
  }

  @ParameterizedTest
  @EnumSource
  void aCheckerThatTakesOverListsTheGapsOfStoredDetections(StampKind kind) {
    check(
        Scenarios::generate,
        Map.of(Shape.TINY, 100, Shape.SMALL, 500),
        (scenario, seed) -> {
          var trial = new Trial(scenario, kind, seed);
          trial.trim(TrimmingHost::failBetweenBases);
          scenario.watches().forEach(watch -> requireHonest(trial, watch));
        });
    assertThat(afterAGap.sum()).isGreaterThan(20);
  }

  /** Here whole histories are lost too, but none of the match's own. */
  @ParameterizedTest
  @EnumSource
  void norDoesLostHistory(StampKind kind) {
    check(
        Scenarios::generate,
        Map.of(Shape.SMALL, 600, Shape.MEDIUM, 18),
        (scenario, seed) -> {
          int oneStepIn = scenario.steps().size() / 2 + 1;
          Faults faults = new RandomFaults(seed, EnumSet.allOf(Faults.Fault.class), oneStepIn);
          var trial = new Trial(scenario, kind, seed, faults);
          for (LostHost lostHost : LostHost.casesOf(scenario, trial.recording)) {
            trial.beginWith(lostHost);
            if (seed % 2 == 0) {
              trial.play(Runs.verifying(scenario, trial.recording));
            } else {
              trial.trim();
            }
            scenario.watches().forEach(watch -> requireOverlaps(trial, watch));
          }
        });
    assertThat(afterADoubt.sum()).isGreaterThan(100);
  }

  private void requireOverlaps(Trial trial, Watch watch) {
    Answer truth = answer(trial.scenario, watch);
    Set<Object> found = new HashSet<>();
    for (Detection detection : trial.detections(watch)) {
      found.add(truth.matchOf(detection.bindings()).instance());
      count(detection);
    }
    boolean hostLost = trial.recording.histories().stream().anyMatch(History::cutOff);
    List<String> whole =
        trial.recording.histories().stream().filter(History::whole).map(History::process).toList();
    assertThat(answer(Doubts.inRealTime(trial.scenario), watch).matches())
        .as("the overlaps in real time of %s", watch)
        .filteredOn(match -> whole.containsAll(match.cut().keySet()))
        // With a host lost, a process that had exited with its flag up may have restarted unseen.
        .filteredOn(match -> !hostLost || Doubts.overlapMicros(match) > 0)
        .filteredOn(match -> !trial.lostHost.excuses(match))
        .allMatch(match -> found.contains(match.instance()));
  }

  private void requireVariety() {
    assertThat(List.of(afterADoubt, afterAGap, neverHeld)).allMatch(count -> count.sum() > 20);
  }

  private void requireExact(Trial trial, Watch watch) {
    Answer certain = answer(trial.mostOrdered, watch);
    Answer possible = answer(trial.leastOrdered, watch);
    List<Gap> gaps = trial.gaps(watch);
    for (Detection detection : trial.detections(watch)) {
      Match match = certain.matchOf(detection.bindings());
      assertThat(numbers(detection)).as("%s", detection).isEqualTo(numbers(match));
      boolean earliest = numbers(possible.matchOf(detection.bindings())).equals(numbers(match));
      if (!earliest || !detection.afterGaps().contains(Gap.FURTHER_DOUBTS)) {
        assertThat(detection.afterGaps().isEmpty()).as("%s", detection).isEqualTo(earliest);
      }
      count(detection);
    }
    assertThat(trial.detections(watch)).as("%s", watch).hasSameSizeAs(certain.matches());
    assertThat(gaps.isEmpty())
        .as("%s has no gaps, but for %s", watch, gaps)
        .isEqualTo(cuts(certain).equals(cuts(possible)));
    count(trial, watch);
  }

  private void requireCounted(Trial trial, Watch watch) {
    var certain = new Counting(trial.mostOrdered, watch, Oracle::answers);
    var possible = new Counting(trial.leastOrdered, watch, Oracle::answers);
    for (Detection detection : trial.detections(watch)) {
      assertThat(certain.choices(detection.bindings()))
          .as("the certain matches, of which %s is one", detection)
          .anyMatch(choice -> numbers(choice.match()).equals(numbers(detection)));
      if (detection.afterGaps().isEmpty()) {
        assertThat(possible.choices(detection.bindings()))
            .as("the earliest matches, of which %s is one", detection)
            .anyMatch(choice -> numbers(choice.match()).equals(numbers(detection)));
      }
      count(detection);
    }
    assertThat(trial.detections(watch).stream().map(found -> certain.instanceOf(found.bindings())))
        .as("%s", watch)
        .hasSameElementsAs(certain.instances());
    if (possible.instances().isEmpty() || !possible.instances().equals(certain.instances())) {
      assertThat(trial.gaps(watch).isEmpty())
          .as("%s has no gaps", watch)
          .isEqualTo(possible.instances().isEmpty());
    }
    count(trial, watch);
  }

  private void requireHonest(Trial trial, Watch watch) {
    Answer certain = answer(trial.mostOrdered, watch);
    Answer possible = answer(trial.leastOrdered, watch);
    Set<Object> found = new HashSet<>();
    for (Detection detection : trial.detections(watch)) {
      found.add(certain.matchOf(detection.bindings()).instance());
      if (!numbers(possible.matchOf(detection.bindings())).equals(numbers(detection))) {
        assertThat(detection.afterGaps()).as("the gaps of %s", detection).isNotEmpty();
      }
      count(detection);
      if (!trial.gaps(watch).contains(Gap.FURTHER_DOUBTS)) {
        assertThat(detection.afterGaps()).as("%s", detection).isSubsetOf(trial.gaps(watch));
      }
    }
    if (possible.matches().isEmpty() || found.size() < possible.matches().size()) {
      assertThat(trial.gaps(watch).isEmpty())
          .as("%s has no gaps, but for %s", watch, trial.gaps(watch))
          .isEqualTo(possible.matches().isEmpty());
    }
    count(trial, watch);
  }

  private void count(Detection detection) {
    afterADoubt.add(detection.cut().stream().anyMatch(CutEntry::clockIsBound) ? 1 : 0);
    afterAGap.add(detection.afterGaps().isEmpty() ? 0 : 1);
  }

  private void count(Trial trial, Watch watch) {
    List<Gap> gaps = trial.gaps(watch);
    boolean doubted = trial.scenario.steps().stream().anyMatch(trial::isDoubt);
    neverHeld.add(doubted && gaps.isEmpty() && trial.detections(watch).isEmpty() ? 1 : 0);
    overflowed.add(gaps.contains(Gap.FURTHER_DOUBTS) ? 1 : 0);
    assertThat(gaps).allMatch(gap -> gap.hasADoubt() || gap.equals(Gap.FURTHER_DOUBTS));
  }

  private static Answer answer(Scenario scenario, Watch watch) {
    return Oracle.answers(new Scenario(scenario.steps(), List.of(watch))).get(watch.name());
  }

  private static Map<Object, Map<String, Long>> cuts(Answer answer) {
    return answer.matches().stream().collect(Collectors.toMap(Match::instance, m -> numbers(m)));
  }

  private static Map<String, Long> numbers(Match match) {
    return match.cut().values().stream()
        .collect(Collectors.toMap(Interval::process, interval -> (long) interval.number()));
  }

  private static Map<String, Long> numbers(Detection detection) {
    return detection.cut().stream()
        .collect(Collectors.toMap(CutEntry::process, CutEntry::interval));
  }

  private static void check(
      BiFunction<Long, Shape, Scenario> scenarios,
      Map<Shape, Integer> counts,
      Seeds.Property property) {
    counts.forEach(
        (shape, count) ->
            Seeds.check(
                count,
                seed -> Timed.of(finished(scenarios.apply(seed, shape))),
                (scenario, seed) -> {
                  // Shrinking may take an end away.
                  if (scenario.unfinished().isEmpty()) {
                    property.check(scenario, seed);
                  }
                }));
  }

  static Scenario finished(Scenario scenario) {
    List<Step> steps = new ArrayList<>(scenario.steps());
    scenario.unfinished().forEach(process -> steps.add(new Step(process, new Step.End(), null)));
    return new Scenario(steps, scenario.watches());
  }

  private static final class Trial {
    final Scenario scenario;
    final Recording recording;
    final Scenario mostOrdered;
    final Scenario leastOrdered;
    LostHost lostHost = LostHost.HARMLESS;
    private final Faults faults;
    private final Random random;
    private final Map<List<String>, Detection> firsts = new HashMap<>();
    private final List<Conclusion> conclusions = new ArrayList<>();

    /** It uses no channels, on which one missing stamp would spoil the next too. */
    Trial(Scenario scenario, StampKind kind, long seed) {
      this(scenario, kind, seed, onlyDoubts(seed)::before);
    }

    private static Faults onlyDoubts(long seed) {
      int oneStampIn = List.of(2, 5, 30).get((int) (seed % 3));
      return new RandomFaults(seed, Set.of(Faults.Fault.BAD_STAMP), oneStampIn);
    }

    Trial(Scenario scenario, StampKind kind, long seed, Faults given) {
      this.scenario = scenario;
      faults = given.inALiveRun();
      random = Seeds.random(seed);
      recording = new Recording(scenario, kind, faults);
      mostOrdered = Doubts.mostOrdered(scenario, this::isDoubt);
      leastOrdered = Doubts.leastOrdered(scenario, this::isDoubt);
    }

    boolean isDoubt(Step step) {
      return faults.before(step).contains(Faults.Fault.BAD_STAMP);
    }

    void beginWith(LostHost next) {
      lostHost = next;
      firsts.clear();
      conclusions.clear();
    }

    void play(Consumer<Detection> verifying) {
      int shares = random.nextInt(4) == 0 ? 2 : 1;
      for (int share = 0; share < shares; share++) {
        var host =
            new Host(
                random, recording, new Host.Share(share, shares), verifying.andThen(this::add));
        host.play(Judge.watches(scenario), Runs.facts(recording));
        host.tell(lostHost.abandoned(recording));
        host.settle();
        scenario.watches().forEach(watch -> conclusions.add(host.conclusion(watch.name())));
      }
    }

    void trim() {
      trim(host -> {});
    }

    void trim(Consumer<TrimmingHost> setting) {
      var host = new TrimmingHost(random, scenario, recording, this::add);
      setting.accept(host);
      List<RunFacts.Loss> losses = Runs.namedLosses(recording);
      host.tell(new RunFacts(1, Runs.roster(recording), false, List.of(), List.of(), losses));
      Judge.watches(scenario).forEach(host::addWatch);
      host.play(0, scenario.steps().size(), ROUNDS);
      host.finish(lostHost.abandoned(recording));
      scenario.watches().forEach(watch -> conclusions.addAll(host.conclusions(watch.name())));
    }

    private void add(Detection detection) {
      firsts.putIfAbsent(List.of(detection.watch(), detection.instance()), detection);
    }

    List<Detection> detections(Watch watch) {
      return firsts.values().stream().filter(found -> found.watch().equals(watch.name())).toList();
    }

    List<Gap> gaps(Watch watch) {
      return conclusions.stream()
          .filter(conclusion -> conclusion.watch().equals(watch.name()))
          .flatMap(conclusion -> conclusion.gaps().stream())
          .filter(gap -> !(Runs.isOfImpossibleCount(gap) && Runs.countsTooMany(watch, scenario)))
          .toList();
    }
  }
}
