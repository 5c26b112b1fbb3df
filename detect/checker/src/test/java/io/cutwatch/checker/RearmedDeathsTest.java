package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A primary dies at 10 s, a test ends at 20 s, and the primary restarts at 40 s. What the death
 * began belongs to the arming of that time, though the checker learns of the restart with it.
 */
class RearmedDeathsTest {
  static final String[] CONDITIONS = {
    "NOT lease@db > 0 AND testing[7]@driver",
    "NOT lease@db > 0 AND testing[7]@driver WITHIN 1s",
    "AT MOST 0 lease@db* > 0 AND testing[$k]@driver",
    "NOT lease@db > 0 AND testing[7]@driver FOR 5s",
    "NOT primary@db AND testing[7]@driver FOR 5s",
    "NOT owns[$k]@db AND testing[$k]@driver FOR 5s",
    "AT MOST 0 primary@db* AND testing[7]@driver FOR 5s",
    "NOT primary@db AND AT LEAST 1 HOLDS testing[7]@* FOR 5s",
  };
  private static final long SECOND = 1_000_000;

  private final ScriptedRun run = new ScriptedRun(1 << 20);
  private final ScriptedProbe db = run.openLive("db");
  private final ScriptedProbe driver = run.openLive("driver");

  RearmedDeathsTest() {
    run.goBy(new Clocks(10_000, List.of()));
    db.probe().flag("primary").set(true);
    db.probe().keyedFlag("owns").set(7, true);
    db.probe().gauge("lease").set(1);
    ScriptedRun.send(db, driver);
    driver.setWall(SECOND);
    driver.probe().keyedFlag("testing").set(7, true);
    driver.setWall(20 * SECOND);
    driver.probe().keyedFlag("testing").set(7, false);
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void anArmingThatEndedAfterTheDeathHasTheMatch(String condition) {
    armUntil(30 * SECOND, condition);

    assertThat(crashAndFinish()).isEqualTo("detected");
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void soHasOneThatHadGoneDormant(String condition) {
    armUntil(30 * SECOND, condition);
    driver.setWall(31 * SECOND);
    driver.probe().keyedFlag("testing").set(8, true);
    run.ship(db, driver);
    for (int second = 0; second < 20; second++) {
      run.settle();
    }

    assertThat(crashAndFinish()).isEqualTo("detected");
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void oneThatEndedBeforeItHasNone(String condition) {
    armUntil(9 * SECOND, condition);

    assertThat(crashAndFinish()).isEqualTo("never-held");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnseenDeathThatMayHaveFollowedTheArmingIsAGap(boolean restarts) {
    armUntil(30 * SECOND, CONDITIONS[0]);
    db.setWall(10 * SECOND);
    db.seal(35 * SECOND);
    if (restarts) {
      db.setWall(40 * SECOND);
      db.restart();
    }
    driver.setWall(50 * SECOND);

    assertThat(run.conclude(db, driver).gaps()).isNotEmpty();
    assertThat(run.detections).isEmpty();
  }

  private void armUntil(long micros, String condition) {
    var arming = new Arming(1, new WatchSpec("w", condition, null), micros);
    run.checker.addWatch(new Assignment(arming, 0, 1));
  }

  private String crashAndFinish() {
    db.setWall(10 * SECOND);
    db.seal();
    db.setWall(40 * SECOND);
    db.restart();
    driver.setWall(50 * SECOND);
    String otherwise = run.conclude(db, driver).gaps().isEmpty() ? "never-held" : "incomplete";
    return run.detections.isEmpty() ? otherwise : "detected";
  }
}
