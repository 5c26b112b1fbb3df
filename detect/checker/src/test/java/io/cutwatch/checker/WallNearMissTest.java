package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Excerpt.Event;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Near misses that only the wall clock decides. */
class WallNearMissTest {
  private static final long MILLI = 1000;

  @ParameterizedTest
  @CsvSource({
    "ALL NOT up[1]@db-* AND testing[1]@driver, 59000, false",
    "ALL NOT up[1]@db-* AND testing[1]@driver, 1, false",
    "ALL NOT up[1]@db-* AND testing[1]@driver, 1, true",
    "ALL NOT up[$k]@db-* AND testing[$k]@driver, 59000, false",
    "ALL NOT up[$k]@db-* AND testing[$k]@driver, 59000, true"
  })
  void anOutageThatWasTooShortCountsFromBeforeTheRestart(
      String terms, long testingFrom, boolean stepsDown) {
    String condition = terms + " FOR 5s";
    ScriptedRun run = new ScriptedRun(condition);
    ScriptedProbe db = run.openLive("db-1");
    ScriptedProbe driver = run.openLive("driver");
    db.probe().keyedFlag("up").set(1, true);
    driver.setWall(testingFrom * MILLI);
    driver.probe().keyedFlag("testing").set(1, true);
    db.setWall(60_000 * MILLI);
    db.probe().keyedFlag("up").set(1, !stepsDown);
    db.seal(60_100 * MILLI);
    db.setWall(63_300 * MILLI);
    db.restart();
    db.setWall(63_800 * MILLI);
    db.probe().keyedFlag("up").set(1, true);
    driver.setWall(70_000 * MILLI);
    driver.probe().keyedFlag("testing").set(1, false);
    db.setWall(71_000 * MILLI);
    run.conclude(db, driver);

    assertThat(run.detections).isEmpty();
    Excerpt.Interval outage = run.explain(condition).excerpt().lanes().get(0).interval();
    assertThat(outage.start().what()).isEqualTo(stepsDown ? "lowered up[1]" : Event.WENT_DOWN);
    assertThat(outage.end().micros() - outage.start().micros()).isEqualTo(3800 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"AT LEAST 2 HOLDS lock[$k]@*", "AT LEAST 2 lock[$k]@*", "AT LEAST 2 lock[1]@*"})
  void aTakeoverThatIsReadBeforeTheDeathIsOne(String terms) {
    String condition = terms + " WHILE ALIVE";
    ScriptedRun run = new ScriptedRun(condition);
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    a.probe().keyedFlag("lock").hold(1);
    run.sight(5000 * MILLI, a, b);
    b.setWall(5050 * MILLI);
    b.probe().keyedFlag("lock").hold(1);
    run.sight(5060 * MILLI, b);
    a.setWall(5000 * MILLI);
    a.seal(5100 * MILLI);
    b.setWall(9000 * MILLI);
    run.conclude(a, b);

    assertThat(run.detections).isEmpty();
    List<Excerpt.Lane> lanes = run.explain(condition).excerpt().lanes();
    assertThat(lanes)
        .map(lane -> lane.interval().terms())
        .containsExactly(List.of("lock[1]@a"), List.of("lock[1]@b"));
    assertThat(lanes.get(0).interval().end().what()).isEqualTo(Event.LIFE_ENDED);
  }
}
