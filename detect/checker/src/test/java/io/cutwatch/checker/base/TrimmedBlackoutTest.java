package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary is down for a minute. A driver's history comes only once that has been trimmed. */
class TrimmedBlackoutTest extends ScriptedBases {
  private static final long SECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsAGapOnlyIfNoOtherProcessLived(boolean anotherLived) {
    var watch = new WatchSpec("w", "NOT primary@db FOR " + (anotherLived ? "90s" : "30s"), null);
    checker.addWatch(watch);
    var facts = new RunFacts(1, List.of("db"), false, List.of(), List.of(), List.of());
    checker.factsChanged(facts);
    ScriptedProbe db = openLive("db");
    db.probe().flag("primary").set(true);
    db.setWall(10 * SECOND);
    db.seal();
    db.setWall(70 * SECOND);
    db.restart();
    for (ScriptedProbe each : anotherLived ? List.of(db, openLive("other")) : List.of(db)) {
      for (int second = 71; second < 400; second++) {
        each.setWall(second * SECOND);
        blink(each, "primary", 2);
      }
    }
    checker = checkerAt(makeBase());
    checker.factsChanged(facts);
    checker.addWatch(watch);
    catchUp();
    assertThat(lostGaps()).isEmpty();

    ScriptedProbe driver = openLive("driver");
    driver.setWall(400 * SECOND);
    driver.probe().close();
    catchUp();

    assertThat(lostGaps()).isEqualTo(anotherLived ? List.of() : List.of("driver"));
  }

  private List<String> lostGaps() {
    return checker.progress("w").gaps().stream().filter(Gap::lost).map(Gap::process).toList();
  }
}
