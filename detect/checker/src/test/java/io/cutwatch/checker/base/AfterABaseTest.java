package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.management.ThreadMXBean;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.TermCount;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a checker makes of the plain flags in a base's cut. */
class AfterABaseTest extends ScriptedBases {
  @Test
  void aLateWatchCountsTheIntervalsOfEveryLife() {
    ScriptedProbe a = open("a");
    a.probe().flag("never");
    checker.addWatch(new WatchSpec("w", "never@a", null));
    for (int life = 0; life < 3; life++) {
      blink(a, "again" + life, 100);
      a.restart();
    }
    Base base = makeBase();
    assertThat(base.cutoff(a.id()).position()).isGreaterThan(500);
    checker = checkerAt(base);

    checker.addWatch(new WatchSpec("late", "again0@a", null));
    a.probe().flag("again2").set(true);
    a.probe().flag("again2").set(false);
    catchUp();

    assertThat(detections).flatMap(Detection::cut).map(CutEntry::interval).containsExactly(301L);
  }

  @Test
  void theRaisesOfASecondThreadAreCountedAcrossABase() throws InterruptedException {
    KeyedFlag lock = open("a").probe().keyedFlag("lock");
    var watch = new WatchSpec("w", "lock[$k]@$a AND lock[$k]@$b", null);
    checker.addWatch(watch);
    holdTwice(lock, 300);
    checker = checkerAt(makeBase());
    checker.addWatch(watch);
    holdTwice(lock, 5);
    catchUp();

    assertThat(checker.progress("w").terms()).map(TermCount::raisedTwice).containsOnly(305L);
  }

  private static void holdTwice(KeyedFlag lock, int times) throws InterruptedException {
    for (int time = 0; time < times; time++) {
      lock.set(7, true);
      Thread second = new Thread(() -> lock.set(7, true));
      second.start();
      second.join();
      lock.set(7, false);
    }
  }

  @Test
  void aLateWatchCountsTheIntervalsOfANegatedFlag() {
    ScriptedProbe a = open("a");
    a.probe().flag("never");
    checker.addWatch(new WatchSpec("w", "never@a", null));
    for (int life = 0; life < 3; life++) {
      blink(a, "busy", 100);
      a.restart();
    }
    blink(a, "busy", 100);
    checker = checkerAt(makeBase());

    checker.addWatch(new WatchSpec("late", "NOT busy@a", null));
    catchUp();

    assertThat(detections).flatMap(Detection::cut).map(CutEntry::interval).containsExactly(404L);
  }

  /** The third life never begins. Each of the others has 100 holds, and one more pause. */
  @ParameterizedTest
  @CsvSource({"busy@a, 301", "NOT busy@a, 303"})
  void aLateWatchCountsTheIntervalsOfLivesThatInherit(String condition, long number) {
    ScriptedProbe parent = open("parent");
    ScriptedProbe a = fork("a", parent);
    a.probe().flag("never");
    checker.addWatch(new WatchSpec("w", "never@a", null));
    blink(a, "busy", 100);
    a.restartAfter(parent.probe().stamp());
    blink(a, "busy", 100);
    a.restartAfter(null);
    a.restartAfter(parent.probe().stamp());
    blink(a, "busy", 100);
    blink(a, "other", 20);
    checker = checkerAt(makeBase());

    checker.addWatch(new WatchSpec("late", condition, 1L));
    a.setWall(2);
    a.probe().flag("busy").set(true);
    catchUp();

    assertThat(detections)
        .flatMap(Detection::cut)
        .singleElement()
        .returns(number, CutEntry::interval)
        .returns(false, CutEntry::intervalIsBound);
  }

  @Test
  void aBoundOnAForkedChildsNumberIsAtLeastOne() {
    ScriptedProbe a = fork("a", open("parent"));
    a.probe().flag("never");
    checker.addWatch(new WatchSpec("w", "never@a", null));
    dropRecords(a);
    blink(a, "busy", 100);
    checker = checkerAt(makeBase());

    checker.addWatch(new WatchSpec("late", "NOT busy@a", null));
    catchUp();

    assertThat(detections).flatMap(Detection::cut).map(CutEntry::interval).containsExactly(1L);
  }

  @Test
  void aLatecomerMatchesTheTrimmedFirstIntervalOfAForkedChild() {
    var watch = new WatchSpec("w", "leader@$x AND leader@$y", null);
    checker.addWatch(watch);
    ScriptedProbe parent = open("parent");
    blink(parent, "busy", 1);
    blink(fork("idle", parent), "busy", 20);
    blink(fork("child", parent), "leader", 20);
    checker = checkerAt(makeBase());

    checker.addWatch(watch);
    open("late").probe().flag("leader").set(true);
    catchUp();

    assertThat(detections)
        .flatMap(Detection::cut)
        .extracting(CutEntry::process, CutEntry::interval, CutEntry::from)
        .containsExactly(tuple("child", 1L, 2L), tuple("late", 1L, 1L));
  }

