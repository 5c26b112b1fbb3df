package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The probes of 0.4.0 spell some keys differently from later ones. */
class OldKeysTest {
  private static final String DIGEST = "~0123456789abcdef";

  private final ScriptedRun run = new ScriptedRun("lock[$k]@$x AND lock[$k]@$y");
  private final ScriptedProbe a = run.openLive("a");
  private final ScriptedProbe b = run.openLive("b");

  static Stream<String> oldSpellings() {
    return Stream.of(
        "bucket," + "p".repeat(1000) + DIGEST,
        "p".repeat(1007) + DIGEST,
        "row?,write" + DIGEST,
        "b'pay-7'",
        "order,[200 1],write",
        "[B@6477463f",
        "order,[B@1b,write",
        "java.nio.HeapByteBuffer[pos=0 lim=5 cap=5]",
        "order,java.nio.DirectByteBufferR[pos=1 lim=5 cap=8]",
        "<memory at 0x7f3a5c1d2e40>,write");
  }

  @ParameterizedTest
  @MethodSource("oldSpellings")
  void suchAKeyIsAGapBesideALaterProbe(String key) {
    assertThat(gapsAfter(key, a))
        .singleElement()
        .returns("a", Gap::process)
        .returns(Gap.OF_AN_OLD_KEY, Gap::reason)
        .matches(gap -> gap.advice().startsWith("Upgrade every probe"));
  }

  @ParameterizedTest
  @MethodSource("oldSpellings")
  void orBesideARestartWhichMayHaveOne(String key) {
    b.restart();
    assertThat(gapsAfter(key, a, b)).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("oldSpellings")
  void butNotAmongOldProbes(String key) {
    assertThat(gapsAfter(key, a, b)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A restart does not say which release wrote it",
      withExceptions = AssertionError.class)
  void norAmongOldProbesThatRestart() {
    b.restart();
    assertThat(gapsAfter("[17]", a, b)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("oldSpellings")
  void norInALaterProbe(String key) {
    assertThat(gapsAfter(key, b)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pay-7", "club's,write", "row?" + DIGEST, "[::1]:80", "[B@home]"})
  void aKeyThatKeepsItsSpellingIsNoGap(String key) {
    assertThat(gapsAfter(key, a)).isEmpty();
  }

  @Test
  void aKeyThatKeepsItsSpellingMeetsALaterProbes() {
    assertMeetsTodaysKey("pay-7");
  }

  @Test
  @ExpectedToFail(
      value = "Keys are compared as they are stored",
      withExceptions = AssertionError.class)
  void anOldSpellingMeetsTodays() {
    assertMeetsTodaysKey("b'pay-7'");
  }

  private void assertMeetsTodaysKey(String keyOfOldProbe) {
    b.probe().keyedFlag("lock").set("pay-7", true);
    gapsAfter(keyOfOldProbe, a);
    assertThat(run.detections).hasSize(1);
  }

  private List<Gap> gapsAfter(String keyOfA, ScriptedProbe... old) {
    a.probe().keyedFlag("lock").set(keyOfA, true);
    run.finish(List.of(), a, b);
    for (ScriptedProbe process : List.of(a, b)) {
      byte[] history = process.bytes();
      if (List.of(old).contains(process)) {
        history[1] = 3; // The version follows the head of the OPEN.
      }
      run.ship(process.id(), history);
    }
    run.settle();
    return run.conclusions.get(0).gaps();
  }
}
