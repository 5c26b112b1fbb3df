package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A missing stamp is a gap only where a match depends on it. */
class MissingStampsTest {
  private static final long SECOND = 1_000_000;

  private long now = SECOND;

  static Stream<Consumer<Probe>> waysToMissAStamp() {
    return Stream.of(
        Probe::acceptLost,
        probe -> probe.accept(new byte[] {(byte) 0xff}),
        probe -> probe.accept(new byte[16]));
  }

  static Stream<String> watches() {
    return Stream.of(
        "up@a AND up@b",
        "up@$x AND up@$y",
        "AT LEAST 2 up@*",
        "up@a AND up@b WITHIN 0ms",
        "up@$x AND up@$y FOR 30s",
        "up@$x AND up@$y WHILE ALIVE");
  }

  @ParameterizedTest
  @MethodSource("watches")
  void anOverlapInRealTimeIsReportedAsSoonAsItIsSeen(String watch) {
    var run = new ScriptedRun(watch);
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    at(b).acceptLost();
    now += 60 * SECOND;
    at(a).flag("up").set(true);
    at(b).flag("up").set(true);
    run.sight(now + 59 * SECOND, a, b);

    assertThat(run.detections).singleElement().returns(List.of(), Detection::afterGaps);
    assertThat(run.conclude(a, b).gaps()).isEmpty();
  }

  @Test
  void anOpenIntervalMatchesOnceItIsSeenToOutlastTheDoubt() {
    var run = new ScriptedRun("up@a AND up@b", "up@$x AND up@$y");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    at(a).flag("up").set(true);
    long beforeTheDoubt = now;
    at(b).acceptLost();
    at(b).flag("up").set(true);
    for (int tries = 0; tries < 20; tries++) {
      run.sight(beforeTheDoubt, a);
      run.sight(++now, b);
    }
    assertThat(run.detections).isEmpty();

    run.sight(now, a);
    assertThat(run.detections).hasSize(2);
  }

  @ParameterizedTest
  @MethodSource("waysToMissAStamp")
  void oneThatNoMatchDependsOnIsNoGap(Consumer<Probe> missing) {
    var run = new ScriptedRun("up@a AND up@b");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    hold(a);
    send(a, b);
    missing.accept(at(b));
    hold(b);

    assertThat(run.conclude(a, b).gaps()).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("waysToMissAStamp")
  void aMatchThatItCouldRuleOutIsAGapWhichALaterDetectionNames(Consumer<Probe> missing) {
    var run = new ScriptedRun("up@a AND up@b");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    hold(a);
    missing.accept(at(b));
    long doubted = now;
    hold(b);
    hold(a);

    var gap =
        Gap.ofDoubt(
            "b", HistoryIds.format(b.id()), doubted, "interval 1 of up@a with interval 1 of up@b");
    assertThat(run.conclude(a, b).gaps()).containsExactly(gap);
    assertThat(gap.advice()).startsWith("Send the message with its stamp");
    assertThat(run.detections).singleElement().returns(List.of(gap), Detection::afterGaps);
    assertThat(run.detections.get(0).cut()).map(CutEntry::interval).containsExactly(2L, 1L);
  }

  @Test
  void aDetectionOfAnotherKeyNamesNoGap() {
    var run = new ScriptedRun("lock[$k]@$x AND lock[$k]@$y");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    hold(a, 1);
    at(b).acceptLost();
    hold(b, 1);
    hold(a, 2);
    hold(b, 2);

    assertThat(run.conclude(a, b).gaps())
        .singleElement()
        .matches(gap -> gap.reason().endsWith("1 of lock[1]@a with interval 1 of lock[1]@b"));
    assertThat(run.detections).singleElement().returns(List.of(), Detection::afterGaps);
  }

  /** The end is so long after the doubt, on a clock that may differ by 10 ms. */
  @ParameterizedTest
  @CsvSource({"host, 0, false", "host, 1, true", "far, 10000, false", "far, 10001, true"})
  void anotherHostsClockMustBeLaterByMoreThanTheTolerance(String host, long later, boolean found) {
    var run = new ScriptedRun("up@a AND up@b");
    run.clocks = new Clocks(10_000, List.of());

    assertThat(endsAfterADoubt(run, host, later)).isEqualTo(found);
  }

  @ParameterizedTest
  @CsvSource({"host, true", "far, false"})
  void aBreachLeavesOnlyOneHostsClockToGoBy(String host, boolean found) {
    var run = new ScriptedRun("up@a AND up@b");
    run.clocks = new Clocks(10_000, List.of(new Clocks.Breach(0, 100 * SECOND, "far is fast")));

    assertThat(endsAfterADoubt(run, host, 10 * SECOND)).isEqualTo(found);
  }

  private boolean endsAfterADoubt(ScriptedRun run, String host, long laterMicros) {
    ScriptedProbe a = run.openLive("a", host);
    ScriptedProbe b = run.openLive("b");
    at(a).flag("up").set(true);
    at(b).acceptLost();
    a.setWall(now + laterMicros);
    a.probe().flag("up").set(false);
    hold(b);
    assertThat(run.conclude(a, b).gaps().size() + run.detections.size()).isOne();
    return !run.detections.isEmpty();
  }

  @Test
  void theTimesOfATraceProveNothing() {
    var run = new ScriptedRun("up@a AND up@b");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    at(b).acceptLost();
    hold(b);
    hold(a);

    assertThat(run.conclude(a, b).gaps()).singleElement().matches(Gap::hasADoubt);
    assertThat(run.detections).isEmpty();
  }

  /** The gap is written later than the doubt, but the flag fell before it. */
  @Test
  void aChangeAfterTheCloseRaisesNoFalseAlarm() {
    var run = new ScriptedRun("up@a AND up@b");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    at(a).flag("up").set(true);
    at(a).close();
    at(a).flag("up").set(false);
    at(b).accept(a.probe().stamp());
    hold(b);
    at(a);
    a.seal();

    assertThat(run.conclude(a, b).gaps()).isNotEmpty();
    assertThat(run.detections).isEmpty();
  }

  /** The shipper finds a's death 100 ms after it last saw it, and b starts in between. */
  @ParameterizedTest
  @CsvSource({"DIRECT, true", "DIRECT, false", "VECTOR, true", "VECTOR, false"})
  void oneThatCouldShowThatAKilledHolderStillLivedIsAGap(StampKind kind, boolean afterTheStart) {
    var run = new ScriptedRun("up@a AND up@b WHILE ALIVE");
    run.stamps = kind;
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    ScriptedProbe server = run.openLive("server");
    at(a).acceptLost();
    at(a).flag("up").set(true);
    long lastSeen = now;
    at(server).acceptLost();
    at(b).acceptLost();
    at(b).flag("up").set(true);
    if (afterTheStart) {
      at(server).acceptLost();
    }
    send(server, a);
    a.seal(lastSeen + 100_000);

    assertThat(run.conclude(a, b, server).gaps()).hasSize(afterTheStart ? 1 : 0);
    assertThat(run.detections).isEmpty();
  }

  /** Only a's start follows the doubt, so b's interval still matches c's and d's. */
  @Test
  void aCountDoesWithoutTheStartThatFollowsIt() {
    var run = new ScriptedRun("AT LEAST 3 up@*");
    ScriptedProbe[] all =
        Stream.of("b", "c", "a", "d").map(run::openLive).toArray(ScriptedProbe[]::new);
    at(all[0]).flag("other").set(true);
    hold(all[0]);
    hold(all[1]);
    at(all[2]).acceptLost();
    at(all[2]).flag("up").set(true);
    at(all[3]).flag("up").set(true);
    run.conclude(all);

    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::process)
        .containsExactly("b", "c", "d");
  }

