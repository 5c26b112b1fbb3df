package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Caveats;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a process has said of a flag still counts once that record has been trimmed. */
class TrimmedCaveatsTest extends ScriptedBases {
  private final ScriptedProbe a = openLive("a");
  private final ScriptedProbe b = openLive("b");

  @Test
  void ownersWhoseScopesWereTrimmedAreAGap() {
    a.probe().flag(Caveats.scope("owns", "t", "east"));
    b.probe().flag(Caveats.scope("owns", "t", "west"));
    watchAndTrim("owns[$k]@$a AND owns[$k]@$b");
    a.probe().keyedFlag("owns").set("k", true);
    b.probe().keyedFlag("owns").set("k", true);

    assertThat(gapsAtTheEnd()).containsExactly(Gap.OF_RIVAL_SCOPES);
    assertThat(detections).isEmpty();
  }

  @Test
  void aFlagThatMayHaveBeenTrueBeforeARestartAndATrimIsAGap() {
    a.probe().flag(Caveats.mayBeTrue("owns")).set(true);
    a.restart();
    watchAndTrim("owns[$k]@$a AND owns[$k]@$b");

    assertThat(gapsAtTheEnd()).containsExactly(Gap.OF_AN_UNSURE_FLAG);
  }

  @Test
  void aWatchWithNoMatchTrimsThoughItsFlagUnderNotHasHadNoKey() {
    a.probe().keyedFlag("works");
    watchAndTrim("works[$k]@a AND NOT owns[$k,write]@a");

    assertThat(gapsAtTheEnd()).isEmpty();
  }

  @Test
  void aTrimmedKeyOfAnotherProcessShowsTheNumberOfParts() {
    a.probe().keyedFlag("works");
    b.probe().keyedFlag("owns").mark("spare,read");
    watchAndTrim("works[$k]@a AND NOT owns[$k,write]@a");
    a.probe().keyedFlag("works").mark("k");
    catchUp();

    assertThat(detections).hasSize(1);
  }

  private void watchAndTrim(String condition) {
    add(new WatchSpec("w", condition, null));
    a.probe().keyedFlag("owns");
    for (int trim = 1; trim <= 2; trim++) {
      for (ScriptedProbe process : List.of(a, b)) {
        process.setWall(trim * 1_000_000L);
        blink(process, "busy", 20);
      }
      Base base = trim();
      assertThat(List.of(a, b)).allMatch(each -> base.cutoff(each.id()).position() > 3);
    }
  }

  private List<String> gapsAtTheEnd() {
    finish();
    return conclusions.get(0).gaps().stream().map(Gap::reason).toList();
  }
}
