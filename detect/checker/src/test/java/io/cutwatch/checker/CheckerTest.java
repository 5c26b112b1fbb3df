package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.TermCount;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that the generated scenarios of the {@code properties} module do not reach. */
class CheckerTest {
  private static final String FIXED = "up@a AND up@b";
  private static final String VARIABLE = "up@$x AND up@$y";

  @ParameterizedTest
  @ValueSource(strings = {FIXED, VARIABLE})
  void concludesOnlyOnceAListedHistoryHasArrived(String condition) {
    ScriptedRun run = new ScriptedRun(condition);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().flag("up").set(true);
    run.ship(b);
    b.probe().flag("up").set(true);
    run.finish(List.of(), a, b);
    run.ship(a);
    run.settle();
    assertThat(run.conclusions).isEmpty();
    assertThat(run.checker.progress(condition).gaps())
        .singleElement()
        .matches(gap -> gap.process().equals("b") && !gap.lost());

    run.ship(b);
    run.settle();
    assertThat(run.detections).hasSize(1);
    assertThat(run.conclusions).singleElement().matches(last -> last.gaps().isEmpty());
  }

  @Test
  void aWatchsProgressHasNoCopyOfTheRunsGaps() {
    ScriptedRun run = new ScriptedRun(FIXED);
    List<String> roster =
        Stream.concat(Stream.of("a", "b"), IntStream.range(2, 100_000).mapToObj(i -> "p" + i))
            .toList();
    run.checker.factsChanged(new RunFacts(2, roster, false, List.of(), List.of(), List.of()));
    run.settle();
    assertThat(run.checker.progress(FIXED).gaps().size()).isGreaterThan(roster.size());

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    run.checker.progress(FIXED);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(roster.size());
  }

  /** The second turn is too long, in Lamport time, to be noted in a word. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSleeperOverlapsATurnNearAVeryLongOne(int overlapped) {
    ScriptedRun run = new ScriptedRun("lock[$k]@$x AND lock[$k]@$y");
    ScriptedProbe a = run.open("a");
    ScriptedProbe clock = run.open("clock");
    ScriptedProbe sleeper = run.open("sleeper");
    for (int turn = 1; turn <= 4; turn++) {
      a.probe().keyedFlag("lock").set(7, true);
      if (turn == overlapped) {
        send(a, sleeper);
      }
      for (int tick = 0; turn == 2 && tick < 600_000; tick++) {
        clock.probe().flag("tick").set(tick % 2 == 0);
      }
      send(clock, a);
      a.probe().keyedFlag("lock").set(7, false);
    }
    run.ship(a, clock);
    run.settle();
    sleeper.probe().keyedFlag("lock").set(7, true);
    run.conclude(a, clock, sleeper);
    assertThat(run.detections).hasSize(1);
    assertThat(run.detections.get(0).cut())
        .map(CutEntry::interval)
        .containsExactly((long) overlapped, 1L);
  }

  @Test
  void concludesWithAGapOnceALateListedHistoryIsAbandoned() {
    ScriptedRun run = new ScriptedRun(FIXED);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().flag("up").set(true);
    run.finish(List.of(new RunFacts.Loss(b.id(), "b", "abandoned")), a, b);
    run.ship(a);
    run.settle();
    assertThat(run.conclusions.get(0).gaps())
        .singleElement()
        .matches(gap -> gap.process().equals("b") && gap.lost());
  }

  /** A checker that starts after the loss hears of it before it meets the lost history's id. */
  @ParameterizedTest
  @ValueSource(strings = {FIXED, VARIABLE})
  void anAbandonedHostReleasesLaterMatchesForAFreshChecker(String condition) {
    ScriptedRun run = new ScriptedRun(condition);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    ScriptedProbe relay = run.open("relay");
    a.probe().flag("up").set(true);
    a.probe().flag("up").set(false);
    send(a, relay);
    send(relay, b);
    b.probe().flag("up").set(true);
    a.probe().flag("up").set(true);
    run.finish(List.of(new RunFacts.Loss(null, Gap.WHOLE_RUN, "host abandoned")), a, b);
    run.ship(a, b);
    run.settle();
    assertThat(run.detections).hasSize(1);
    assertThat(run.detections.get(0).cut()).map(CutEntry::interval).containsExactly(2L, 1L);
    assertThat(run.detections.get(0).afterGaps()).isNotEmpty().allMatch(Gap::lost);
  }

  /** The relay passed on nothing of the first interval, but only its history can show that. */
  @ParameterizedTest
  @CsvSource({FIXED + ", true", FIXED + ", false", VARIABLE + ", true", VARIABLE + ", false"})
  void aLossWaitsForWhatTheStoresHold(String condition, boolean named) {
    ScriptedRun run = new ScriptedRun(condition);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    ScriptedProbe relay = run.open("relay");
    for (int change = 0; change < 5; change++) {
      a.probe().flag("up").set(change != 1);
      relay.probe().flag("other").set(change % 2 == 0);
    }
    send(relay, b);
    b.probe().flag("up").set(true);
    var loss =
        named
            ? new RunFacts.Loss(relay.id(), "relay", "abandoned")
            : new RunFacts.Loss(null, Gap.WHOLE_RUN, "host abandoned");
    run.finish(List.of(loss), a, b);
    run.ship(a, b);
    run.checker.storesHold(Map.of(relay.id(), (long) relay.bytes().length));
    run.settle();
    assertThat(run.detections).isEmpty();
    assertThat(run.conclusions).isEmpty();

    run.ship(relay);
    run.settle();
    assertThat(run.detections.get(0).cut()).map(CutEntry::interval).containsExactly(1L, 1L);
    assertThat(run.conclusions).singleElement().matches(Conclusion::isFinal);
  }