  /** Two pairs take turns, each at its own keys. The later pair's history may come first. */
  @ParameterizedTest
  @CsvSource({
    "lock[$k]@$x AND lock[$k]@$y, 1",
    "lock[$k]@$x AND lock[$k]@$y, 40",
    "AT LEAST 2 lock[$k]@*, 1",
    "AT LEAST 2 lock[$k]@*, 40"
  })
  void ofTooManyMatchesTheEarliestAreNamed(String watch, int keys) {
    List<Gap> inOrder = gapsOfTwoPairs(watch, keys, 0);

    assertThat(inOrder)
        .filteredOn(Gap::hasADoubt)
        .map(Gap::process)
        .isNotEmpty()
        .isSubsetOf("p0", "p1");
    assertThat(gapsOfTwoPairs(watch, keys, 1)).contains(Gap.FURTHER_DOUBTS).isEqualTo(inOrder);
  }

  private List<Gap> gapsOfTwoPairs(String watch, int keys, int firstToArrive) {
    now = SECOND;
    var run = new ScriptedRun(16 << 20, watch);
    ScriptedProbe[] all =
        IntStream.range(0, 4).mapToObj(i -> run.openLive("p" + i)).toArray(ScriptedProbe[]::new);
    for (int turn = 0; turn < 800; turn++) {
      int pair = turn / 400;
      ScriptedProbe holder = all[2 * pair + turn % 2];
      at(holder).acceptLost();
      hold(holder, pair * keys + turn / 2 % keys);
    }
    run.sight(now, all[2 * firstToArrive], all[2 * firstToArrive + 1]);
    return run.conclude(all).gaps();
  }

  @Test
  @ExpectedToFail(
      value = "A detection names the gap for the rest only if that is there by then",
      withExceptions = AssertionError.class)
  void aDetectionNamesTheSameGapsWhicheverHistoryComesFirst() {
    assertThat(gapsOfAClash(/* clashComesFirst= */ true))
        .isEqualTo(gapsOfAClash(/* clashComesFirst= */ false));
  }

  private List<Gap> gapsOfAClash(boolean clashComesFirst) {
    now = SECOND;
    var run = new ScriptedRun(16 << 20, "lock[$k]@$x AND lock[$k]@$y");
    ScriptedProbe[] doubters = handOverManyKeysWithNoStamp(run);
    ScriptedProbe[] clashers = {run.openLive("c"), run.openLive("d")};
    hold(clashers[0], "clash");
    hold(clashers[1], "clash");
    run.sight(now, clashComesFirst ? clashers : doubters);
    run.conclude(doubters[0], doubters[1], clashers[0], clashers[1]);
    return run.detections.get(0).afterGaps();
  }

