package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Work follows flags and their changes, not the number of watches. */
class ManyWatchesCostTest {
  private static final long MEMORY_BYTES = 32 << 20;
  private static final String CLASH = "lock[$k]@$a AND lock[$k]@$b";
  private static final int TEAMS = 8;
  private static final int KEYS = 50;

  /** Teams of three, which hand keys on with stamps. */
  private static final class Teams {
    final ScriptedRun run;
    final ScriptedProbe[] all = new ScriptedProbe[3 * TEAMS];
    private final Random random = new Random(1);
    private final int[] lastHolders = new int[KEYS];
    private long wallMicros;

    Teams(Stream<String> watches) {
      run = new ScriptedRun(MEMORY_BYTES, watches.toArray(String[]::new));
      Arrays.setAll(all, i -> run.open("t" + i / 3 + "-" + i % 3));
    }

    Teams handOn(int rounds) {
      for (int round = 0; round < rounds; round++) {
        for (int turn = 0; turn < 20 * KEYS; turn++) {
          int next = random.nextInt(all.length);
          send(all[lastHolders[turn % KEYS]], all[next]);
          all[next].setWall(++wallMicros);
          hold(next, turn % KEYS);
          lastHolders[turn % KEYS] = next;
        }
        ship();
      }
      return this;
    }

    void hold(int process, long key) {
      all[process].probe().keyedFlag("lock").set(key, true);
      all[process].probe().keyedFlag("lock").set(key, false);
    }

    void ship() {
      run.ship(all);
      run.settle();
    }

    void add(String watch) {
      run.checker.addWatch(new WatchSpec(watch, watch, null));
    }

    long diskBytes() {
      return run.checker.snapshot().finishAndSync().length + run.scratch.bytes();
    }

    List<String> detected() {
      return run.detections.stream().map(Detection::watch).toList();
    }
  }

  private static String between(int one, int other) {
    return CLASH + " AND $a IN t" + one + "-* AND $b IN t" + other + "-*";
  }

  private static Stream<String> allPairs() {
    return IntStream.range(0, TEAMS * TEAMS).mapToObj(i -> between(i / TEAMS, i % TEAMS));
  }

  private static void costAtMostTwice(Stream<String> many, String one) {
    Teams together = new Teams(many).handOn(10);
    Teams alone = new Teams(Stream.of(one)).handOn(10);
    assertThat(together.run.checker.effort()).isLessThan(2 * alone.run.checker.effort());
    assertThat(together.diskBytes()).isLessThan(2 * alone.diskBytes());
  }

  @Test
  void watchesThatDifferByInCostWhatOneDoes() {
    costAtMostTwice(allPairs(), CLASH);
  }

  @Test
  void soDoThoseOnNamedProcesses() {
    costAtMostTwice(
        IntStream.range(0, TEAMS * TEAMS)
            .mapToObj(i -> "lock[$k]@t%d-0 AND lock[$k]@t%d-1".formatted(i / TEAMS, i % TEAMS)),
        CLASH);
  }

  @Test
  void soDoThoseThatDifferByAClause() {
    costAtMostTwice(
        IntStream.range(1, 50).mapToObj(i -> CLASH + " WITHIN " + i + "ms"),
        CLASH + " WITHIN 50ms");
  }

  @Test
  void soDoThoseOnAKeyEach() {
    Teams many = new Teams(IntStream.range(0, KEYS).mapToObj(key -> CLASH.replace("$k", "" + key)));
    assertThat(many.handOn(10).run.checker.effort())
        .isLessThan(2 * new Teams(Stream.of(CLASH)).handOn(10).run.checker.effort());
  }

  @Test
  void teamsThatUseTheSameKeysApartShareNoMatcher() {
    Teams teams = new Teams(IntStream.range(0, TEAMS).mapToObj(i -> between(i, i)));
    Teams one = new Teams(Stream.of(between(0, 0)));
    for (Teams each : List.of(teams, one)) {
      for (int turn = 0; turn < 3_000; turn++) {
        int holder = turn % each.all.length;
        each.hold(holder, 1);
        send(each.all[holder], each.all[holder / 3 * 3 + (holder + 1) % 3]);
      }
      each.ship();
    }
    assertThat(teams.run.checker.pools()).isZero();
    assertThat(teams.run.checker.effort()).isLessThan(2 * TEAMS * one.run.checker.effort());
  }

  @Test
  void aWatchWhoseFlagsStayAsTheyAreGetsNoTurn() {
    Teams teams =
        new Teams(
            IntStream.range(0, 100)
                .mapToObj(
                    i ->
                        (i % 2 == 0 ? "f%d@t0-0 AND f%<d@t1-0" : "f%d[$k]@$a AND f%<d[$k]@$b")
                            .formatted(i)));
    IntStream.range(0, 100).forEach(i -> teams.all[0].probe().flag("f" + i));
    teams.all[0].probe().flag("f0").set(true);
    teams.handOn(1);
    teams.run.stepWithoutTime();
    long before = teams.run.checker.turnsTaken();

    teams.hold(0, 1);
    teams.all[3].probe().flag("f0").set(true);
    teams.run.ship(teams.all);
    teams.run.stepWithoutTime();

    assertThat(teams.run.checker.turnsTaken() - before).isOne();
    assertThat(teams.run.detections).hasSize(1);
  }

