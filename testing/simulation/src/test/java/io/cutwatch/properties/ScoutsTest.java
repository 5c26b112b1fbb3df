package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What scouts report while hosts are late is what a checker finds that has all from the start. */
@Tag("slow")
class ScoutsTest {
  enum Kind {
    LOCKS(seed -> LateHosts.generate(seed, LateHosts.UNCOUNTED)),
    COUNTED_LOCKS(seed -> LateHosts.generate(seed, LateHosts.COUNTED)),
    SHARED_MATCHERS(seed -> WithKin.of(LateHosts.generate(seed, LateHosts.UNCOUNTED), seed));

    final LongFunction<Scenario> generator;

    Kind(LongFunction<Scenario> generator) {
      this.generator = generator;
    }
  }

  private static final String A_DOUBT = "a doubt";
  private static final String COUNT = "AT LEAST";

  private final LongAdder scouted = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void hostsComeBack(Kind kind) {
    check(
        kind,
        (scenario, seed) ->
            new Trial(scenario, seed, Set.of(), 1).withCrashes().requirePunctualAnswers());
  }

  @ParameterizedTest
  @EnumSource
  void stampsAreMissing(Kind kind) {
    check(
        kind,
        (scenario, seed) ->
            new Trial(scenario, seed, Set.of(Fault.BAD_STAMP), 8)
                .withCrashes()
                .requirePunctualAnswers());
  }

  @ParameterizedTest
  @EnumSource
  void hostsAreLostForGood(Kind kind) {
    Set<Fault> losses = Set.of(Fault.CUT_OFF, Fault.HOST_LOST);
    check(
        kind,
        (scenario, seed) ->
            new Trial(scenario, seed, losses, 200).withCrashes().requirePunctualAnswers());
  }

  @ParameterizedTest
  @EnumSource
  void historyIsTrimmedAndSharesAreSplit(Kind kind) {
    check(
        kind,
        (scenario, seed) ->
            new Trial(scenario, seed, Set.of(), 1).withARetention().requirePunctualAnswers());
  }

  /** A trimmed doubt may bring a gap that a punctual checker lacks, so there is no comparison. */
  @ParameterizedTest
  @EnumSource
  void aTrimmedRunKeepsTheDoubtsThatItsDetectionsName(Kind kind) {
    check(
        kind,
        (scenario, seed) ->
            new Trial(scenario, seed, Set.of(Fault.BAD_STAMP), 8)
                .withARetention()
                .requireNamedDoubts());
  }

  private void check(Kind kind, Seeds.Property property) {
    Seeds.check(15, kind.generator, property);
    assertThat(scouted.sum()).as("detections by scouts").isPositive();
  }

  private static boolean isOfDoubts(Gap gap) {
    return gap.hasADoubt() || gap.equals(Gap.FURTHER_DOUBTS);
  }

  /** Nothing in a detection says who found it. */
  private static boolean isCalledByAScout() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".Scouting")));
  }

  private final class Trial {
    private final Scenario scenario;
    private final Random random;
    private final Recording recording;
    private final List<WatchSpec> watches;
    private final List<Map<Long, Long>> rounds;
    private final RunFacts last;
    private final Consumer<Detection> judge;
    private final Map<String, String> conditions = new HashMap<>();
    private final Set<String> answers = new TreeSet<>();
    private final Set<String> namedDoubts = new TreeSet<>();
    private TrimmingHost trimming;

    Trial(Scenario scenario, long seed, Set<Fault> kinds, int oneStepIn) {
      this.scenario = scenario;
      random = Seeds.random(seed + 1);
      Faults faults = new RandomFaults(seed, kinds, oneStepIn);
      StampKind stamps = seed % 7 == 0 ? StampKind.VECTOR : StampKind.DIRECT;
      recording = new Recording(scenario, stamps, faults.inALiveRun());
      watches = Judge.watches(scenario);
      watches.forEach(each -> conditions.put(each.name(), each.name() + ": " + each.condition()));
      rounds = LateHosts.rounds(scenario, recording, random);
      last = Runs.abandoned(recording);
      boolean exact = kinds.isEmpty() && !scenario.watchesFile().contains(COUNT);
      judge = exact ? new Judge(scenario)::detected : Runs.verifying(scenario, recording);
    }

    Trial withCrashes() {
      var host = new Host(random, recording, new Host.Share(0, 1), this::detected);
      host.tell(Runs.facts(recording).get(0));
      host.playRounds(watches, rounds);
      host.tell(last);
      host.settle();
      watches.forEach(watch -> answers.addAll(gapsOf(host.conclusion(watch.name()))));
      return this;
    }

    Trial withARetention() {
      var host = new TrimmingHost(random, scenario, recording, this::detected);
      trimming = host;
      host.splitShares();
      host.trim(TrimmingHost.Trimming.values()[random.nextInt(3)]);
      host.tell(Runs.facts(recording).get(0));
      watches.forEach(host::addWatch);
      host.playRounds(rounds);
      host.finish(last);
      watches.forEach(
          watch -> answers.addAll(gapsOf(Conclusion.merge(host.conclusions(watch.name())))));
      return this;
    }

    private void detected(Detection found) {
      scouted.add(isCalledByAScout() ? 1 : 0);
      judge.accept(found);
      answers.add(describe(found));
      if ((trimming == null || !trimming.isMakingABase())
          && found.afterGaps().stream().anyMatch(ScoutsTest::isOfDoubts)) {
        namedDoubts.add(conditions.get(found.watch()) + " " + A_DOUBT);
      }
    }

    void requireNamedDoubts() {
      assertThat(namedDoubts).isSubsetOf(answers);
    }

    void requirePunctualAnswers() {
      Set<String> punctual = new TreeSet<>();
      var host =
          new Host(random, recording, new Host.Share(0, 1), found -> punctual.add(describe(found)));
      host.buildUpBacklog();
      host.play(watches, List.of(last));
      watches.forEach(watch -> punctual.addAll(gapsOf(host.conclusion(watch.name()))));
      assertThat(answers).containsExactlyInAnyOrderElementsOf(punctual);
      requireNamedDoubts();
    }

    private String describe(Detection found) {
      return conditions.get(found.watch())
          + " "
          + found.bindings()
          + found.cut().stream()
              .map(each -> each.process() + "#" + each.interval())
              .sorted()
              .toList()
          + (found.afterGaps().stream().anyMatch(Gap::hasADoubt) ? " after " + A_DOUBT : "");
    }

    /** The two checkers may divide a watch differently, and each part names its own matches. */
    private List<String> gapsOf(Conclusion conclusion) {
      String watch = conditions.get(conclusion.watch());
      List<Gap> gaps = conclusion.gaps();
      Stream<String> doubtfulMatches =
          watch.contains(COUNT) && !gaps.contains(Gap.FURTHER_DOUBTS)
              ? gaps.stream().filter(Gap::hasADoubt).map(Gap::reason)
              : Stream.empty();
      return Stream.concat(
              gaps.stream().map(gap -> isOfDoubts(gap) ? A_DOUBT : gap.toString()), doubtfulMatches)
          .map(gap -> watch + " " + gap)
          .toList();
    }
  }
}