  @Test
  @ExpectedToFail(
      value = "Each piece names its own first matches",
      withExceptions = AssertionError.class)
  void aWatchNamesTheSameMatchesIfItIsDividedByKey() {
    assertThat(gapsInPieces(2)).containsExactlyInAnyOrderElementsOf(gapsInPieces(1));
  }

  private List<Gap> gapsInPieces(int pieces) {
    List<List<Gap>> ofEach = new ArrayList<>();
    for (int piece = 0; piece < pieces; piece++) {
      now = SECOND;
      var run = new ScriptedRun(16 << 20);
      run.checker.addWatch(new WatchSpec("w", "lock[$k]@$x AND lock[$k]@$y", null), piece, pieces);
      ofEach.add(run.conclude(handOverManyKeysWithNoStamp(run)).gaps());
    }
    return GapList.union(ofEach);
  }

  private ScriptedProbe[] handOverManyKeysWithNoStamp(ScriptedRun run) {
    ScriptedProbe[] both = {run.openLive("a"), run.openLive("b")};
    for (int key = 0; key < 40; key++) {
      hold(both[0], key);
      at(both[1]).acceptLost();
      hold(both[1], key);
    }
    return both;
  }

  @Test
  void theGapsOfManyKeysAreFewAndShort() {
    var run = new ScriptedRun(16 << 20, "lock[$k]@$x AND lock[$k]@$y");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    for (int key = 0; key < 1_000; key++) {
      hold(a, "k".repeat(900) + key);
      at(b).acceptLost();
      hold(b, "k".repeat(900) + key);
    }
    hold(a, "clash");
    hold(b, "clash");

    assertThat(run.conclude(a, b).gaps())
        .hasSize(17)
        .contains(Gap.FURTHER_DOUBTS)
        .allMatch(gap -> gap.reason().length() < 600);
    assertThat(run.detections).flatMap(Detection::afterGaps).containsExactly(Gap.FURTHER_DOUBTS);
  }

  @ParameterizedTest
  @CsvSource({
    "up@p0 AND up@p1, false",
    "up@$x AND up@$y, false",
    "up@$x AND up@$y, true",
    "AT LEAST 2 up@p*, false",
    "AT LEAST 2 up@p*, true"
  })
  void aLockThatNeverHasItsStampCostsTheSameAtEachTurn(String watch, boolean byAServer) {
    assertThat(effortOfTurns(watch, byAServer, 8_000))
        .as("for eight times the turns")
        .isLessThan(12 * effortOfTurns(watch, byAServer, 1_000));
  }

  /** Four processes take turns. Each misses the release's stamp itself, or their server does. */
  private long effortOfTurns(String watch, boolean byAServer, int turns) {
    var run = new ScriptedRun(16 << 20, watch);
    ScriptedProbe[] all =
        IntStream.range(0, 5)
            .mapToObj(i -> run.openLive(i < 4 ? "p" + i : "server"))
            .toArray(ScriptedProbe[]::new);
    for (int turn = 0; turn < turns; turn++) {
      ScriptedProbe holder = all[turn % 4];
      at(byAServer ? all[4] : holder).acceptLost();
      send(all[4], holder);
      hold(holder);
    }
    assertThat(run.conclude(all).gaps()).hasSizeBetween(1, 17);
    assertThat(run.detections).isEmpty();
    return run.checker.effort();
  }

  @ParameterizedTest
  @ValueSource(strings = {"up@p0 AND up@p1", "up@$x AND up@$y", "AT LEAST 2 up@p*"})
  void doubtsThatNoMatchDependsOnCostNoSearch(String watch) {
    assertThat(effortOfStampedTurns(watch, 1)).isLessThan(2 * effortOfStampedTurns(watch, 0));
  }

  private long effortOfStampedTurns(String watch, int doubtsEachTurn) {
    var run = new ScriptedRun(16 << 20, watch);
    ScriptedProbe[] both = {run.openLive("p0"), run.openLive("p1")};
    for (int turn = 0; turn < 2_000; turn++) {
      ScriptedProbe holder = both[turn % 2];
      send(both[1 - turn % 2], holder);
      IntStream.range(0, doubtsEachTurn).forEach(doubt -> at(holder).acceptLost());
      hold(holder);
    }
    assertThat(run.conclude(both).gaps()).isEmpty();
    return run.checker.effort();
  }

  private void hold(ScriptedProbe process) {
    at(process).flag("up").set(true);
    at(process).flag("up").set(false);
  }

  private void hold(ScriptedProbe process, Object key) {
    at(process).keyedFlag("lock").set(key.toString(), true);
    at(process).keyedFlag("lock").set(key.toString(), false);
  }

  /** The process's probe, a millisecond after the last call of any. */
  private Probe at(ScriptedProbe process) {
    now += 1_000;
    process.setWall(now);
    return process.probe();
  }
}
