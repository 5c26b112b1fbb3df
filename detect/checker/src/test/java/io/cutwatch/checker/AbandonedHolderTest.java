package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A process is cut off with a lock, whose release the next holder has heard of. */
class AbandonedHolderTest {
  private static final int TURNS = 100;
  private static final long SECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lock[1]@a AND lock[1]@b",
        "lock[$k]@a AND lock[$k]@b",
        "lock[$k]@$x AND lock[$k]@$y",
        "ALL lock[1]@*"
      })
  void nothingIsKeptForItOnceItIsAbandoned(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe lost = run.open("a");
    ScriptedProbe next = run.open("b");
    lost.probe().keyedFlag("lock").set("1", true);
    run.ship(lost);
    lost.probe().keyedFlag("lock").set("1", false);
    ScriptedRun.send(lost, next);
    for (int change = 0; change < 2 * TURNS; change++) {
      next.probe().keyedFlag("lock").set("1", change % 2 == 0);
    }
    run.ship(next);

    run.checker.factsChanged(facts(List.of()));
    assertThat(spared(run, next)).isLessThan(TURNS);

    run.checker.factsChanged(facts(List.of(new RunFacts.Loss(lost.id(), "a", "abandoned"))));
    assertThat(spared(run, next)).isGreaterThanOrEqualTo(2 * TURNS);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void anOutageIsNotKeptOnceItIsReported() {
    assertThat(sparedAfterAnOutage(List.of())).isGreaterThanOrEqualTo(TURNS);
  }

  @Test
  @ExpectedToFail(
      value = "the other term's interval is kept for as long as the outage lasts",
      withExceptions = AssertionError.class)
  void norOnceAnAbandonedHostHasMadeItAGap() {
    var loss = RunFacts.Loss.ofHost("abandoned", null);

    assertThat(sparedAfterAnOutage(List.of(loss))).isGreaterThanOrEqualTo(TURNS);
  }

  private static long sparedAfterAnOutage(List<RunFacts.Loss> losses) {
    var run = new ScriptedRun("NOT primary[1]@a AND testing[1]@b FOR 1s");
    ScriptedProbe idle = run.openLive("a");
    ScriptedProbe driver = run.openLive("b");
    run.checker.factsChanged(facts(losses));
    idle.probe().keyedFlag("primary");
    driver.probe().keyedFlag("testing").set("1", true);
    driver.setWall(5 * SECOND);
    driver.probe().keyedFlag("testing").set("1", false);
    for (int change = 0; change < 2 * TURNS; change++) {
      driver.probe().flag("busy").set(change % 2 == 0);
    }
    run.sight(10 * SECOND, idle, driver);
    run.answerRoll(10 * SECOND, idle, driver);
    return spared(run, driver);
  }

  private static RunFacts facts(List<RunFacts.Loss> losses) {
    return new RunFacts(1 + losses.size(), List.of("a", "b"), false, List.of(), List.of(), losses);
  }

  private static long spared(ScriptedRun run, ScriptedProbe process) {
    run.settle();
    NeedsSurvey survey = run.checker.survey(Long.MAX_VALUE);
    Needs needs = survey.step();
    for (; needs == null; needs = survey.step()) {
      run.settle();
    }
    return needs.spare().getOrDefault(process.id(), 0L);
  }
}
