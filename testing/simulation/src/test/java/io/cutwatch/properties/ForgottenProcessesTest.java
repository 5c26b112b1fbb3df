package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.TermCount;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Forgetting the jobs that have ended brings no false alarm, and no miss without a gap. */
@Tag("slow")
class ForgottenProcessesTest {
  private final LongAdder forgotten = new LongAdder();
  private final LongAdder verdictsWithNoGap = new LongAdder();

  @Test
  void wholeHistoriesGiveTrueAnswersAndCounts() {
    check(100, ForgottenProcessesTest::jobs, Set.of());
    assertThat(forgotten.sum()).isGreaterThan(200);
    assertThat(verdictsWithNoGap.sum()).isGreaterThan(10);
  }

  @Test
  void lossesAndDoubtsThatForgottenJobsPassedOnStillCount() {
    check(36, ForgottenProcessesTest::jobs, EnumSet.allOf(Fault.class));
    check(36, ForgottenProcessesTest::jobs, Set.of(Fault.BAD_STAMP));
    check(36, ForgottenProcessesTest::jobs, Set.of(Fault.SPOOL_FULL, Fault.SPOOL_FREED));
    assertThat(forgotten.sum()).isGreaterThan(100);
  }

  @Test
  void outagesStayTrueWhenOtherJobsAreForgotten() {
    check(36, seed -> WithOutages.watching(jobs(seed), seed, 10), Set.of());
    assertThat(forgotten.sum()).isGreaterThan(10);
  }

  private static Scenario jobs(long seed) {
    return WithJobs.of(Scenarios.generate(seed, new Shape(5, 300, 4, 3)), seed);
  }

  private void check(int seeds, LongFunction<Scenario> scenarios, Set<Fault> kinds) {
    Seeds.check(
        seeds,
        scenarios,
        (scenario, seed) -> {
          var faults = new RandomFaults(seed, kinds, scenario.steps().size() / 2 + 1);
          var recording = new Recording(scenario, StampKind.DIRECT, faults);
          TrimmingHost host =
              new RetentionTest.Trial(scenario, recording).runWithJobs(Seeds.random(seed));
          forgotten.add(host.forgotten());
          if (kinds.isEmpty() && host.forgotten() > 0) {
            assertThatCountsAreWhole(scenario, recording, host, seed);
          }
        });
  }

  private void assertThatCountsAreWhole(
      Scenario scenario, Recording recording, TrimmingHost host, long seed) {
    var untrimmed = new TrimmingHost(Seeds.random(seed), scenario, recording, detection -> {});
    Judge.watches(scenario).forEach(untrimmed::addWatch);
    untrimmed.finish(Runs.abandoned(recording));
    for (WatchSpec watch : Judge.watches(scenario)) {
      List<TermCount> whole = untrimmed.conclusions(watch.name()).get(0).terms();
      for (Conclusion share : host.conclusions(watch.name())) {
        verdictsWithNoGap.add(share.gaps().isEmpty() ? 1 : 0);
        if (share.terms().stream().noneMatch(TermCount::heldIsBound)) {
          assertThat(share.terms().stream().map(TermCount::held))
              .as("how often each term of %s held", watch)
              .isEqualTo(whole.stream().map(TermCount::held).toList());
        }
      }
    }
  }
}
