package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Claim;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Live processes are killed, often while no shipper looks. A match is reported if it is certain, is
 * a gap if it depends on an unseen stretch and is no takeover, and is otherwise ruled out. One that
 * an unfinished history may yet decide waits for that history, which is then the gap.
 */
@Tag("slow")
class DeathsTest {
  static final Faults KILLS =
      new Faults() {
        @Override
        public Set<Fault> before(Step step) {
          return Set.of();
        }

        @Override
        public boolean live() {
          return true;
        }

        @Override
        public boolean killed() {
          return true;
        }
      };

  private final LongAdder gaps = new LongAdder();
  private final LongAdder settled = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void detectionsAndGapsAreThoseOfTheOracle(StampKind kind) {
    check((scenario, seed) -> new Trial(scenario, kind).run(seed));
    assertThat(gaps.sum()).isGreaterThan(20);
    assertThat(settled.sum()).isGreaterThan(20);
  }

  @ParameterizedTest
  @EnumSource
  void trimmingForgetsNoDeath(StampKind kind) {
    check((scenario, seed) -> new Trial(scenario, kind).runTrimmed(seed));
    assertThat(gaps.sum()).isGreaterThan(20);
  }

  @ParameterizedTest
  @EnumSource
  void aWatchThatIsAddedAgainHasNoneOfTheOldOnesDeaths(StampKind kind) {
    Seeds.check(
        200,
        seed -> generate(seed, Shape.SMALL),
        (scenario, seed) -> new Trial(scenario, kind).runAndAddAgain(seed));
  }

