package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * An outage that begins a life goes back beyond its place in a sweep, so a trim must spare more.
 */
class TrimmedOutagesTest extends ScriptedBases {
  private static final long SECOND = 1_000_000;
  static final List<String> WATCHES =
      List.of(
          "AT LEAST 1 NOT primary@db* AND testing@driver FOR 30s",
          "NOT primary@db AND load@driver > load@other FOR 30s");

  @ParameterizedTest
  @FieldSource("WATCHES")
  void whileTheNextLifeHasYetToInherit(String watch) {
    ScriptedProbe db = stepDown(openLive("db"));
    db.restartAfter(null);
    at(db, 100).markAlive();
    ScriptedProbe other = openLive("other");
    testAndTrim(watch, openLive("driver"), other);
    db.restartAfter(other.probe().stamp());
    finish();
    assertThat(detections).hasSize(1);
  }

  @ParameterizedTest
  @FieldSource("WATCHES")
  void whileTheMatchOfARestartWaits(String watch) {
    ScriptedProbe db = stepDown(open("db"));
    db.restart();
    at(db, 100).markAlive();
    testAndTrim(watch, open("driver"), open("other"));
    finish();
    assertThat(detections).hasSize(1);
  }

  @ParameterizedTest
  @FieldSource("WATCHES")
  void whileThatOfAnOpeningDoes(String watch) {
    openLive("db", 90 * SECOND).probe().flag("primary");
    testAndTrim(watch, openLive("driver"), openLive("other"));
    finish();
    assertThat(detections).hasSize(1);
  }

  /** There is no primary from 10 s on, and it is now 30 s. */
  private static ScriptedProbe stepDown(ScriptedProbe db) {
    at(db, 1).probe().flag("primary").set(true);
    at(db, 10).probe().flag("primary").set(false);
    blink(at(db, 29), "busy", 1);
    return at(db, 30);
  }

  private void testAndTrim(String watch, ScriptedProbe driver, ScriptedProbe other) {
    add(new WatchSpec("w", watch, null));
    other.probe().gauge("load").set(0);
    blink(at(other, 100), "busy", 1);
    at(driver, 5).probe().flag("testing").set(true);
    driver.probe().gauge("load").set(1);
    at(driver, 45).probe().flag("testing").set(false);
    driver.probe().gauge("load").set(0);
    blink(at(driver, 100), "busy", 1);
    trim();
    assertThat(detections).isEmpty();
  }

  private static ScriptedProbe at(ScriptedProbe process, int second) {
    process.setWall(second * SECOND);
    return process;
  }
}
