package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The other side of {@link UnheardLives}: with no life unheard, nothing waits for the finish. */
class LiveOutagesTest {
  private final LongAdder outages = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void everyOutageIsReportedOnceEachHistoryIsListedAsEnded(StampKind kind) {
    Seeds.check(
        150,
        seed -> WithOutages.of(Scenarios.generate(seed, Shape.SMALL), seed),
        (scenario, seed) -> check(scenario, kind, seed));

    assertThat(outages.sum()).isGreaterThan(50);
  }

  private void check(Scenario scenario, StampKind kind, long seed) {
    if (!scenario.unfinished().isEmpty()) {
      return;
    }
    Recording recording = new Recording(scenario, kind, Faults.NONE.inALiveRun());
    var judge = new Judge(scenario, recording);
    var host = new Host(Seeds.random(seed), recording, new Host.Share(0, 1), judge::detected);
    List<RunFacts> facts = Runs.facts(recording);
    List<RunFacts.Listed> ended = facts.get(facts.size() - 1).listed();
    var live = new RunFacts(2, Runs.roster(recording), false, List.of(), ended, List.of());

    host.play(Judge.watches(scenario), List.of(facts.get(0), live));

    for (Watch watch : scenario.watches()) {
      assertThat(judge.missed(watch.name())).as("missed by %s", watch).isEmpty();
      outages.add(
          judge.answer(watch.name()).matches().stream().filter(UnheardLives::mayChange).count());
    }
  }
}
