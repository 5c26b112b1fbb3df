package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Holdup;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes hand locks on by messages, while some of them ship nothing for a long time. */
class LateHostTest {
  private static final String PAIR = "lock[$k]@$a AND lock[$k]@$b";
  private static final String[] KIN = {PAIR, PAIR + " AND $a IN p*", PAIR + " AND $a IN p1*"};
  private static final IntPredicate ONE_IN_THREE = process -> process % 3 == 0;
  private static final int PROCESSES = 30;
  private static final int KEYS = 100;
  private static final int TICKS = 400;
  private static final int TICK_MICROS = 10_000;
  private static final int MESSAGES_PER_TICK = 1_000;

  /** A unit of effort is about 5 ns, and indexing a byte takes about 10. */
  private static final int EFFORT_PER_BYTE = 2;

  @ParameterizedTest
  @CsvSource({
    "3, " + PAIR,
    "30, " + PAIR,
    "3, " + PAIR + " WITHIN 50ms",
    "3, " + PAIR + " FOR 1ms",
    "3, " + PAIR + " WHILE ALIVE",
    "3, " + PAIR + " AND lock[$k]@$c",
    "3, " + PAIR + " AND NOT moving[$k]@p1",
    "3, AT LEAST 2 lock[$k]@p*",
    "3, lock[7]@p1 AND lock[7]@p2",
    "3, lock[7]@p1 AND lock[7]@p3",
    "3, ALL lock[7]@p*"
  })
  void lateInputCostsAtMostTwiceWhatPunctualInputDoes(int oneLateIn, String condition) {
    long punctual = workOf(process -> false, condition);
    long late = workOf(process -> process % oneLateIn == 0, condition);

    assertThat(late).isLessThanOrEqualTo(2 * punctual);
  }

  private static long workOf(IntPredicate isLate, String... conditions) {
    var locks = new Locks(conditions);
    locks.play(TICKS / 10, process -> false);
    locks.play(TICKS * 8 / 10, isLate);
    locks.play(TICKS / 10, process -> false);
    locks.run.finish(List.of(), locks.all);
    locks.run.ship(locks.all);
    locks.run.settle();
    assertThat(locks.run.conclusions)
        .hasSameSizeAs(conditions)
        .allMatch(end -> end.gaps().isEmpty());
    assertThat(locks.run.detections).isEmpty();
    long bytes = Arrays.stream(locks.all).mapToLong(ScriptedProbe::length).sum();

    return locks.work() + EFFORT_PER_BYTE * bytes;
  }

  @Test
  void andSoItDoesBesideHundredsOfNarrowWatches() {
    String[] narrow =
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    "lock[%1$d]@p%2$d AND lock[%1$d]@p%3$d"
                        .formatted(i % KEYS, i % PROCESSES, (i + 1 + i / PROCESSES) % PROCESSES))
            .toArray(String[]::new);

