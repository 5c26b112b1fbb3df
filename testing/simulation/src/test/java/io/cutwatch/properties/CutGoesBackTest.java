package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.properties.TrimmingHost.Trimming;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An idle process never hears of a job's interval, and a base passes it. A watch that is added then
 * needs it, so the next cut goes back, to before intervals that the first watch has freed.
 */
@Tag("slow")
class CutGoesBackTest {
  private static final int ROUNDS = 4;
  private static final FlagId LOCK = new FlagId("lock", "1");
  private static final FlagId OTHER = new FlagId("other", null);
  private static final List<Watch> WATCHES =
      List.of(pair("first", "lock", "$k", "a", "b"), pair("late", "other", null, "$x", "idle"));

  private final LongAdder wentBack = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void bothWatchesKeepTheirAnswers(StampKind kind) {
    Seeds.check(
        100,
        CutGoesBackTest::jobAndTurns,
        (run, seed) -> agreesWithOracle(run, Recording.of(run, kind), seed, Set.of()));
    assertThat(wentBack.sum()).isGreaterThan(30);
  }

  @ParameterizedTest
  @EnumSource(names = {"SPOOL_FULL", "CUT_OFF"})
  void soDoTheyThoughABystanderHasLostRecords(Fault fault) {
    Seeds.check(
        100,
        CutGoesBackTest::jobAndTurns,
        (run, seed) -> {
          List<Step> steps = new ArrayList<>();
          hold(steps, "bystander", new FlagId("busy", null), 2);
          steps.add(new Step("bystander", new Step.End(), null));
          steps.addAll(run.steps());
          Scenario scenario = Timed.of(new Scenario(steps, WATCHES));
          Step faulty = scenario.steps().get(2);
          Faults faults = step -> step.equals(faulty) ? Set.of(fault) : Set.of();
          agreesWithOracle(
              scenario,
              new Recording(scenario, StampKind.DIRECT, faults),
              seed,
              Set.of("bystander"));
        });
    assertThat(wentBack.sum()).isGreaterThan(30);
  }

  private void agreesWithOracle(
      Scenario scenario, Recording recording, long seed, Set<String> lacking) {
    var judge = new Judge(scenario);
    var host = new TrimmingHost(Seeds.random(seed), scenario, recording, judge::detected);
    List<WatchSpec> watches = Judge.watches(scenario);

    int third = scenario.steps().size() / 3;
    host.tell(
        new RunFacts(
            1, scenario.roster(), false, List.of(), List.of(), Runs.namedLosses(recording)));
    host.addWatch(watches.get(0));
    host.trim(Trimming.NEVER);
    host.play(0, third, ROUNDS);
    host.addWatch(watches.get(1));
    host.play(third, third, 1);
    host.trim(seed % 2 == 0 ? Trimming.AT_ONCE : Trimming.SOME_BASES_LATER);
    host.play(third, scenario.steps().size(), ROUNDS);
    host.finish(Runs.abandoned(recording));

    for (WatchSpec watch : watches) {
      assertThat(judge.missed(watch.name())).as("missed by %s", watch).isEmpty();
      assertThat(
              host.conclusions(watch.name()).stream()
                  .flatMap(end -> end.gaps().stream())
                  .map(Gap::process))
          .hasSameElementsAs(lacking);
    }
    wentBack.add(host.cutsThatWentBack());
  }

  private static Scenario jobAndTurns(long seed) {
    Random random = Seeds.random(seed);
    List<Step> steps = new ArrayList<>();
    steps.add(new Step("idle", new Step.SetFlag(OTHER, false), null));
    hold(steps, "job", OTHER, 1 + random.nextInt(3));
    tell(steps, "job", "a");
    steps.add(new Step("job", new Step.End(), null));
    for (int turn = 20 + random.nextInt(20); turn > 0; turn--) {
      hold(steps, "a", LOCK, 1);
      tell(steps, "a", "b");
      hold(steps, "b", LOCK, 1);
      tell(steps, "b", "a");
    }
    hold(steps, "idle", OTHER, 1);
    steps.add(new Step("idle", new Step.End(), null));
    for (String process : List.of("a", "b")) {
      hold(steps, process, LOCK, 1);
      steps.add(new Step(process, new Step.End(), null));
    }
    return Timed.of(new Scenario(steps, WATCHES));
  }

  private static void hold(List<Step> steps, String process, FlagId flag, int times) {
    for (int change = 0; change < 2 * times; change++) {
      steps.add(new Step(process, new Step.SetFlag(flag, change % 2 == 0), null));
    }
  }

  private static void tell(List<Step> steps, String sender, String receiver) {
    String message = "m" + steps.size();
    steps.add(new Step(sender, new Step.Send(message), null));
    steps.add(new Step(receiver, new Step.Receive(message), null));
  }

  private static Watch pair(String name, String flag, String key, String first, String second) {
    return new Watch(
        name,
        List.of(
            new Watch.Term(false, false, flag, key, first),
            new Watch.Term(false, false, flag, key, second)),
        null,
        null);
  }
}
