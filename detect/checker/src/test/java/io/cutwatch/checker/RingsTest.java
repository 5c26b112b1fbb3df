package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.watch.Rings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When CYCLE reports in a live run, and the rings that generated programs are too small for. */
class RingsTest {
  private static final long SECOND = 1_000_000;
  private static final String DEADLOCK = "CYCLE waits[$from,$to]@w-* FOR 10s";
  private static final String EVER = "CYCLE ONCE waits[$from,$to]@w-*";

  private static void set(ScriptedProbe process, long micros, String key, boolean value) {
    process.setWall(micros);
    process.probe().keyedFlag("waits").set(key, value);
  }

  private static List<List<String>> rings(ScriptedRun run) {
    return run.detections.stream().map(Rings::keysOf).toList();
  }

  @Test
  void aDeadlockOfSilentProcessesIsReportedAsSoonAsTheyAreSeenAfterItsDuration() {
    var run = new ScriptedRun(DEADLOCK);
    ScriptedProbe one = run.openLive("w-1");
    ScriptedProbe two = run.openLive("w-2");
    set(one, SECOND, "a,b", true);
    set(two, 2 * SECOND, "b,c", true);
    set(one, 3 * SECOND, "c,a", true);
    run.sight(13 * SECOND - 1, one, two);
    assertThat(run.detections).isEmpty();

    run.sight(13 * SECOND + 1, one, two);
    assertThat(rings(run)).containsExactly(List.of("a,b", "b,c", "c,a"));
    assertThat(run.detections.get(0).cut()).allMatch(CutEntry::open);
  }

  @Test
  void aRingWaitsForAProcessThatMayHaveAShorterOneAndNamesIt() {
    var run = new ScriptedRun(DEADLOCK);
    ScriptedProbe one = run.openLive("w-1");
    ScriptedProbe late = run.openLive("w-2", "other");
    run.ship(late);
    set(one, SECOND, "a,b", true);
    set(one, SECOND, "b,c", true);
    set(late, SECOND, "a,c", true);
    set(one, 2 * SECOND, "c,a", true);
    run.sight(20 * SECOND, one);
    assertThat(run.detections).isEmpty();
    assertThat(run.checker.progress(DEADLOCK).waitingFor()).startsWith("process w-2 to be seen");

    run.sight(20 * SECOND, late);
    assertThat(rings(run)).containsExactly(List.of("a,c", "c,a"));
  }

  @Test
  void aLateHostWithNoProcessOfTheWatchDelaysNoRingThatDoesNotDependOnIt() {
    var run = new ScriptedRun(DEADLOCK);
    ScriptedProbe stuck = run.openLive("w-1");
    ScriptedProbe busy = run.openLive("w-2");
    ScriptedProbe client = run.openLive("client", "other");
    run.ship(client);
    client.probe().flag("started").set(true);
    ScriptedRun.send(client, busy);
    set(busy, SECOND, "x,y", true);
    set(stuck, SECOND, "a,a", true);
    run.sight(20 * SECOND, stuck, busy);
    assertThat(rings(run)).containsExactly(List.of("a,a"));
  }

