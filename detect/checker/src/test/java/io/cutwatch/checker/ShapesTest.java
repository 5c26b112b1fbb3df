package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A watch spells a flag with other keys than the program gives it. */
class ShapesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "leader@$a AND leader@$b WHILE ALIVE; no process has declared the flag leader without a key",
        "TWICE leader@*; no process has declared the flag leader without a key",
        "boss@a AND NOT leader@b; no process has declared the flag leader without a key",
        "boss@$a AND NOT depth@b > 0; no process has declared the gauge depth without a key",
        "AT LEAST 2 HOLDS boss[$s]@*; no process has declared the flag boss with keys",
        "depth@a > 5; no process has declared the gauge depth without a key",
        "committed[$i,$x]@$a AND committed[$i,$y]@$b; none of the keys of committed has 2 parts",
        "boss@a AND NOT leader[shard-1,$x]@b AND leader[$x]@a; none of the keys of leader has 2 parts",
        "leader[$k,write]@$a; none of the keys of leader has 2 parts"
      })
  void itDoesNotPass(String condition, String reason) {
    var run = new ScriptedRun(condition);

    assertThat(run.conclude(use(run.openLive("a")), use(run.openLive("b"))).gaps())
        .map(Gap::reason)
        .containsExactly(reason);
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "idle@$a",
        "idle[$i,$x]@$a",
        "committed[other,$i,$x]@$a",
        "committed[$i,$x]@b",
        "leader[other]@$a"
      })
  void aTermThatMerelyNeverHeldIsNoGap(String condition) {
    var run = new ScriptedRun(condition);

    assertThat(run.conclude(use(run.openLive("a")), run.openLive("b")).gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader@$a", "committed[$i,$x]@$a"})
  void inATraceSuchATermIsFalse(String condition) {
    var run = new ScriptedRun(condition);

    assertThat(run.conclude(use(run.open("a"))).gaps()).isEmpty();
  }

  @Test
  void watchesGoOnOnceTheirOwnShapeIsUsed() {
    var run =
        new ScriptedRun(
            1 << 20,
            "boss@a AND NOT leader@a",
            "boss@$p AND NOT leader@$p",
            "boss@$q AND NOT leader@$q",
            "committed[$i,$x]@$a",
            "leader[$x]@a AND NOT committed[5,$x]@a");
    ScriptedProbe a = use(run.openLive("a"));
    run.ship(a);
    run.settle();
    assertThat(run.detections).isEmpty();

    a.probe().flag("leader");
    a.probe().keyedFlag("committed").set("5,1", true);
    run.ship(a);
    run.settle();

    assertThat(run.detections).hasSize(5);
  }

  @ParameterizedTest
  @MethodSource("beforeAnyKey")
  void aMatchUnderNotWaitsForTheFinishIfItsFlagHasNoKey(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe a = beginWithNoKey(run);
    assertThat(run.detections).isEmpty();

    assertThat(run.conclude(a).gaps()).isEmpty();
    assertThat(run.detections).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("beforeAnyKey")
  void aMatchUnderNotIsReportedOnceAnyProcessSetsAKeyWithItsParts(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe a = beginWithNoKey(run);
    ScriptedProbe b = run.openLive("b");
    b.probe().keyedFlag("handoff").set("shard-2,in", true);
    run.sight(2_000_000, a, b);

    assertThat(run.detections).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("beforeAnyKey")
  void aMatchUnderNotIsAGapIfTheFirstKeyHasOtherParts(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe a = beginWithNoKey(run);
    a.probe().keyedFlag("handoff").set("shard-1", true);

    assertThat(run.conclude(a).gaps())
        .map(Gap::reason)
        .containsExactly("none of the keys of handoff has 2 parts");
    assertThat(run.detections).isEmpty();
  }

  static Stream<String> beforeAnyKey() {
    return Stream.of(
        "leader[$s]@a AND NOT handoff[$s,out]@a",
        "leader[$s]@$p AND NOT handoff[$s,out]@$p",
        "AT LEAST 1 leader[$s]@* AND NOT handoff[$s,out]@a");
  }

  private static ScriptedProbe beginWithNoKey(ScriptedRun run) {
    ScriptedProbe a = run.openLive("a");
    a.probe().keyedFlag("handoff");
    a.probe().keyedFlag("leader").set("shard-1", true);
    run.sight(1_000_000, a);
    return a;
  }

  @ParameterizedTest
  @ValueSource(strings = {"lock[$k,$x]@a AND lock[$k,$y]@b", "lock[$k,$x]@a AND lock[$k,$x]@b"})
  void theKeysOfAnotherTermsProcessDoNotCount(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    a.probe().keyedFlag("lock").set("7,write", true);
    b.probe().keyedFlag("lock").set("7", true);

    assertThat(run.conclude(a, b).gaps())
        .map(Gap::reason)
        .containsExactly("none of the keys of lock has 2 parts");
  }

  @Test
  void aFlagThatIsDeclaredInBothShapesAndSetInOneIsNoGap() {
    var run = new ScriptedRun("leader@$a");
    ScriptedProbe a = use(run.openLive("a"));
    a.probe().flag("leader");

    assertThat(run.conclude(a).gaps()).isEmpty();
  }

  private static ScriptedProbe use(ScriptedProbe process) {
    process.probe().flag("boss").set(true);
    process.probe().flag("idle");
    process.probe().keyedFlag("idle");
    process.probe().keyedFlag("leader").set("shard-1", true);
    process.probe().keyedFlag("committed").set("g,5,1", true);
    process.probe().keyedGauge("depth").set("queue", 9);
    return process;
  }
}
