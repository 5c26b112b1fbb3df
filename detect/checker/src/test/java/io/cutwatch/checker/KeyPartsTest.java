package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyPartsTest {
  private static final String FENCE = "writing[$k,$x]@$a AND wrote[$k,$y]@$b AND $x < $y";

  private final ScriptedRun run = new ScriptedRun();
  private final ScriptedProbe a = run.open("a");
  private final ScriptedProbe b = run.open("b");

  @ParameterizedTest
  @ValueSource(strings = {"none", "", "1.5", "+1", " 1", "-", "٣", "9223372036854775808"})
  void aKeyThatIsNoWholeNumberIsAGap(String token) {
    set(a, "writing", "k," + token, true);
    set(b, "wrote", "k,5", true);

    assertThat(conclude(FENCE).gaps())
        .singleElement()
        .matches(gap -> gap.process().equals("a") && gap.reason().contains("k," + token))
        .matches(gap -> gap.advice().contains("decimal digits"));
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"$x != none", "$k != k", "$k IN eu-*", "$a != a", "$a IN b*"})
  void itIsNoneIfTheWatchLeavesItOut(String conjunct) {
    set(a, "writing", "k,none", true);
    set(b, "wrote", "k,5", true);

    assertThat(conclude(FENCE + " AND " + conjunct).gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "limit@b"})
  void aGaugesKeyIsAGapToo(String other) {
    a.probe().keyedGauge("depth").set("k,none", 5);
    b.probe().gauge("limit").set(1);

    assertThat(conclude("depth[$k,$x]@a > " + other + " AND $x > 0").gaps())
        .singleElement()
        .matches(gap -> gap.reason().endsWith("depth[k,none]"));
  }

  @Test
  void itIsNoneIfItEndedBeforeTheArming() {
    set(a, "writing", "k,early", true);
    set(a, "writing", "k,across", true);
    set(a, "writing", "k,early", false);
    a.setWall(2_000);
    set(a, "writing", "k,across", false);
    set(b, "wrote", "k,5", true);
    run.checker.addWatch(new WatchSpec("w", FENCE, 1_000L));

    assertThat(run.conclude(a, b).gaps())
        .singleElement()
        .matches(gap -> gap.reason().endsWith("writing[k,across]"));
  }

  @Test
  void manySuchKeysAreAFewGaps() {
    for (int i = 0; i < 1_000; i++) {
      set(a, "writing", "t" + i, true);
    }

    assertThat(conclude("writing[$x]@a AND $x > 0").gaps())
        .hasSizeLessThan(40)
        .contains(Gap.FURTHER_KEYS);
  }

  @Test
  void aKeyNeedsJustTheWatchsPartsAndOrdersGoByNumbers() {
    for (String key : new String[] {"k", "k,1,1", "k,009", "k,10", "j,1"}) {
      set(a, "writing", key, true);
    }
    set(b, "wrote", "k,10", true);

    assertThat(conclude(FENCE).gaps()).isEmpty();
    assertThat(run.detections)
        .extracting(Detection::bindings)
        .containsExactly(Map.of("k", "k", "x", "009", "y", "10", "a", "a", "b", "b"));
  }

  @Test
  void oneVariableStillBindsAKeyWithCommas() {
    set(a, "lock", "k,1", true);
    set(b, "lock", "k,1", true);
    conclude("lock[$k]@a AND lock[$k]@b AND $k IN \"k,*\"");

    assertThat(run.detections).extracting(Detection::bindings).containsExactly(Map.of("k", "k,1"));
  }

  @Test
  void theNearMissOfAFenceIsTheLastTwoTokens() {
    run.checker.addWatch(new WatchSpec("w", FENCE, null));
    set(a, "writing", "k,1", true);
    set(a, "writing", "k,1", false);
    ScriptedRun.send(a, b);
    set(b, "wrote", "k,2", true);
    run.conclude(a, b);

    assertThat(run.explain("w").toString()).contains("writing[k,1]@a", "wrote[k,2]@b");
  }

  private Conclusion conclude(String condition) {
    run.checker.addWatch(new WatchSpec("w", condition, null));
    return run.conclude(a, b);
  }

  private static void set(ScriptedProbe process, String flag, String key, boolean up) {
    process.probe().keyedFlag(flag).set(key, up);
  }
}