  @Test
  void aForkedChildIsNoLatecomer() {
    var watch = new WatchSpec("w", "leader@$x AND leader@$y", null);
    checker.addWatch(watch);
    ScriptedProbe parent = open("parent");
    blink(parent, "leader", 20);
    ScriptedProbe child = fork("child", parent);
    blink(child, "busy", 20);
    checker = checkerAt(makeBase());

    checker.addWatch(watch);
    child.probe().flag("leader").set(true);
    catchUp();

    assertThat(detections).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void trimmedChangesAfterACloseHideNoMatch(int lives) {
    assertThat(matchesAfterTrimmed(lives, true, AfterABaseTest::changeAfterTheClose)).isOne();
  }

  @Test
  void aTrimmedGapThatNoStartHasHeardOfHidesNoMatch() {
    assertThat(matchesAfterTrimmed(1, false, AfterABaseTest::dropRecords)).isOne();
  }

  @Test
  void norDoManyThatAnotherProcessHasHeardOf() {
    assertThat(matchesAfterTrimmed(12, false, AfterABaseTest::dropRecords)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void aTrimmedGapThatAStartFollowsMayHideAnEnd(int gaps) {
    assertThat(matchesAfterTrimmed(gaps, true, AfterABaseTest::dropRecords)).isZero();
  }

  /** The news of that gap is in no prelude, and the gap may have had the end's stamp. */
  @Test
  void aLateMessageFromBetweenManyTrimmedGapsMayBringAnEnd() {
    assertThat(matchesOnceBHearsOfGap(3, false)).isZero();
  }

  /** A base does not say which of the older gaps the stamp came after. */
  @Test
  void soMayOneFromBeforeThemAll() {
    assertThat(matchesOnceBHearsOfGap(0, false)).isZero();
    assertThat(checker.progress("w").gaps()).anyMatch(Gap::lost);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 15})
  void noTrimmedGapHidesAnOverlapInRealTime(int heardOf) {
    assertThat(matchesOnceBHearsOfGap(heardOf, true)).isOne();
  }

  /** By its Lamport time, the end of a's interval can be in any of p's gaps but the first two. */
  private int matchesOnceBHearsOfGap(int heardOf, boolean overlapping) {
    checker.addWatch(new WatchSpec("w", "up@a AND up@b", null));
    ScriptedProbe a = openLive("a");
    ScriptedProbe b = openLive("b");
    ScriptedProbe p = open("p");
    ScriptedProbe relay = open("relay");
    blink(a, "busy", 50);
    a.probe().flag("up").set(true);
    List<byte[]> stamps = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      blink(p, "busy", 20);
      dropRecords(p);
      relay.probe().accept(p.probe().stamp());
      stamps.add(relay.probe().stamp());
    }
    blink(b, "busy", 100);
    checker = checkerAt(makeBase());

    checker.addWatch(new WatchSpec("w", "up@a AND up@b", null));
    b.setWall(2);
    a.setWall(overlapping ? 3 : 1);
    a.probe().flag("up").set(false);
    b.probe().accept(stamps.get(heardOf));
    b.probe().flag("up").set(true);
    catchUp();
    return detections.size();
  }

  /** After each of p's faults a relay hears from it. Then b overlaps an old interval of a. */
  private int matchesAfterTrimmed(int faults, boolean tellsB, Consumer<ScriptedProbe> fault) {
    checker.addWatch(new WatchSpec("w", "up@a AND up@b", null));
    ScriptedProbe a = open("a");
    ScriptedProbe b = open("b");
    ScriptedProbe p = open("p");
    ScriptedProbe relay = open("relay");
    a.probe().flag("up").set(true);
    for (int i = 0; i < faults; i++) {
      blink(p, "busy", 20);
      fault.accept(p);
      relay.probe().accept(p.probe().stamp());
    }
    if (tellsB) {
      b.probe().accept(relay.probe().stamp());
    }
    blink(b, "busy", 20);
    Base base = makeBase();
    assertThat(base.cutoff(p.id()).position()).isGreaterThan(40L * faults);

    checker = checkerAt(base);
    checker.addWatch(new WatchSpec("w", "up@a AND up@b", null));
    a.probe().flag("up").set(false);
    b.probe().flag("up").set(true);
    catchUp();
    return detections.size();
  }

  private static void dropRecords(ScriptedProbe process) {
    process.beginGap();
    blink(process, "busy", 1);
    process.endGap();
    blink(process, "busy", 1);
  }

  private static void changeAfterTheClose(ScriptedProbe process) {
    Flag busy = process.probe().flag("busy");
    process.probe().close();
    busy.set(true);
    process.seal();
    process.restart();
  }

  @Test
  void aLatecomerOfAKeyMatchesThoughPartOfItsOwnHistoryWasTrimmed() {
    var watch = new WatchSpec("w", "lock[$k]@$x AND lock[$k]@$y", null);
    checker.addWatch(watch);
    ScriptedProbe a = open("a");
    ScriptedProbe late = open("late");
    a.probe().keyedFlag("lock").set(1, true);
    a.probe().keyedFlag("lock").set(1, false);
    blink(a, "busy", 20);
    blink(late, "busy", 20);
    Base base = makeBase();
    assertThat(base.cutoffs()).hasSize(2).allMatch(at -> at.position() > 20);

    checker = checkerAt(base);
    checker.addWatch(watch);
    late.probe().keyedFlag("lock").set(1, true);
    catchUp();

    assertThat(detections).flatMap(Detection::cut).map(CutEntry::interval).containsExactly(1L, 1L);
  }

  @Test
  void latecomersDoNotGoThroughEachOther() {
    int workers = 3_000;
    checker.addWatch(new WatchSpec("w", "ready@$w AND stopping@boss", null));
    ScriptedProbe boss = open("boss");
    boss.probe().flag("stopping");
    for (int i = 0; i < workers; i++) {
      ScriptedProbe worker = open("w" + i);
      worker.probe().flag("ready").set(true);
      boss.probe().accept(worker.probe().stamp());
    }
    Base base = makeBase();
    assertThat(base.cutoffs()).filteredOn(at -> at.lastEvent() > 0).hasSize(workers);
    long before = allocatedBytes();

    checker.rebase(KeptBases.of(base));
    catchUp();

    // A look at a pair with no match costs no effort, but it boxes a history's id.
    assertThat(allocatedBytes() - before).isLessThan(10_000L * workers);
    assertThat(detections).isEmpty();
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