  @Test
  void whileOnePartHasNoIntervalTheFlagsOfTheOthersBringNoTurn() {
    var run = new ScriptedRun("rare@a AND NOT busy@b");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().flag("rare");
    b.probe().flag("busy").set(true);
    b.probe().flag("busy").set(false);
    run.sight(0, a, b);
    long before = run.checker.turnsTaken();

    for (int change = 0; change < 100; change++) {
      b.probe().flag("busy").set(change % 2 == 0);
      run.ship(b);
      run.stepWithoutTime();
    }
    assertThat(run.checker.turnsTaken()).isEqualTo(before);

    a.probe().flag("rare").set(true);
    run.ship(a);
    run.pass(0);
    assertThat(run.detections).hasSize(1);
  }

  @Test
  void watchesThatComeOneByOneCoverTheRunAndEndInOnePool() {
    Teams teams = new Teams(Stream.of());
    teams.hold(3, KEYS);
    teams.hold(6, KEYS);
    for (String watch : allPairs().toList()) {
      teams.add(watch);
      teams.ship();
    }
    teams.handOn(4);
    assertThat(teams.run.checker.pools()).isOne();

    teams.hold(9, KEYS + 1);
    teams.hold(10, KEYS + 1);
    teams.ship();
    assertThat(teams.detected()).containsExactly(between(1, 2), between(2, 1), between(3, 3));
  }

  @Test
  void aMemberThatJoinsFindsAPairThatItsPoolHadSettled() {
    Teams teams = new Teams(Stream.of(CLASH, between(0, 1)));
    teams.hold(0, 1);
    teams.hold(3, 1);
    teams.ship();
    teams.run.checker.addWatch(new WatchSpec("again", CLASH, 1_000L));
    IntStream.range(0, 4).forEach(round -> teams.ship());
    assertThat(teams.run.checker.pools()).isOne();

    for (int holder : new int[] {0, 3}) {
      teams.all[holder].setWall(2_000);
      teams.hold(holder, 1);
      teams.ship();
    }
    assertThat(teams.detected()).containsExactlyInAnyOrder(CLASH, between(0, 1), "again");
  }

  @Test
  void removingMembersLeavesTheOthersAloneAndAtLastFreesThePool() {
    Teams teams = new Teams(allPairs()).handOn(3);
    long before = teams.run.checker.effort();
    teams.run.checker.removeWatch(between(1, 2));
    teams.hold(3, KEYS);
    teams.hold(6, KEYS);
    teams.ship();
    assertThat(teams.detected()).containsExactly(between(2, 1));
    assertThat(teams.run.checker.effort() - before).isLessThan(before / 4);

    allPairs().forEach(teams.run.checker::removeWatch);
    assertThat(teams.run.checker.pools()).isZero();
  }

  @Test
  void aMemberWithNoRoomHoldsNoOtherUpAndLosesNothing() {
    Teams teams = new Teams(allPairs());
    teams.run.hasRoom = watch -> !watch.equals(between(0, 0));
    for (int key = 0; key < 1_000; key++) {
      teams.hold(0, key);
      teams.hold(1, key);
    }
    teams.ship();
    teams.hold(3, 1_000);
    teams.hold(4, 1_000);
    teams.ship();
    assertThat(teams.detected()).containsExactly(between(1, 1));

    teams.run.hasRoom = watch -> true;
    teams.run.settle();
    assertThat(teams.detected()).hasSize(1_001);
  }

  @Test
  void membersShareTheSearchForWhatCanBeTrimmed() {
    assertThat(effortOfASurvey(allPairs())).isLessThan(12 * effortOfASurvey(Stream.of(CLASH)));
  }

  private static long effortOfASurvey(Stream<String> watches) {
    Checker checker = new Teams(watches).handOn(3).run.checker;
    long before = checker.effort();
    NeedsSurvey survey = checker.survey(Long.MAX_VALUE);
    assertThat(Stream.generate(survey::step).limit(10_000).anyMatch(Objects::nonNull)).isTrue();
    return checker.effort() - before;
  }

  @Test
  void aMemberHasTheNearMissThatItHasAlone() {
    Insight alone = new Teams(Stream.of(between(1, 2))).handOn(1).run.explain(between(1, 2));
    Insight pooled = new Teams(allPairs()).handOn(1).run.explain(between(1, 2));

    assertThat(alone.excerpt()).isNotNull();
    assertThat(pooled).isEqualTo(alone);
  }
}