  /** The interval ends at time 2, and whatever the relay heard is older than the relay's stamp. */
  @ParameterizedTest
  @CsvSource({"2, 1", "3, 0"})
  void aMissingHistoryHoldsUpOnlyEndsBeforeItsStamp(int stampTime, int foundEach) {
    ScriptedRun run = new ScriptedRun(FIXED, VARIABLE);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    ScriptedProbe relay = run.open("relay");
    a.probe().flag("up").set(true);
    a.probe().flag("up").set(false);
    for (int time = 1; time <= stampTime; time++) {
      relay.probe().flag("other").set(time % 2 == 1);
    }
    send(relay, b);
    b.probe().flag("up").set(true);
    run.ship(a, b);
    run.settle();
    assertThat(run.detections).hasSize(2 * foundEach);

    run.ship(relay);
    run.settle();
    assertThat(run.detections).hasSize(2);
  }

  @Test
  void aRestoredCheckerRemembersThatLocksHaveOverlapped() {
    ScriptedRun run = new ScriptedRun("lock[$k]@$x AND lock[$k]@$y AND busy@c");
    ScriptedProbe[] probes = {run.open("a"), run.open("b"), run.open("c")};
    probes[0].probe().keyedFlag("lock").set(17, true);
    probes[1].probe().keyedFlag("lock").set(17, true);
    probes[2].probe().flag("busy");
    run.ship(probes);
    run.settle();
    run.restore(run.checker.snapshot().finishAndSync(), run.scratch);
    probes[2].probe().flag("busy").set(true);
    run.conclude(probes);
    assertThat(run.detections).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void upTo64CombinationsOfNamesakesAreEachAnInstance(int namesakes) {
    ScriptedRun run = new ScriptedRun(FIXED);
    List<ScriptedProbe> probes = new ArrayList<>();
    for (int i = 0; i < 2 * namesakes; i++) {
      ScriptedProbe probe = run.open(i % 2 == 0 ? "a" : "b");
      probe.probe().flag("up").set(true);
      probes.add(probe);
      // The combinations that are checked change as the histories appear.
      run.ship(probe);
      run.settle();
    }
    assertThat(run.conclude(probes.toArray(ScriptedProbe[]::new)).gaps())
        .map(Gap::reason)
        .isEqualTo(namesakes == 8 ? List.of() : List.of(OpenLimitsTest.UNREPORTED));
    assertThat(run.detections).hasSize(64);
    assertThat(run.detections).map(found -> found.instance()).doesNotHaveDuplicates();
  }

  @Test
  void showsHowManyMessagesCameWithNoStamp() {
    ScriptedRun run = new ScriptedRun(FIXED);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().accept(new byte[0]);
    a.probe().acceptText(null);
    a.probe().flag("up").set(true);
    b.probe().flag("up").set(true);
    run.conclude(a, b);
    assertThat(run.detections.get(0).cut()).map(CutEntry::unstamped).containsExactly(2L, 0L);
  }

  @Test
  void theStartOfAGapIsNotCountedAsAnInterval() {
    ScriptedRun run = new ScriptedRun("NOT up@a");
    ScriptedProbe a = run.open("a");
    a.probe().flag("up");
    a.beginGap();
    a.endGap();
    assertThat(run.conclude(a).terms()).map(TermCount::held).containsExactly(2L);
  }

  @Test
  void suggestsANameForAFlagThatNeverRose() {
    ScriptedRun run = new ScriptedRun("laeder@a");
    ScriptedProbe a = run.open("a");
    a.probe().flag("leader").set(true);
    assertThat(run.conclude(a).terms()).containsExactly(new TermCount("laeder@a", 0, "leader"));
  }

  /** More tracks are done with a partner than the join remembers, so it forgets them midway. */
  @Test
  void thousandsOfKeysThatOverlapTwiceAreEachReportedOnce() {
    ScriptedRun run = new ScriptedRun("lock[$k]@$x AND lock[$k]@$y");
    ScriptedProbe[] holders = {run.open("a"), run.open("b"), run.open("c")};
    int keys = 4_500;
    for (int round = 0; round < 3; round++) {
      for (int holder = 0; holder < (round < 2 ? 2 : 3); holder++) {
        for (long key = 0; key < keys; key++) {
          holders[holder].probe().keyedFlag("lock").set(key, true);
          holders[holder].probe().keyedFlag("lock").set(key, false);
        }
      }
      run.ship(holders);
      run.settle();
    }
    assertThat(run.conclude(holders).gaps()).isEmpty();
    assertThat(run.detections)
        .map(found -> found.bindings())
        .doesNotHaveDuplicates()
        .hasSize(3 * keys);
  }
}
