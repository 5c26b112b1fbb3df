package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.TrimmingHost.Trimming;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An idle process never hears of a job's interval, and a base passes it. A watch that is added then
 * needs it, so the next cut goes back, to before intervals that the first watch has freed.
 */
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
        100, CutGoesBackTest::jobAndTurns, (run, seed) -> agreesWithOracle(run, kind, seed));
    assertThat(wentBack.sum()).isGreaterThan(30);
  }

  private void agreesWithOracle(Scenario scenario, StampKind kind, long seed) {
    var recording = Recording.of(scenario, kind);
    var judge = new Judge(scenario);
    var host = new TrimmingHost(Seeds.random(seed), scenario, recording, judge::detected);
    List<WatchSpec> watches = Judge.watches(scenario);
    List<RunFacts> facts = Runs.facts(recording);
    int third = scenario.steps().size() / 3;
    host.tell(facts.get(0));
    host.addWatch(watches.get(0));
    host.trim(Trimming.NEVER);
    host.play(0, third, ROUNDS);
    host.addWatch(watches.get(1));
    host.play(third, third, 1);
    host.trim(seed % 2 == 0 ? Trimming.AT_ONCE : Trimming.SOME_BASES_LATER);
    host.play(third, scenario.steps().size(), ROUNDS);
    host.finish(facts.get(2));

    for (WatchSpec watch : watches) {
      assertThat(judge.missed(watch.name())).as("missed by %s", watch).isEmpty();
      assertThat(host.conclusions(watch.name())).flatExtracting(Conclusion::gaps).isEmpty();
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
