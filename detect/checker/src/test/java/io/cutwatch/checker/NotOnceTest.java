package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.Test;

/** NOT ONCE needs every process of a name, and so waits for the hosts to say which there are. */
class NotOnceTest {
  private static final String UNPAID =
      "shipping[$o]@depot AND NOT ONCE paid[$o]@billing WITHIN 0ms";
  private static final long SECOND = 1_000_000;

  private final ScriptedRun run = new ScriptedRun(UNPAID);
  private final ScriptedProbe depot = run.openLive("depot");
  private final ScriptedProbe billing = run.openLive("billing");

  private void shipAt(long micros) {
    billing.probe().keyedFlag("paid");
    depot.setWall(micros);
    depot.probe().keyedFlag("shipping").mark("7");
    run.answerRoll(0);
    run.sight(micros + 5 * SECOND, depot, billing);
  }

  @Test
  void aMatchIsReportedOnlyOnceTheRollHasBeenCalled() {
    shipAt(10 * SECOND);
    assertThat(run.detections).isEmpty();
    assertThat(run.checker.wantsRollCall()).isTrue();

    run.answerRoll(15 * SECOND);

    assertThat(run.detections.get(0).cut())
        .map(CutEntry::once)
        .containsExactly(new CutEntry.Once("paid[7]", true), null);
  }

  @Test
  void aNamesakeThatTheRollNamesRulesTheMatchOut() {
    ScriptedProbe elsewhere = run.openLive("billing", "another host");
    elsewhere.setWall(SECOND);
    elsewhere.probe().keyedFlag("paid").mark("7");
    shipAt(10 * SECOND);

    run.answerRoll(15 * SECOND, elsewhere);
    run.sight(15 * SECOND, elsewhere);

    assertThat(run.conclude(depot, billing, elsewhere).gaps()).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @Test
  void aNearMissShowsTheRiseThatCameInTime() {
    billing.setWall(SECOND);
    billing.probe().keyedFlag("paid").mark("7");
    ScriptedRun.send(billing, depot);
    run.ship(billing);
    shipAt(10 * SECOND);

    assertThat(run.explain(UNPAID).toString())
        .contains("NOT ONCE paid[7]@billing", "shipping[7]@depot");
  }
}