    assertThat(workOf(ONE_IN_THREE, narrow))
        .isLessThanOrEqualTo(2 * workOf(process -> false, narrow));
  }

  @Test
  void hostsThatHaveLatelyPausedForAMomentAreWaitedForThatLong() {
    var locks = new Locks(PAIR);
    locks.play(10, process -> false);
    locks.play(40, ONE_IN_THREE);
    assertThat(locks.run.checker.hasLateHistory()).isTrue();

    locks.play(60, process -> false);
    locks.play(40, ONE_IN_THREE);
    assertThat(locks.run.checker.hasLateHistory()).isFalse();

    locks.play(20, ONE_IN_THREE);
    assertThat(locks.run.checker.hasLateHistory()).isTrue();
  }

  enum Upset {
    RESTORE(
        run ->
            run.restore(run.checker.snapshot().finishAndSync(), run.scratch, Locks.MEMORY_BYTES)),
    SPLIT(
        run ->
            run.checker
                .watchNames()
                .forEach(name -> run.checker.addWatch(new WatchSpec(name, name, null), 0, 2)));

    final Consumer<ScriptedRun> action;

    Upset(Consumer<ScriptedRun> action) {
      this.action = action;
    }
  }

  @ParameterizedTest
  @CsvSource({"RESTORE, 1", "RESTORE, 3", "SPLIT, 1", "SPLIT, 3"})
  void aScoutGoesOnWhereItWas(Upset upset, int kin) {
    var locks = new Locks(Arrays.copyOf(KIN, kin));
    locks.play(TICKS / 10, process -> false);
    long before = locks.run.checker.effort();
    locks.play(TICKS, ONE_IN_THREE);
    long outage = locks.run.checker.effort() - before;

    upset.action.accept(locks.run);
    before = locks.run.checker.effort();
    locks.overlapOnTenKeys();
    locks.play(20, ONE_IN_THREE);

    assertThat(locks.run.detections.stream().map(Detection::watch).distinct()).hasSize(kin);
    assertThat(locks.run.checker.effort() - before).isLessThan(outage / 4);
  }

  @Test
  void historiesThatMissedSomePagesDoNotWaitBehindAHostThatReturns() {
    var locks = new Locks("alarm@p1");
    locks.play(TICKS / 10, process -> false);
    locks.play(TICKS, ONE_IN_THREE);
    locks.play(TICKS / 4, process -> true);
    locks.all[1].probe().flag("alarm").set(true);

    locks.run.ship(locks.all);
    locks.run.stepWithoutTime();
    locks.run.stepWithoutTime();

    assertThat(locks.run.detections).hasSize(1);
    assertThat(locks.run.checker.hasLateHistory()).isTrue();
  }

  /** Each lock goes from holder to holder by way of a third process. */
  private static final class Locks {
    static final long MEMORY_BYTES = 64 << 20;

    final ScriptedRun run;
    final ScriptedProbe[] all = new ScriptedProbe[PROCESSES];
    private final SplittableRandom random = new SplittableRandom(1);
    private final ScriptedProbe[] holders = new ScriptedProbe[KEYS];
    private long tick;

    Locks(String... conditions) {
      run = new ScriptedRun(MEMORY_BYTES, conditions);
      Arrays.setAll(all, i -> run.openLive("p" + i, "host" + i));
      run.goBy(Clocks.EXACT);
      all[1].probe().keyedFlag("moving");
      Arrays.setAll(holders, key -> all[key % PROCESSES]);
    }

    /** The watches' effort, and that of decoding again. */
    long work() {
      return run.checker.effort() + EFFORT_PER_BYTE * run.checker.bytesReadAgain();
    }

    void overlapOnTenKeys() {
      for (int key = 0; key < 10; key++) {
        all[1].probe().keyedFlag("lock").set(KEYS + key, true);
        all[2].probe().keyedFlag("lock").set(KEYS + key, true);
      }
    }

    void play(int ticks, IntPredicate isLate) {
      for (int left = ticks; left > 0; left--) {
        tick++;
        for (int i = 0; i < MESSAGES_PER_TICK; i++) {
          ScriptedProbe to = any();
          if (i % 20 > 0) {
            ScriptedRun.send(any(), to);
          } else {
            handOn(to, tick * TICK_MICROS + (long) i * TICK_MICROS / MESSAGES_PER_TICK);
          }
        }
        IntStream.range(0, PROCESSES).filter(isLate.negate()).forEach(i -> run.ship(all[i]));
        run.pass(TICK_MICROS * 1_000L);
      }
    }

    private void handOn(ScriptedProbe to, long wallMicros) {
      for (ScriptedProbe each : all) {
        each.setWall(wallMicros);
      }
      int key = random.nextInt(KEYS);
      ScriptedProbe between = any();
      holders[key].probe().keyedFlag("lock").set(key, false);
      ScriptedRun.send(holders[key], between);
      ScriptedRun.send(between, to);
      to.probe().keyedFlag("lock").set(key, true);
      holders[key] = to;
    }

    private ScriptedProbe any() {
      return all[random.nextInt(PROCESSES)];
    }
  }

  @Test
  void watchesThatShareAMatcherAreOnTimeToo() {
    var run = new ScriptedRun(1 << 20, PAIR + " AND $a IN a*", PAIR + " AND $a IN b*", PAIR);
    ScriptedProbe[] all = {run.open("a"), run.open("b"), run.open("late")};
    all[2].probe().flag("busy").set(true);
    for (ScriptedProbe holder : List.of(all[0], all[1])) {
      ScriptedRun.send(all[2], holder);
      holder.probe().keyedFlag("lock").set("k", true);
      run.sight(0, holder);
    }
    assertThat(run.detections).hasSize(3);

    run.sight(0, all);

    assertThat(run.detections).hasSize(3);
  }

  /** A count waits at a later match for p1, whose hold the scout then passes over. */
  @Test
  void aCountThatWasPendingStillReportsItsFirstMatch() {
    var run = new ScriptedRun(1 << 20, "AT LEAST 2 lock[$k]@p*");
    ScriptedProbe[] p =
        IntStream.range(0, 4).mapToObj(i -> run.openLive("p" + i)).toArray(ScriptedProbe[]::new);
    ScriptedProbe late = run.openLive("late");
    run.goBy(Clocks.EXACT);
    run.ship(p[1], late);
    IntStream.range(0, 100).forEach(i -> late.probe().flag("busy").set(i % 2 == 0));
    ScriptedRun.send(late, p[1]);
    for (int i = 0; i < p.length; i++) {
      p[i].setWall(10L * (i + 1));
      if (i >= 2) {
        ScriptedRun.send(p[0], p[i]);
      }
      hold(p[i], "k");
    }
    run.sight(100, p[0], p[2], p[3]);
    run.sight(100, p[1]);

    run.sight(100, late);

    assertThat(run.detections)
        .flatMap(found -> found.cut().stream().map(CutEntry::process).toList())
        .containsExactly("p0", "p1");
  }

  private static void hold(ScriptedProbe holder, String key) {
    holder.probe().keyedFlag("lock").set(key, true);
    holder.probe().keyedFlag("lock").set(key, false);
  }

  @Nested
  class AfterALongOutageOfTwoHosts {
    private static final int TICKS_ON_TIME = 50;

    private final ScriptedRun run = new ScriptedRun(Locks.MEMORY_BYTES, PAIR);
    private final ScriptedProbe punctual = run.openLive("punctual", "host1");
    private final ScriptedProbe back = run.openLive("back", "host2");
    private final ScriptedProbe away = run.openLive("away", "host3");

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void aMatchOfTheOneThatIsBackIsOnTime(int holdsMeanwhile) {
      playOutage(holdsMeanwhile);

      run.ship(back);
      IntStream.range(0, TICKS_ON_TIME).forEach(tick -> run.pass(TICK_MICROS * 1_000L));

      assertThat(run.detections).hasSize(1);
    }

    @Test
    void evenIfTheOtherKeepsShippingALittle() {
      int shipped = playOutage(1);

      run.ship(back);
      for (int tick = 1; tick <= TICKS_ON_TIME; tick++) {
        run.ship(away.id(), Arrays.copyOf(away.bytes(), shipped + 10 * tick));
        run.pass(TICK_MICROS * 1_000L);
      }

      assertThat(run.checker.hasLateHistory()).isTrue();
      assertThat(run.detections).hasSize(1);
    }

    /** Returns how much the host that stays away had shipped. */
    private int playOutage(int holds) {
      List.of(back, away).forEach(each -> each.probe().flag("started").set(true));
      run.ship(punctual, back, away);
      int shipped = away.bytes().length;
      ScriptedProbe hearer = run.openLive("hearer", "host1");
      IntStream.range(0, 2_000).forEach(i -> back.probe().flag("busy").set(i % 2 == 0));
      back.probe().keyedFlag("lock").set("k", true);
      ScriptedRun.send(back, punctual);
      IntStream.range(0, 1_000).forEach(i -> away.probe().flag("busy").set(i % 2 == 0));
      ScriptedRun.send(away, hearer);
      IntStream.range(0, holds).forEach(i -> hold(hearer, "own"));
      punctual.probe().keyedFlag("lock").set("k", true);
      run.ship(punctual, hearer);
      IntStream.range(0, 600).forEach(tick -> run.pass(TICK_MICROS * 1_000L));
      assertThat(run.detections).isEmpty();
      return shipped;
    }
  }

  @Nested
  class WhileAHistoryIsLate {
    private final ScriptedRun run = new ScriptedRun(1 << 20, PAIR);
    private final ScriptedProbe a = run.open("a");
    private final ScriptedProbe b = run.open("b");
    private final ScriptedProbe late = run.open("late");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMatchThatItCannotAffectIsOnTimeAndIsReportedOnce(boolean restored) {
      handOverByWayOf(late, "another key", true);
      run.sight(0, a, b);
      if (restored) {
        run.restore(run.checker.snapshot().finishAndSync(), run.scratch);
      }
      overlap();
      run.sight(0, a, b);
      assertThat(intervals()).containsExactly(1L, 1L);

      run.conclude(a, b, late);

      assertThat(run.detections).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatMayNotBeTheEarliestWaits(boolean ordered) {
      handOverByWayOf(late, "k", ordered);
      ScriptedRun.send(b, a);
      ScriptedRun.send(a, b);
      overlap();
      run.sight(0, a, b);
      assertThat(run.detections).isEmpty();

      run.sight(0, late);

      assertThat(intervals()).containsExactly(ordered ? 2L : 1L, ordered ? 2L : 1L);
    }

    @Test
    void theCheckerTellsALateHostFromUnreadHistoryAndFromASlowWatch() {
      run.ship(late);
      handOverByWayOf(late, "k", true);
      run.sight(0, a, b);
      assertThat(run.checker.holdup(1))
          .isEqualTo(new Holdup(Holdup.Cause.HOST, List.of("late"), 1));

      run.sight(0, late);
      IntStream.range(0, 50_000).forEach(key -> hold(a, "k" + key));
      run.ship(a);
      assertThat(run.checker.holdup(1)).isEqualTo(new Holdup(Holdup.Cause.CPU, List.of(), 1));

      run.settle();
      run.checker.addWatch(new WatchSpec("new", "AT LEAST 2 lock[$k]@*", null));
      run.stepWithoutTime();
      assertThat(run.checker.holdup(1))
          .isEqualTo(new Holdup(Holdup.Cause.WATCH, List.of("new"), 1));
    }

    @Test
    void oneThatWaitedOnlyForASecondLateHistoryComesWithThat() {
      ScriptedProbe second = run.open("second");
      handOverByWayOf(late, "another key", true);
      ScriptedRun.send(b, a);
      handOverByWayOf(second, "k", false);
      run.sight(0, a, b);
      assertThat(run.detections).isEmpty();

      run.sight(0, second);

      assertThat(intervals()).containsExactly(1L, 1L);
    }

    /** Either way, the go-between's stamp is later than the first holder's end. */
    private void handOverByWayOf(ScriptedProbe between, String key, boolean ordered) {
      hold(a, key);
      if (ordered) {
        ScriptedRun.send(a, between);
      }
      for (int i = 0; i < 1000 * between.id(); i++) {
        between.probe().flag("busy").set(i % 2 == 0);
      }
      ScriptedRun.send(between, b);
      hold(b, key);
    }

    private void overlap() {
      ScriptedRun.send(b, a);
      List.of(a, b).forEach(each -> each.probe().keyedFlag("lock").set("k", true));
    }

    private List<Long> intervals() {
      return run.detections.stream()
          .flatMap(found -> found.cut().stream())
          .map(CutEntry::interval)
          .toList();
    }
  }
}
