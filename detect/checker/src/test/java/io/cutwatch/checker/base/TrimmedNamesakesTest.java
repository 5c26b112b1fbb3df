package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A prelude lacks the primary's first raise, which is what ended its standby's outage. */
class TrimmedNamesakesTest extends ScriptedBases {
  private static final long SECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(strings = {"NOT primary[$k]@db", "ALL NOT primary[$k]@db*"})
  void theStandbyIsNotJudgedHalfWayThroughThatPrelude(String term) {
    ScriptedProbe driver = openLive("driver");
    ScriptedProbe standby = openLive("db");
    ScriptedProbe db = openLive("db");
    List<ScriptedProbe> all = List.of(driver, standby, db);
    checker.factsChanged(
        new RunFacts(1, List.of("driver", "db"), false, List.of(), List.of(), List.of()));
    add(new WatchSpec("w", "shard[$k]@driver AND " + term + " FOR 3s", null));
    driver.probe().keyedFlag("shard").set(0, true);
    KeyedFlag primary = db.probe().keyedFlag("primary");
    db.setWall(SECOND);
    primary.set(0, true);
    all.forEach(each -> each.setWall(10 * SECOND));
    primary.set(0, false);
    // A matcher puts this raise off, since the others are far behind it in Lamport time.
    blink(db, "elected", 100);
    primary.set(0, true);
    for (ScriptedProbe each : all) {
      each.setWall(20 * SECOND);
      blink(each, "busy", 5);
    }

    assertThat(trim().cutoff(db.id()).position()).isGreaterThan(202);
    catchUp();
    finish();

    assertThat(detections).isEmpty();
    assertThat(conclusions.get(0).gaps()).isEmpty();
  }
}
