package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trim neither makes nor hides the gap of a term with the wrong number of parts. */
class TrimmedPartsTest extends ScriptedBases {
  private final ScriptedProbe a = openLive("a");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trimmedKeysWithOtherPartsLeaveTheGap(boolean late) {
    markAndTrim("eu,7,write", late);
    assertThat(gapsAtTheEnd()).containsExactly("none of the keys of lock has 2 parts");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrimmedKeyWithItsPartsLeavesNone(boolean late) {
    markAndTrim("7,read", late);
    a.probe().keyedFlag("lock").mark("global");
    assertThat(gapsAtTheEnd()).isEmpty();
  }

  private void markAndTrim(String key, boolean late) {
    var watch = new WatchSpec("w", "lock[$k,write]@$a AND lock[$k,write]@$b", 3_000_000L);
    if (!late) {
      add(watch);
    }
    a.probe().keyedFlag("lock").mark(key);
    for (int trim = 1; trim <= 2; trim++) {
      a.setWall(trim * 1_000_000L);
      blink(a, "busy", 20);
      assertThat(trim().cutoff(a.id()).position()).isGreaterThan(2);
    }
    if (late) {
      add(watch);
    }
  }

  private List<String> gapsAtTheEnd() {
    finish();
    return conclusions.get(0).gaps().stream().map(Gap::reason).toList();
  }
}