  @ParameterizedTest
  @EnumSource
  void anOutageIsCertainOrAGap(StampKind kind) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL)) {
      Seeds.check(
          250,
          seed -> withOutages(seed, shape),
          (scenario, seed) -> {
            new Trial(scenario, kind).run(seed);
            new Trial(scenario, kind).runTrimmed(seed);
          });
    }
    assertThat(gaps.sum()).isGreaterThan(20);
  }

  @ParameterizedTest
  @EnumSource
  void soIsTheEndOfAGauge(StampKind kind) {
    Seeds.check(
        60,
        seed -> WithDyingGauges.of(withOutages(WithDyingGauges.plain(seed), Shape.SMALL), seed),
        (scenario, seed) -> {
          new Trial(scenario, kind).run(seed);
          new Trial(scenario, kind).runTrimmed(seed);
        });
  }

  @ParameterizedTest
  @EnumSource
  void anOutageThatAnUnfinishedHistoryMayYetProveWaitsForIt(StampKind kind) {
    Trial unfinished = new Trial(outageAcrossADeath(new Step.Send("seen"), 1_000_000), kind);
    unfinished.run(1);
    unfinished.runTrimmed(1);
    assertThat(unfinished.found).isEmpty();
    assertThat(gaps.sum()).isZero();

    Trial seenAgain = new Trial(outageAcrossADeath(new Step.Send("seen"), 1_500_000), kind);
    seenAgain.run(1);
    assertThat(seenAgain.found).hasSize(1);
    assertThat(gaps.sum()).isZero();

    Trial ended = new Trial(outageAcrossADeath(new Step.End(), 1_000_000), kind);
    ended.run(1);
    assertThat(ended.found).isEmpty();
    assertThat(gaps.sum()).isOne();
  }

  /** The half second before b opens counts only if a lived through it, which nobody saw. */
  private static Scenario outageAcrossADeath(Step.Op lastOfB, long micros) {
    Watch outage = new Watch("outage", List.of(leader(true, "a"), leader(true, "b")), null, null);
    return new Scenario(
        List.of(
            opening("a", 500_000),
            opening("b", 1_000_000),
            new Step("b", lastOfB, micros),
            new Step("a", new Step.Restart(), 4_000_000L)),
        List.of(outage.withLimits(null, 500_000L, false, null)));
  }

  @Test
  void aTakeoverIsNoGapIfItsBaseKnewEveryProcess() {
    assertThat(gapsOfATrimmedTakeover(List.of("a", "b", "c"))).noneMatch(Gap::lost);
  }

  @Test
  @ExpectedToFail(
      value = "a base keeps no receives, so the dead process may have heard of the start",
      withExceptions = AssertionError.class)
  void aTakeoverIsNoGapIfItWasTrimmedBeforeAThirdProcessCame() {
    assertThat(gapsOfATrimmedTakeover(List.of("a", "b"))).noneMatch(Gap::lost);
  }

  /** The first base is made of these processes' histories. */
  private static List<Gap> gapsOfATrimmedTakeover(List<String> early) {
    List<Watch.Term> terms = List.of(leader(true, "a"), leader(false, "b"), leader(true, "c"));
    var scenario =
        new Scenario(
            List.of(
                opening("a", 50_000),
                opening("b", 100_000),
                opening("c", 100_000),
                new Step("b", new Step.SetFlag(new FlagId("leader", null), true), 100_000L),
                new Step("a", new Step.Restart(), 350_000L)),
            List.of(new Watch("takeover", terms, null, null).withLimits(null, null, true, null)));
    var recording = new Recording(scenario, StampKind.DIRECT, KILLS);
    var host = new TrimmingHost(Seeds.random(1), scenario, recording, detection -> {});
    List<RunFacts> facts = Runs.facts(recording);
    host.tell(facts.get(0));
    Judge.watches(scenario).forEach(host::addWatch);
    Map<Long, Long> lengths = new HashMap<>();
    recording.histories().stream()
        .filter(history -> early.contains(history.process()))
        .forEach(history -> lengths.put(history.id(), (long) history.bytes().length));
    host.playRounds(List.of(lengths, lengths));
    host.finish(facts.get(2));
    return host.conclusions("takeover").stream().flatMap(share -> share.gaps().stream()).toList();
  }

  private static Watch.Term leader(boolean negated, String process) {
    return new Watch.Term(false, negated, "leader", null, process);
  }

  private static Step opening(String process, long micros) {
    return new Step(process, new Step.Send("opens " + process), micros);
  }

  /** Every process ends, so only an unseen death leaves it open how long one lived. */
  private static Scenario withOutages(long seed, Shape shape) {
    Scenario plain = WithOutages.withShortLives(Scenarios.generate(seed, shape), seed);
    List<Step> steps = new ArrayList<>(plain.steps());
    plain.unfinished().forEach(process -> steps.add(new Step(process, new Step.End(), null)));
    Scenario killed = withKills(Timed.of(new Scenario(steps, plain.watches())), seed, shape);
    return WithOutages.watching(killed, seed, 125_000);
  }

  private static void check(Seeds.Property property) {
    Seeds.check(600, seed -> generate(seed, Shape.TINY), property);
    Seeds.check(400, seed -> generate(seed, Shape.SMALL), property);
    Seeds.check(6, seed -> generate(seed, Shape.MEDIUM), property);
  }

  /** Steps are up to half a second apart, clocks differ, and most sends and receives go unseen. */
  private static Scenario generate(long seed, Shape shape) {
    return withKills(Timed.generate(seed, shape), seed, shape);
  }

  static Scenario withKills(Scenario plain, long seed, Shape shape) {
    Random random = Seeds.random(seed);
    long tick = List.of(50_000L, 250_000L, 500_000L).get(random.nextInt(3));
    Map<String, Long> skews = new HashMap<>();
    Set<String> opened = new HashSet<>();
    List<Step> steps = new ArrayList<>();
    for (Step step : plain.steps()) {
      long skew = skews.computeIfAbsent(step.process(), p -> tick * random.nextInt(3));
      boolean message = step.op() instanceof Step.Send || step.op() instanceof Step.Receive;
      // A live process has a time from its opening.
      if (opened.add(step.process())) {
        steps.add(opening(step.process(), tick + skew));
      }
      if (message && random.nextInt(shape.steps()) < 6) {
        steps.add(new Step(step.process(), new Step.Restart(), tick * steps.size() + skew));
      }
      boolean seen = !message || random.nextInt(5) == 0;
      steps.add(new Step(step.process(), step.op(), seen ? tick * steps.size() + skew : null));
    }
    List<Watch> watches = new ArrayList<>();
    for (Watch watch : plain.watches()) {
      int limits = random.nextInt(6);
      Long within = limits == 2 || limits == 3 ? tick * random.nextInt(2) : null;
      Long since = limits == 3 || limits == 4 ? tick * random.nextInt(steps.size()) : null;
      Long lasting = limits == 1 ? tick * random.nextInt(4) : null;
      boolean whileAlive = limits == 0 || watch.whileAlive();
      watches.add(watch.withLimits(within, lasting, whileAlive, since));
    }
    return new Scenario(steps, watches);
  }

  private final class Trial {
    private final Scenario scenario;
    private final Recording recording;
    private final Map<String, Answer> certain;
    private final Map<String, Answer> possible;
    private final Map<List<Object>, Detection> found = new HashMap<>();

    Trial(Scenario scenario, StampKind kind) {
      this.scenario = scenario;
      recording = new Recording(scenario, kind, KILLS);
      certain = Oracle.certainAnswers(scenario);
      possible = Oracle.possibleAnswers(scenario);
    }

    void run(long seed) {
      Consumer<Detection> judging = this::detected;
      Host host =
          new Host(
              Seeds.random(seed),
              recording,
              new Host.Share(0, 1),
              judging.andThen(Runs.verifying(scenario, recording)));
      List<RunFacts> facts = Runs.facts(recording);
      host.play(Judge.watches(scenario), facts.subList(0, 1));
      facts.subList(1, facts.size()).forEach(host::tell);
      host.settle();
      for (Watch watch : scenario.watches()) {
        requireAnswerOfOracle(watch, List.of(host.conclusion(watch.name())));
      }
      found.values().stream().filter(Verifier::isUnsettled).limit(5).forEach(this::settle);
    }

    /** A trim costs no match, and adds no gap. */
    void runTrimmed(long seed) {
      var host = new TrimmingHost(Seeds.random(seed), scenario, recording, this::detected);
      host.trim(
          seed % 2 == 0 ? TrimmingHost.Trimming.AT_ONCE : TrimmingHost.Trimming.SOME_BASES_LATER);
      List<RunFacts> facts = Runs.facts(recording);
      host.tell(facts.get(0));
      Judge.watches(scenario).forEach(host::addWatch);
      host.play(0, scenario.steps().size(), 12);
      host.finish(facts.get(2));
      for (Watch watch : scenario.watches()) {
        requireAnswerOfOracle(watch, host.conclusions(watch.name()));
      }
    }

    void runAndAddAgain(long seed) {
      var host = new TrimmingHost(Seeds.random(seed), scenario, recording, detection -> {});
      List<RunFacts> facts = Runs.facts(recording);
      host.tell(facts.get(0));
      Judge.watches(scenario).forEach(host::addWatch);
      host.play(0, scenario.steps().size(), 12);
      for (Watch watch : scenario.watches()) {
        host.addWatch(new WatchSpec(watch.name(), watch.condition(), Long.MAX_VALUE / 2));
      }
      host.finish(facts.get(2));
      for (Watch watch : scenario.watches()) {
        assertThat(hasUnseenDeath(host.conclusions(watch.name())))
            .as("whether %s has a gap", watch.name())
            .isFalse();
      }
    }

    private void detected(Detection detection) {
      List<Claim> cut = detection.cut().stream().map(Judge::claim).toList();
      Match match = certain.get(detection.watch()).confirm(detection.bindings(), cut);
      found.put(List.of(detection.watch(), match.instance()), detection);
      if (!positions(match).equals(positions(possibleMatch(detection)))) {
        assertThat(detection.afterGaps()).as("gaps before %s", detection).isNotEmpty();
      }
      if (detection.overlappedOnWallClock() != null) {
        requireTrueOverlap(detection);
      }
    }

    private void settle(Detection early) {
      Detection last =
          Runs.verifier(recording).settle(Runs.spec(scenario, early), List.of(early)).get(0);
      if (last.cut().stream().map(CutEntry::process).noneMatch(scenario.unfinished()::contains)) {
        requireTrueOverlap(last);
        settled.increment();
      }
    }

    private void requireTrueOverlap(Detection detection) {
      Answer answer = certain.get(detection.watch());
      Match match = answer.matchOf(detection.bindings());
      Boolean expected = overlaps(match.cut().values().stream().toList());
      if (!expected && overlaps(Oracle.atLongest(scenario, answer.execution(), match))) {
        expected = null;
      }
      assertThat(detection.overlappedOnWallClock())
          .as("overlap of %s", detection)
          .isEqualTo(expected);
    }

    private static boolean overlaps(List<Interval> cut) {
      Watch atOnce = new Watch("", List.of(), 0L, null);
      return cut.stream()
          .noneMatch(a -> cut.stream().anyMatch(b -> a.endsTooLongBefore(b, atOnce)));
    }

    private Match possibleMatch(Detection detection) {
      return possible.get(detection.watch()).matchOf(detection.bindings());
    }

    private List<Match> missed(Watch watch) {
      return certain.get(watch.name()).matches().stream()
          .filter(match -> !found.containsKey(List.of(watch.name(), match.instance())))
          .toList();
    }

    private void requireAnswerOfOracle(Watch watch, List<Conclusion> shares) {
      assertThat(missed(watch)).as("missed by %s", watch.name()).isEmpty();
      Answer sure = certain.get(watch.name());
      Map<Object, List<Integer>> undecided = earliest(possible.get(watch.name()));
      Map<Object, List<Integer>> decided = earliest(sure);
      for (Match match : possible.get(watch.name()).matches()) {
        List<String> awaited = sure.tooShortSoFar(match, scenario.unfinished());
        if (!awaited.isEmpty() && !decided.containsKey(match.instance())) {
          undecided.remove(match.instance());
          assertThat(shares.stream().flatMap(share -> share.gaps().stream()).map(Gap::process))
              .as("whom %s waits for", watch.name())
              .containsAll(awaited);
        }
      }
      assertThat(hasUnseenDeath(shares))
          .as("whether %s has a gap", watch.name())
          .isEqualTo(!decided.equals(undecided));
    }

    private static Map<Object, List<Integer>> earliest(Answer answer) {
      Map<Object, List<Integer>> byInstance = new HashMap<>();
      answer.matches().forEach(match -> byInstance.put(match.instance(), positions(match)));
      return byInstance;
    }

    /** What a death starts comes before the interval of its restart, which has the same number. */
    private static List<Integer> positions(Match match) {
      return match.cut().values().stream()
          .map(each -> 2 * each.number() - (each.gaugesDied() ? 1 : 0))
          .toList();
    }

    private boolean hasUnseenDeath(List<Conclusion> shares) {
      boolean any = shares.stream().flatMap(share -> share.gaps().stream()).anyMatch(Gap::lost);
      gaps.add(any ? 1 : 0);
      return any;
    }
  }
}
