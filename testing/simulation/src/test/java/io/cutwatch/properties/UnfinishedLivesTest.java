package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under WHILE ALIVE, a lets go and tells nobody, b takes the lock, and neither history ends. */
class UnfinishedLivesTest {
  @ParameterizedTest
  @CsvSource({"true, false, 0", "true, true, 1", "false, false, 1", "false, true, 1"})
  void onlyALiveRunMustSeeTheFirstHolderAgain(boolean live, boolean seenAgain, int detections) {
    Scenario scenario = scenario(seenAgain);
    var recording =
        new Recording(scenario, StampKind.DIRECT, live ? Faults.NONE.inALiveRun() : Faults.NONE);
    List<Detection> found = new ArrayList<>();
    var host = new Host(Seeds.random(1), recording, new Host.Share(0, 1), found::add);
    host.play(Judge.watches(scenario), Runs.facts(recording));

    assertThat(found.stream().map(Detection::instance).distinct()).hasSize(detections);
    assertThat(host.conclusion("both").gaps()).extracting(Gap::process).containsOnly("a", "b");
    assertThat(new Judge(scenario, recording).answer("both").matches()).hasSize(detections);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOracleAgreesInWhateverOrderHistoryComes(boolean seenAgain) {
    for (long seed = 0; seed < 12; seed++) {
      WholeHistoryTest.agreesWithOracle(scenario(seenAgain), StampKind.DIRECT, seed);
      new RetentionTest().agreesWithOracle(scenario(seenAgain), StampKind.DIRECT, seed);
    }
  }

  private static Scenario scenario(boolean seenAgain) {
    var lock = new FlagId("lock", "1");
    List<Step> steps = new ArrayList<>();
    steps.add(new Step("a", new Step.SetFlag(lock, true), null));
    steps.add(new Step("a", new Step.SetFlag(lock, false), null));
    steps.add(new Step("b", new Step.SetFlag(lock, true), null));
    if (seenAgain) {
      steps.add(new Step("a", new Step.Send("unheard"), null));
    }
    List<Watch.Term> terms =
        Stream.of("$p", "$q").map(on -> new Watch.Term(false, false, "lock", "$k", on)).toList();
    Watch both = new Watch("both", terms, null, null).withLimits(null, null, true, null);
    return Timed.of(new Scenario(steps, List.of(both)));
  }
}