  @Test
  void aProcessOfTheRosterIsWaitedForUntilEveryHostHasSaidThatItHadNotStarted() {
    var run = new ScriptedRun(DEADLOCK);
    ScriptedProbe one = run.openLive("w-1");
    List<String> roster = List.of("w-1", "w-2");
    run.checker.factsChanged(new RunFacts(1, roster, false, List.of(), List.of(), List.of()));
    run.checker.rollIsNow(RollCall.NOT_CALLED);
    set(one, SECOND, "a,a", true);
    run.sight(20 * SECOND, one);
    assertThat(run.detections).isEmpty();
    assertThat(run.checker.wantsRollCall()).isTrue();

    run.answerRoll(20 * SECOND, one);
    assertThat(rings(run)).containsExactly(List.of("a,a"));
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 600})
  void anUnknownProcessClosesARingWithArcsThatEndedBeforeItsHistoryCame(int seconds) {
    var run = new ScriptedRun(DEADLOCK);
    ScriptedProbe one = run.openLive("w-1");
    set(one, 2 * SECOND, "a,b", true);
    set(one, 13 * SECOND, "a,b", false);
    run.sight(seconds * SECOND, one);

    ScriptedProbe stranger = run.openLive("w-2", "other");
    set(stranger, SECOND, "b,a", true);
    run.sight(seconds * SECOND, stranger);
    assertThat(rings(run)).containsExactly(List.of("b,a", "a,b"));
  }

  @Test
  void aRingThatMessagesOrderIsAGapWhateverATracesTimesSay() {
    var run = new ScriptedRun(DEADLOCK);
    ScriptedProbe one = run.open("w-1");
    ScriptedProbe two = run.open("w-2");
    set(one, SECOND, "a,b", true);
    set(one, 20 * SECOND, "a,b", false);
    ScriptedRun.send(one, two);
    set(two, 2 * SECOND, "b,a", true);
    set(two, 20 * SECOND, "b,a", false);
    assertThat(run.conclude(one, two).gaps()).singleElement().matches(Gap::lost);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void aRingOfTwoMachinesThatLastsOnlyWithinTheToleranceIsAGap() {
    var run = new ScriptedRun();
    ScriptedProbe one = run.openLive("w-1");
    ScriptedProbe two = run.openLive("w-2", "other");
    run.goBy(new Clocks(10_000, List.of()));
    run.checker.addWatch(new WatchSpec("ring", DEADLOCK, null));
    set(one, SECOND, "a,b", true);
    set(two, 2 * SECOND, "b,a", true);
    set(one, 12 * SECOND + 5_000, "a,b", false);
    set(two, 20 * SECOND, "b,a", false);
    assertThat(run.conclude(one, two).gaps()).singleElement().matches(Gap::blamesClocks);
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {DEADLOCK, EVER})
  void aRingOfThousandsOfArcsIsReportedWhole(String watch) {
    var run = new ScriptedRun(16 << 20, watch);
    ScriptedProbe[] all = {run.openLive("w-1"), run.openLive("w-2"), run.openLive("w-3")};
    int length = 3_001;
    for (int i = 0; i < length; i++) {
      int from = i * 7 % length;
      set(all[i % all.length], SECOND + i, from + "," + (from + 1) % length, true);
    }
    run.sight(20 * SECOND, all);
    assertThat(rings(run)).singleElement().matches(ring -> ring.size() == length);
  }

  @ParameterizedTest
  @ValueSource(strings = {DEADLOCK, EVER})
  void aCrowdInWhichEachWaitsForEveryOtherIsOneDetectionAndNoSearchForEachArc(String watch) {
    var run = new ScriptedRun(16 << 20, watch);
    ScriptedProbe server = run.openLive("w-1");
    int crowd = 150;
    for (int from = 0; from < crowd; from++) {
      for (int to = 0; to < crowd; to++) {
        set(server, SECOND + from, from + "," + to, from != to);
      }
    }
    run.sight(20 * SECOND, server);
    assertThat(rings(run)).containsExactly(List.of("0,1", "1,0"));
    assertThat(run.checker.effort()).isLessThan(3_000L * crowd * crowd);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 7})
  void aDeadlockThatOneRingAfterAnotherJoinsIsNotSearchedForEach(int length) {
    var run = new ScriptedRun(16 << 20, DEADLOCK);
    ScriptedProbe server = run.openLive("w-1");
    int arcs = 4_200;
    for (int i = 0; i < arcs; i++) {
      int first = i / length * (length - 1);
      set(server, SECOND + i, (first + i % length) + "," + (first + (i + 1) % length), true);
    }
    run.sight(20 * SECOND, server);
    assertThat(rings(run)).singleElement().matches(ring -> ring.size() == length);
    assertThat(run.checker.effort()).isLessThan(1_000L * arcs);
  }

  @Test
  void anArcUnderOnceCostsNoMoreWhenTenTimesAsManyHaveJoinedOneComponent() {
    assertThat(effortOfARandomArc(30_000)).isLessThan(1.5 * effortOfARandomArc(3_000));
  }

  private static double effortOfARandomArc(int arcs) {
    var run = new ScriptedRun(16 << 20, EVER);
    ScriptedProbe server = run.openLive("w-1");
    var random = new SplittableRandom(1);
    for (int i = 0; i < arcs; i++) {
      set(server, SECOND + i, random.nextInt(arcs / 3) + "," + random.nextInt(arcs / 3), true);
    }
    run.sight(20 * SECOND, server);
    assertThat(run.detections).isNotEmpty();
    return (double) run.checker.effort() / arcs;
  }

  @ParameterizedTest
  @ValueSource(strings = {"c,a", "a,c"})
  void aRingWithAWayToADeadlockOrFromItButNotBothIsADeadlockOfItsOwn(String way) {
    var run = new ScriptedRun(DEADLOCK);
    ScriptedProbe server = run.openLive("w-1");
    Stream.of("a,b", "b,a", way, "c,d", "d,c").forEach(key -> set(server, SECOND, key, true));
    run.sight(20 * SECOND, server);
    assertThat(rings(run)).containsExactly(List.of("a,b", "b,a"), List.of("c,d", "d,c"));
  }

  @Test
  void aRingThatJoinedADeadlockAndLeftItHidesNoLaterOne() {
    var run = new ScriptedRun(DEADLOCK);
    ScriptedProbe server = run.openLive("w-1");
    Stream.of("a,b", "b,a", "b,c", "c,d", "d,a", "e,d", "d,f", "f,e", "c,g", "g,h", "h,c")
        .forEach(key -> set(server, SECOND, key, true));
    set(server, 12 * SECOND, "d,f", false);
    set(server, 13 * SECOND, "e,x", true);
    set(server, 13 * SECOND, "x,e", true);
    run.sight(30 * SECOND, server);
    assertThat(rings(run)).containsExactly(List.of("a,b", "b,a"), List.of("e,x", "x,e"));
  }
}
