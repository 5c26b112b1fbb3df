package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FlagsTest {
  private final ScriptedProbe script = ScriptedProbe.open("run", "a", 0xa1, StampKind.DIRECT);
  private final Probe probe = script.probe();

  @Test
  void everyChangeIsAnEventAndARepeatIsNone() {
    Flag leader = probe.flag("leader");
    leader.set(false);
    leader.set(true, "term 4");
    probe.flag("leader").set(true, "again");
    leader.set(false);
    leader.set(true);
    probe.close();
    probe.close();
    leader.set(false);

    assertThat(history().records)
        .containsExactly(
            "open a",
            "flag leader",
            "note term 4",
            "raise leader",
            "lower leader",
            "raise leader",
            "closed");
  }

  @Test
  void aNumberIsTheSameKeyAsItsCanonicalText() {
    KeyedFlag lock = probe.keyedFlag("lock");
    long[] keys = {0, 17, -5, 999_999_999_999_999_999L, Long.MAX_VALUE, Long.MIN_VALUE};
    for (long key : keys) {
      lock.set(key, true);
      assertThat(history().trueFlags).containsExactly("lock[" + key + "]");
      lock.set(Long.toString(key), false);
      assertThat(history().trueFlags).isEmpty();
    }
  }

  @Test
  void textThatOnlyLooksLikeANumberIsItsOwnKey() {
    List<String> keys =
        List.of("17", "017", "+17", "0", "-0", "-", "", "9223372036854775808", "١٧", "Aa", "BB");
    keys.forEach(key -> probe.keyedFlag("k").set(key, true));

    assertThat(history().trueFlags)
        .containsExactlyInAnyOrderElementsOf(keys.stream().map(key -> "k[" + key + "]").toList());
  }

  @Test
  void namesAndKeysAreComparedInNfc() {
    probe.keyedFlag("cafe\u0301").set("e\u0301", true);
    assertThat(history().trueFlags).containsExactly("café[é]");

    probe.keyedFlag("café").set("é", false);
    assertThat(history().trueFlags).isEmpty();
  }

  @Test
  void overlongAndInvalidKeysStayDistinct() {
    KeyedFlag flag = probe.keyedFlag("k".repeat(5000));
    for (String key : List.of("é".repeat(600) + 1, "é".repeat(600) + 2, "\ud800", "\ud801", "?")) {
      flag.set(key, true, "n".repeat(5000));
    }
    flag.set(null, true);

    assertThat(history().trueFlags).hasSize(6);
  }

  @Test
  void keyedFlagsFollowASetThroughRandomChanges() {
    Random random = new Random(1);
    Set<String> expected = new HashSet<>();
    long changes = 0;
    for (int i = 0; i < 100_000; i++) {
      String name = "f" + random.nextInt(3);
      String key = (random.nextBoolean() ? "" : "k") + random.nextInt(500);
      boolean value = random.nextBoolean();
      probe.keyedFlag(name).set(key, value);
      String flag = name + "[" + key + "]";
      changes += (value ? expected.add(flag) : expected.remove(flag)) ? 1 : 0;
    }

    assertThat(history().trueFlags).isEqualTo(expected);
    assertThat(history().position).isEqualTo(changes);
  }

  @Test
  void keysBeyondTheBoundAreStillRecordedButAGapThenNeverResumes() {
    KeyedFlag lock = probe.keyedFlag("lock");
    for (int key = 0; key < 40_000; key++) {
      lock.set(key, true);
    }
    lock.set(39_999, false);
    assertThat(history().trueFlags.size()).isEqualTo(39_999);

    script.beginGap();
    script.endGap();
    assertThat(history().count("skip")).isOne();
    assertThat(history().count("resume")).isZero();
    assertThat(history().last(1)).containsExactly("keys missing");
  }

  @Test
  @ExpectedToFail(
      value = "Once a key has not fitted its table, a probe never again knows all its true keys",
      withExceptions = AssertionError.class)
  void aGapEndsOnceTooManyKeysHaveAllBeenLowered() {
    KeyedFlag lock = probe.keyedFlag("lock");
    for (boolean value : new boolean[] {true, false}) {
      for (int key = 0; key < 40_000; key++) {
        lock.set(key, value);
      }
    }
    script.beginGap();
    script.endGap();

    assertThat(history().count("resume")).isOne();
  }

  @Test
  void aGapCountsWhatItDropsAndRaisesTheTrueFlagsAgain() {
    Flag early = probe.flag("early");
    early.set(true);
    script.beginGap();
    early.set(false);
    probe.keyedFlag("late").set("x", true);
    probe.accept(new byte[] {1});
    probe.accept(new byte[0]);
    probe.acceptText(null);
    assertThat(history().last(1)).containsExactly("gap");

    script.endGap();
    assertThat(history().last(7))
        .containsExactly(
            "gap", "skip", "taint", "unstamped 2", "flag late", "raise late[x]", "resume");
    assertThat(history().position).isEqualTo(7);
  }

  @Test
  void aHistoryThatEndsInAGapDoesNotClaimToKnowItsFlags() {
    probe.flag("leader").set(true);
    script.beginGap();
    probe.close();

    assertThat(history().last(3)).containsExactly("gap", "skip", "closed");
  }

  @Test
  void aRestartLowersEveryFlag() {
    Flag leader = probe.flag("leader");
    leader.set(true);
    probe.keyedFlag("lock").set(1, true);
    script.seal();
    script.restart();
    leader.set(true);
    probe.keyedFlag("lock").set(1, true);

    assertThat(history().last(4))
        .containsExactly("sealed", "restart", "raise leader", "raise lock[1]");
  }

  @Test
  void theWallClockStartsUnknownAndNeverStepsBack() {
    probe.flag("x").set(true);
    assertThat(history().wall).isEqualTo(HistoryFormat.NO_WALL);

    script.setWall(500);
    script.setWall(-3);
    script.markAlive();
    assertThat(history().wall).isEqualTo(500);
  }

  private DecodedHistory history() {
    return DecodedHistory.of(script);
  }
}
