package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Legal watches whose work outgrows their history, or that wait for a bystander. */
class SlowWatchesTest {
  private static final long MEMORY_BYTES = 16 << 20;

  @Test
  void aCountOverGroupsThatNeverTalkTakesLinearWork() {
    assertThat(effortOfTwoGroups("up", 80)).isLessThan(8 * effortOfTwoGroups("up", 20));
  }

  @Test
  void soDoesOneBesideAnotherFlag() {
    assertThat(effortOfTwoGroups("busy", 80)).isLessThan(8 * effortOfTwoGroups("busy", 20));
  }

  @Test
  void aCountOverSuchGroupsCostsNoMoreAsABacklog() {
    assertThat(effortOfSightingEvery(500)).isLessThan(3 * effortOfSightingEvery(50));
  }

  @Test
  void fourTimesTheTermsTakeLinearWork() {
    assertThat(effortOfTerms("f0@b", 2_000)).isLessThan(8 * effortOfTerms("f0@b", 500));
  }

  @Test
  void soDoTheyBesideACount() {
    String count = "AT LEAST 2 f0@*";
    assertThat(effortOfTerms(count, 2_000)).isLessThan(8 * effortOfTerms(count, 500));
  }

  @Test
  void twiceTheVariablesTakeAtMostTwentyTimesTheWork() {
    assertThat(effortOfVariables(8)).isLessThan(20 * effortOfVariables(4));
  }

  @Test
  void everyWayToGiveEachVariableAHolderIsStillFound() {
    int found = 0;
    var random = new Random(1);
    for (int trial = 0; trial < 30; trial++) {
      var run = new ScriptedRun(MEMORY_BYTES, flagsOnVariables(5));
      ScriptedProbe[] all = open(run, 6);
      boolean[][] holds = new boolean[5][all.length];
      for (int flag = 0; flag < holds.length; flag++) {
        for (int process = 0; process < all.length; process++) {
          holds[flag][process] = random.nextInt(5) < 2;
          all[process].probe().flag("f" + flag).set(holds[flag][process]);
        }
      }
      run.conclude(all);
      assertThat(run.detections).hasSize(assignments(holds, 0, 0));
      found += run.detections.size();
    }
    assertThat(found).isGreaterThan(30);
  }

  private static int assignments(boolean[][] holds, int flag, int taken) {
    return flag == holds.length
        ? 1
        : IntStream.range(0, holds[flag].length)
            .filter(process -> holds[flag][process] && (taken >> process & 1) == 0)
            .map(process -> assignments(holds, flag + 1, taken | 1 << process))
            .sum();
  }

  private static String flagsOnVariables(int variables) {
    return IntStream.range(0, variables)
        .mapToObj(i -> "f" + i + "@$v" + i)
        .collect(joining(" AND "));
  }

  @Test
  @ExpectedToFail(
      value = "the records that are yet to come may have carried the end to the start",
      withExceptions = AssertionError.class)
  void aSenderWhoseShipperIsAwayDelaysNoMatchOfOthers() {
    var run = new ScriptedRun("up@a AND up@b");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    ScriptedProbe away = run.openLive("away");
    run.sight(1, a, b, away);
    a.probe().flag("up").set(true);
    a.probe().flag("up").set(false);
    for (int change = 0; change < 5; change++) {
      away.probe().flag("busy").set(change % 2 == 0);
    }
    send(away, b);
    b.probe().flag("up").set(true);
    run.sight(5_000_000, a, b);
    int whileAway = run.detections.size();

    run.sight(6_000_000, a, b, away);
    requireDetections(run, 1);
    assertThat(whileAway).isOne();
  }

  /** In each of two groups, three processes take turns. So three never hold at once. */
  private static long effortOfTwoGroups(String beside, int turns) {
    var run = new ScriptedRun(MEMORY_BYTES, "AT LEAST 3 up@* AND " + beside + "@p0");
    ScriptedProbe[] all = open(run, 6);
    for (int turn = 0; turn < turns; turn++) {
      for (int holder = 0; holder < all.length; holder++) {
        all[holder].probe().flag("up").set(true);
        all[holder].probe().flag("busy").set(true);
        all[holder].probe().flag("busy").set(false);
        all[holder].probe().flag("up").set(false);
        send(all[holder], all[holder / 3 * 3 + (holder + 1) % 3]);
      }
    }
    return effortToRuleOut(run, all);
  }

  /**
   * Two processes take turns, a third never talks, and a fourth is idle. In the end all hold the
   * flag.
   */
  private static long effortOfSightingEvery(int period) {
    int turns = 500;
    var run = new ScriptedRun(MEMORY_BYTES, "AT LEAST 3 up@*");
    ScriptedProbe[] all = {
      run.openLive("a"), run.openLive("b"), run.openLive("c"), run.openLive("d")
    };
    for (int turn = 0; turn <= turns; turn++) {
      for (int holder = 0; holder < all.length; holder++) {
        all[holder].setWall(1_000L * turn);
        all[holder].probe().flag("up").set(holder < 3 || turn == turns);
        all[holder].probe().flag("up").set(turn == turns);
        if (holder < 2 && turn < turns) {
          send(all[holder], all[1 - holder]);
        }
      }
      if (turn % period == 0) {
        run.sight(1_000L * turn + 1, all);
      }
    }
    requireDetections(run, 1);
    return run.checker.effort();
  }

  /** Eight processes hold all flags but the last two, which only the first process raises. */
  private static long effortOfVariables(int variables) {
    var run = new ScriptedRun(MEMORY_BYTES, flagsOnVariables(variables));
    ScriptedProbe[] all = open(run, 8);
    for (ScriptedProbe probe : all) {
      for (int flag = 0; flag < variables; flag++) {
        probe.probe().flag("f" + flag).set(flag < variables - 2 || probe == all[0]);
      }
    }
    return effortToRuleOut(run, all);
  }

  /** Two processes raise every flag once, which is one match. */
  private static long effortOfTerms(String first, int terms) {
    var run =
        new ScriptedRun(
            MEMORY_BYTES,
            IntStream.range(1, terms)
                .mapToObj(i -> "f" + i + "@a")
                .collect(joining(" AND ", first + " AND ", "")));
    ScriptedProbe[] both = {run.open("a"), run.open("b")};
    for (ScriptedProbe probe : both) {
      IntStream.range(0, terms).forEach(i -> probe.probe().flag("f" + i).set(true));
    }
    run.conclude(both);
    requireDetections(run, 1);
    return run.checker.effort();
  }

  private static ScriptedProbe[] open(ScriptedRun run, int processes) {
    return IntStream.range(0, processes)
        .mapToObj(i -> run.open("p" + i))
        .toArray(ScriptedProbe[]::new);
  }

  private static long effortToRuleOut(ScriptedRun run, ScriptedProbe... all) {
    run.conclude(all);
    requireDetections(run, 0);
    return run.checker.effort();
  }

  private static void requireDetections(ScriptedRun run, int count) {
    if (run.detections.size() != count) {
      throw new IllegalStateException("the script gave " + run.detections);
    }
  }
}
