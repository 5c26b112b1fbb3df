package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Caveats;
import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A process says that a flag is unsure, or in which server its keys lie. */
class CaveatsTest {
  private static final String TWO_OWNERS = "owns[$k]@$a AND owns[$k]@$b";

  @ParameterizedTest
  @ValueSource(
      strings = {
        TWO_OWNERS,
        "owns[k]@east AND owns[k]@west",
        "AT LEAST 2 owns[$k]@*",
        "AT LEAST 2 HOLDS owns[$k]@*",
        "TWICE owns[$k]@*",
        "owns[$k]@east AND ALL NOT owns[$k]@*"
      })
  void ownersInTwoScopesAreAGap(String condition) {
    var run = new ScriptedRun(condition);

    assertThat(run.conclude(own(run, "east", "t", "1"), own(run, "west", "t", "2")).gaps())
        .map(Gap::reason)
        .containsExactly(Gap.OF_RIVAL_SCOPES);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void ownersInOneScopeMatchBesideAnotherScope() {
    var run = new ScriptedRun(TWO_OWNERS);
    run.conclude(own(run, "a", "t", "1"), own(run, "b", "t", "1"), own(run, "west", "t", "2"));

    assertThat(run.detections)
        .singleElement()
        .matches(found -> !found.bindings().containsValue("west"));
  }

  @Test
  void theScopesOfOtherKeysAreNoGap() {
    var run = new ScriptedRun(TWO_OWNERS);
    ScriptedProbe a = own(run, "a", "t", "1");
    a.probe().flag(Caveats.scope("owns", "other", "2"));

    assertThat(run.conclude(a, own(run, "b", "t", "1")).gaps()).isEmpty();
    assertThat(run.detections).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "works@unsure AND NOT owns@unsure",
        "ALL NOT owns@*",
        "owns@$a AND owns@$b WITHIN 0ms"
      })
  void whatAnUnsureFlagCouldChangeIsAGap(String condition) {
    var run = new ScriptedRun(condition);

    assertThat(run.conclude(unsure(run), work(run, "sure")).gaps())
        .map(Gap::reason)
        .containsExactly(Gap.OF_AN_UNSURE_FLAG);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void aFlagThatProvedRightHidesNothing() {
    var run = new ScriptedRun("owns@$a AND owns@$b WITHIN 0ms");
    ScriptedProbe settled = unsure(run);
    settled.probe().flag(Caveats.mayBeTrue("owns")).set(false);

    assertThat(run.conclude(settled, work(run, "sure")).gaps()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "works@a AND works@b, false, 1",
    "works@a AND works@b, true, 0",
    "works@a AND works@b WITHIN 1s, false, 0",
    "TWICE works@*, true, 1"
  })
  void aFlagThatMayBeFalseMatchesOnlyIfItWouldHaveAnyway(
      String condition, boolean heardOfIt, int matches) {
    var run = new ScriptedRun(condition);
    ScriptedProbe a = work(run, "a");
    ScriptedProbe b = run.openLive("b");
    ScriptedRun.send(a, b);
    a.probe().flag(Caveats.mayBeFalse("works")).set(true);
    if (heardOfIt) {
      ScriptedRun.send(a, b);
    }
    b.probe().flag("works").set(true);

    assertThat(run.conclude(a, b).gaps()).hasSize(1 - matches);
    assertThat(run.detections).hasSize(matches);
  }

  @Test
  void anotherProcessStillMatchesUnderNot() {
    var run = new ScriptedRun("works@$p AND NOT owns@$p");
    run.conclude(unsure(run), work(run, "sure"));

    assertThat(run.detections)
        .singleElement()
        .matches(found -> found.bindings().containsValue("sure"));
  }

  private static ScriptedProbe own(ScriptedRun run, String name, String keys, String server) {
    ScriptedProbe process = run.openLive(name);
    process.probe().flag(Caveats.scope("owns", keys, server));
    process.probe().keyedFlag("owns").hold("k");
    return process;
  }

  private static ScriptedProbe unsure(ScriptedRun run) {
    ScriptedProbe process = work(run, "unsure");
    process.probe().flag(Caveats.mayBeTrue("owns")).set(true);
    return process;
  }

  private static ScriptedProbe work(ScriptedRun run, String name) {
    ScriptedProbe process = run.openLive(name);
    process.probe().flag("owns");
    process.probe().flag("works").set(true);
    return process;
  }
}
