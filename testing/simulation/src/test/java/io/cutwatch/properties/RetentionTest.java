package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.properties.Recording.History;
import io.cutwatch.properties.TrimmingHost.Trimming;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verifier;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Trimming changes no answer. Where it might have, there is a gap, and never a false alarm. */
@Tag("slow")
class RetentionTest {
  private static final int ROUNDS = 12;

  private final LongAdder bytes = new LongAdder();
  private final LongAdder trimmedBytes = new LongAdder();
  private final LongAdder foundAfterATrim = new LongAdder();
  private final LongAdder verifiedAfterATrim = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void theAnswersAreThoseOfTheWholeHistory(StampKind kind) {
    Seeds.Property exact = (scenario, seed) -> agreesWithOracle(scenario, kind, seed);
    Seeds.check(Shape.TINY, 200, exact);
    Seeds.check(Shape.SMALL, 200, exact);
    Seeds.check(Shape.MEDIUM, 20, exact);
    Seeds.check(Shape.CROWD, 1, exact);
    assertThat(trimmedBytes.sum()).isGreaterThan(bytes.sum() / 3);
    assertThat(foundAfterATrim.sum()).isGreaterThan(100);
    assertThat(verifiedAfterATrim.sum()).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void soAreThoseForGaugesWhoseLivesEnd(StampKind kind) {
    Seeds.check(
        30,
        WithDyingGauges::generate,
        (scenario, seed) -> {
          WholeHistoryTest.agreesWithOracle(scenario, kind, seed);
          agreesWithOracle(scenario, kind, seed);
        });
  }

  @ParameterizedTest
  @EnumSource
  void soAreThoseForKeysWithManyHolders(StampKind kind) {
    Seeds.check(30, SharedHoldsTest::mixed, (run, seed) -> agreesWithOracle(run, kind, seed));
    assertThat(foundAfterATrim.sum()).isGreaterThan(30);
  }

  void agreesWithOracle(Scenario scenario, StampKind kind, long seed) {
    var recording = new Recording(scenario, kind, new RandomFaults(seed, Set.of(), 1));
    var judge = new Judge(scenario, recording);
    List<Verifier.Claim> found = new ArrayList<>();
    var host = new TrimmingHost[1];
    host[0] =
        new TrimmingHost(
            Seeds.random(seed),
            scenario,
            recording,
            detection -> {
              judge.detected(detection);
              found.add(new Verifier.Claim(Runs.spec(scenario, detection), detection));
              boolean trimmed = host[0].base().cutoffs().stream().anyMatch(c -> c.position() > 0);
              foundAfterATrim.add(trimmed ? 1 : 0);
            });
    List<RunFacts> facts = Runs.facts(recording);
    host[0].tell(facts.get(0));
    play(host[0], scenario, seed);
    host[0].finish(facts.get(2));
    host[0].verifier().verify(found).forEach(this::isVerifiedOrTrimmed);

    var untrimmed = new TrimmingHost(Seeds.random(seed), scenario, recording, detection -> {});
    Judge.watches(scenario).forEach(untrimmed::addWatch);
    untrimmed.finish(facts.get(2));
    for (WatchSpec watch : Judge.watches(scenario)) {
      assertThat(judge.missed(watch.name())).as("missed by %s", watch).isEmpty();
      for (Conclusion conclusion : host[0].conclusions(watch.name())) {
        assertThat(conclusion.gaps().stream().map(Gap::process).collect(Collectors.toSet()))
            .as("gaps of %s", conclusion)
            .isEqualTo(scenario.unfinished());
        assertThat(held(conclusion))
            .as("how often each term of %s held", watch)
            .isEqualTo(held(untrimmed.conclusions(watch.name()).get(0)));
      }
    }
    recording.histories().forEach(history -> bytes.add(history.bytes().length));
    trimmedBytes.add(host[0].base().cutoffs().stream().mapToLong(Cutoff::offset).sum());
  }

  /** A watch that is added after some bases, but before any trim, misses nothing either. */
  private static void play(TrimmingHost host, Scenario scenario, long seed) {
    List<WatchSpec> watches = Judge.watches(scenario);
    int early = seed % 3 == 0 ? watches.size() / 2 : watches.size();
    int middle = seed % 3 == 0 ? scenario.steps().size() / 3 : 0;
    watches.subList(0, early).forEach(host::addWatch);
    host.trim(Trimming.NEVER);
    host.play(0, middle, middle == 0 ? 0 : ROUNDS / 3);
    watches.subList(early, watches.size()).forEach(host::addWatch);
    host.trim(seed % 2 == 0 ? Trimming.AT_ONCE : Trimming.SOME_BASES_LATER);
    host.play(middle, scenario.steps().size(), ROUNDS);
  }

  private void isVerifiedOrTrimmed(Verification result) {
    if (result.outcome() != Verification.Outcome.VERIFIED) {
      assertThat(result.outcome()).as(result.reason()).isEqualTo(Verification.Outcome.UNPROVEN);
      assertThat(result.reason()).contains("trimmed");
    } else if (result.reason().contains("trimmed")) {
      verifiedAfterATrim.increment();
    }
  }

  private static List<Long> held(Conclusion conclusion) {
    return conclusion.terms().stream().map(term -> term.held()).toList();
  }

  /** With no roster, any process may turn up late. One that has ended may come back. */
  @ParameterizedTest
  @EnumSource
  void strangersAndLateWatchesMissNothingWithoutAGap(StampKind kind) {
    isHonest(kind, Set.of());
  }

  @ParameterizedTest
  @EnumSource
  void trimmingLostHistoryGivesNoFalseAlarm(StampKind kind) {
    isHonest(kind, EnumSet.allOf(Fault.class));
    isHonest(kind, Set.of(Fault.BAD_STAMP));
    isHonest(kind, Set.of(Fault.SPOOL_FULL, Fault.SPOOL_FREED));
  }

  @ParameterizedTest
  @EnumSource
  void norDoTheyWithOutages(StampKind kind) {
    Seeds.check(
        200,
        seed ->
            WithOutages.of(
                Scenarios.generate(seed, seed % 2 == 0 ? Shape.SMALL : Shape.TINY), seed),
        (scenario, seed) -> {
          var faults = new RandomFaults(seed, Set.of(), 1);
          new Trial(scenario, new Recording(scenario, kind, faults)).run(Seeds.random(seed));
        });
  }

  private static void isHonest(StampKind kind, Set<Fault> kinds) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL, Shape.MEDIUM)) {
      Seeds.check(
          shape == Shape.MEDIUM ? 4 : 80,
          seed -> Timed.generate(seed, shape),
          (scenario, seed) -> {
            var faults = new RandomFaults(seed, kinds, shape.steps() / 3);
            new Trial(scenario, new Recording(scenario, kind, faults)).run(Seeds.random(seed));
          });
    }
  }

  static final class Trial {
    private final Scenario scenario;
    private final Recording recording;
    private final Judge judge;
    private final Set<List<Object>> found = new HashSet<>();

    Trial(Scenario scenario, Recording recording) {
      this.scenario = scenario;
      this.recording = recording;
      judge = new Judge(scenario);
    }

    void run(Random random) {
      var host = new TrimmingHost(random, scenario, recording, this::detected);
      if (random.nextBoolean()) {
        host.expectNobodyBack();
      }
      run(host, random, false);
    }

    /** Its processes are given up once they end, and it has no roster until the finish. */
    TrimmingHost runWithJobs(Random random) {
      var host = new TrimmingHost(random, scenario, recording, this::detected);
      host.expectNobodyBack();
      run(host, random, true);
      return host;
    }

    private void run(TrimmingHost host, Random random, boolean hasJobs) {
      host.trim(random.nextBoolean() ? Trimming.AT_ONCE : Trimming.SOME_BASES_LATER);
      RunFacts last = Runs.abandoned(recording);
      List<RunFacts.Loss> losses = last.losses().stream().filter(l -> l.history() != null).toList();
      List<String> roster = random.nextBoolean() && !hasJobs ? last.roster() : null;
      host.tell(new RunFacts(1, roster, false, List.of(), List.of(), losses));
      List<WatchSpec> watches = Judge.watches(scenario);
      int early = random.nextInt(watches.size() + 1);
      int middle = random.nextInt(scenario.steps().size() + 1);
      watches.subList(0, early).forEach(host::addWatch);
      int rounds = hasJobs ? ROUNDS : ROUNDS / 2;
      host.play(0, middle, rounds);
      watches.subList(early, watches.size()).forEach(host::addWatch);
      host.play(middle, scenario.steps().size(), rounds);
      host.finish(last);
      watches.forEach(watch -> concluded(watch.name(), host.conclusions(watch.name())));
    }

    private void detected(Detection detection) {
      Answer answer = judge.answer(detection.watch());
      Match earliest = answer.matchOf(detection.bindings());
      found.add(List.of(detection.watch(), earliest.instance()));
      List<Interval> match =
          Timed.trueMatch(detection, answer, earliest, recording)
              .orElseThrow(() -> new AssertionError("false alarm: " + detection));
      if (!earliest.cut().values().containsAll(match)) {
        assertThat(detection.afterGaps())
            .as("gaps of %s, after %s", detection, earliest)
            .isNotEmpty();
      }
    }

    private void concluded(String watch, List<Conclusion> shares) {
      if (shares.stream().allMatch(share -> share.gaps().isEmpty())) {
        assertThat(recording.histories()).allMatch(History::whole);
        assertThat(judge.answer(watch).matches())
            .as("matches of %s", watch)
            .allMatch(match -> found.contains(List.of(watch, match.instance())));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFlagThatIsNeverTrueKeepsNothingOnceItsProcessHasHeard(StampKind kind) {
    assertThat(keptBytesOfA(kind, true, false, null)).isLessThan(200);
    assertThat(keptBytesOfA(kind, false, false, null)).isGreaterThan(1_000);
  }

  @ParameterizedTest
  @EnumSource
  void aHolderThatDiedLongAgoKeepsNothingUnderWithin(StampKind kind) {
    assertThat(keptBytesOfA(kind, false, true, 5L)).isLessThan(200);
  }

  /**
   * Process a takes a lock 500 times, and two watches wait for one that b holds at the same time.
   */
  private static long keptBytesOfA(
      StampKind kind, boolean tellsB, boolean bDiesHolding, Long within) {
    FlagId lock = new FlagId("lock", "1");
    List<Step> steps = new ArrayList<>();
    steps.add(new Step("b", new Step.SetFlag(lock, bDiesHolding), null));
    steps.add(new Step("b", bDiesHolding ? new Step.End() : new Step.Send("hello"), null));
    for (int turn = 0; turn < 500; turn++) {
      takeLock(steps, "a", 1);
      if (tellsB) {
        steps.add(new Step("a", new Step.Send("m" + turn), null));
        steps.add(new Step("b", new Step.Receive("m" + turn), null));
        // With vector stamps, a history has what was heard only as of its last event.
        steps.add(new Step("b", new Step.SetFlag(new FlagId("busy", null), turn % 2 == 0), null));
      }
    }
    List<Watch> watches =
        List.of(
            clash("fixed", List.of("1", "a", "b"), within),
            clash("keyed", List.of("$k", "$x", "$y"), within));
    Scenario scenario = Timed.of(new Scenario(steps, watches));
    var recording = Recording.of(scenario, kind);
    var host =
        new TrimmingHost(Seeds.random(1), scenario, recording, new Judge(scenario)::detected);
    host.expectNobodyBack();
    host.tell(Runs.facts(recording).get(0));
    Judge.watches(scenario).forEach(host::addWatch);
    host.play(0, steps.size(), ROUNDS);
    History a =
        recording.histories().stream().filter(h -> h.process().equals("a")).findAny().orElseThrow();
    long kept = a.bytes().length - host.base().cutoff(a.id()).offset();
    assertThat(host.holds().stream().map(Needs.Hold::reason))
        .filteredOn(reason -> reason.endsWith("an interval on a may yet match on b"))
        .hasSizeGreaterThanOrEqualTo(kept > 1_000 ? 2 : 0);
    return kept;
  }

  @ParameterizedTest
  @EnumSource
  void aStrangerThatHasHeardOfAllBringsNoGapThoughAHolderIsLongGone(StampKind kind) {
    assertThat(gapsOfAStranger(kind, true)).isEmpty();
    assertThat(gapsOfAStranger(kind, false)).extracting(Gap::process).containsExactly("c");
  }

  /** The lock goes from a, which ends, to b, which takes it many times, and then to a newcomer. */
  private static List<Gap> gapsOfAStranger(StampKind kind, boolean told) {
    List<Step> steps = new ArrayList<>();
    takeLock(steps, "a", 1);
    steps.add(new Step("a", new Step.Send("from-a"), null));
    steps.add(new Step("a", new Step.SetFlag(new FlagId("unwatched", null), true), null));
    steps.add(new Step("a", new Step.End(), null));
    steps.add(new Step("b", new Step.Receive("from-a"), null));
    takeLock(steps, "b", 100);
    int beforeStranger = steps.size();
    steps.add(new Step("b", new Step.Send("from-b"), null));
    steps.add(new Step("b", new Step.End(), null));
    if (told) {
      steps.add(new Step("c", new Step.Receive("from-b"), null));
    } else {
      // A base has the matches of one that has heard nothing at all.
      steps.add(new Step("d", new Step.SetFlag(new FlagId("unwatched", null), true), null));
      steps.add(new Step("d", new Step.Send("from-d"), null));
      steps.add(new Step("d", new Step.End(), null));
      steps.add(new Step("c", new Step.Receive("from-d"), null));
    }
    takeLock(steps, "c", 1);
    steps.add(new Step("c", new Step.End(), null));
    Scenario scenario =
        Timed.of(new Scenario(steps, List.of(clash("clash", List.of("$k", "$x", "$y"), null))));
    var recording = Recording.of(scenario, kind);
    var host = new TrimmingHost(Seeds.random(1), scenario, recording, detection -> {});
    host.expectNobodyBack();
    Judge.watches(scenario).forEach(host::addWatch);
    host.play(0, beforeStranger, ROUNDS);
    host.finish(Runs.facts(recording).get(2));
    return host.conclusions("clash").get(0).gaps();
  }

  private static void takeLock(List<Step> steps, String process, int times) {
    for (int change = 0; change < 2 * times; change++) {
      steps.add(
          new Step(process, new Step.SetFlag(new FlagId("lock", "1"), change % 2 == 0), null));
    }
  }

  /** {@code names} are the key and then the processes. */
  private static Watch clash(String name, List<String> names, Long within) {
    List<Watch.Term> terms =
        names.stream()
            .skip(1)
            .map(process -> new Watch.Term(false, false, "lock", names.get(0), process))
            .toList();
    return new Watch(name, terms, within, null);
  }
}
