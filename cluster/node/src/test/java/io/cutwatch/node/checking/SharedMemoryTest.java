package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs that do not all fit in a node's memory: which waits, which rests, and for how long. */
@Timeout(60)
class SharedMemoryTest extends RunCheckerFixture {
  private int shipped;

  @Test
  void aRunThatDoesNotFitWaitsByNameUntilAQuietOneHasRested() {
    memory = new MemoryAccount(4 << 20);
    start("other");
    RunChecker quiet = open("r", true);
    RunChecker other = open("other", true);
    write("other", other);
    time.pass(Duration.ofSeconds(1));
    assertThat(other.health().problem()).contains("waiting for memory");
    assertThat(ledger.held).isEmpty();

    time.pass(Duration.ofSeconds(2));
    time.settleUntil(() -> !ledger.held.isEmpty());

    assertThat(other.health().problem()).isNull();
    assertThat(quiet.health().behind()).isFalse();
  }

  /** A shipper renews its sighting of an ended process twice a second. */
  @Test
  void aRunWhoseProcessesHaveEndedGivesItsMemoryToAnother() {
    memory = new MemoryAccount(4 << 20);
    start("other");
    RunChecker idle = open("r", true);
    RunChecker other = open("other", true);
    ScriptedProbe ended = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    ended.probe().close();
    histories.append("r", 1, "a", ByteBuffer.wrap(ended.bytes()), 0);
    write("other", other);

    for (long micros = 500_000; micros <= 40_000_000; micros += 500_000) {
      idle.historyGrew(1, ended.bytes().length, micros);
      time.pass(Duration.ofMillis(500));
    }

    assertThat(other.health().problem()).isNull();
  }

  @Test
  void soDoesOneWhoseProcessOnlyLivesOnAndWhatTheTimeDecidesIsStillFound() {
    memory = new MemoryAccount(4 << 20);
    var watches = List.of(new WatchSpec("w", "up@a FOR 100s", null));
    ledger.real.submit(new Command.StartRun("stuck", List.of("a"), List.of(), watches, 0)).join();
    ScriptedProbe script = ScriptedProbe.openLive("stuck", "a", "h", 1, StampKind.DIRECT, 1);
    script.probe().flag("up").set(true);
    histories.append("stuck", 1, "a", ByteBuffer.wrap(script.bytes()), 0);
    RunChecker idle = open("stuck", true);
    write("r", open("r", true));

    for (long micros = 500_000; micros <= 140_000_000; micros += 500_000) {
      histories.append("stuck", 1, "a", ByteBuffer.allocate(0), micros);
      idle.historyGrew(1, script.bytes().length, micros);
      time.pass(Duration.ofMillis(500));
      while (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
      if (micros == 90_000_000) {
        assertThat(ledger.view().run("r").detections()).isOne();
        assertThat(ledger.view().run("stuck").detections()).isZero();
      }
    }

    assertThat(ledger.view().run("stuck").detections()).isOne();
  }

  @Test
  void aRunThatOutgrowsWhatIsLeftWaitsUntilAnotherHasRested() {
    memory = new MemoryAccount(12 << 20);
    start("other");
    open("other", true);
    RunChecker growing = open("r", true);
    time.settle();
    addIdleHistories(growing, 1_500);
    time.settleUntil(() -> growing.health().problem() != null);
    assertThat(growing.health().problem()).contains("waiting for memory");

    write("r", growing);
    time.pass(Duration.ofSeconds(3));
    time.settleUntil(() -> !ledger.held.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunThatOutgrowsTheWholeHeapStopsAndSaysSo(boolean beforeItOpens) {
    memory = new MemoryAccount(4 << 20);
    RunChecker checker = open("r", true);
    if (!beforeItOpens) {
      time.settle();
    }
    addIdleHistories(checker, 1_500);
    time.settleUntil(() -> checker.health().problem() != null);
    assertThat(checker.health().problem()).contains("1500 processes", "CUTWATCH_NODE_HEAP");
    assertThat(checker.health().failures()).isEqualTo(NodeHealth.Checking.FOR_GOOD);

    start("other");
    write("other", open("other", true));
    time.settleUntil(() -> !ledger.held.isEmpty());
  }

  @Test
  void aRunWhoseFlagNamesOutgrowTheHeapStopsAndSaysSo() {
    memory = new MemoryAccount(4 << 20);
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    IntStream.range(0, 20_000).forEach(i -> script.probe().flag("job-" + i).set(true));
    histories.append("r", 1, "a", ByteBuffer.wrap(script.bytes()), 0);
    RunChecker checker = open("r", true);
    time.pass(Duration.ofSeconds(2));
    assertThat(checker.health().problem()).contains("flag names", "CUTWATCH_NODE_HEAP");

    start("other");
    write("other", open("other", true));
    time.settleUntil(() -> !ledger.held.isEmpty());
  }

  @Test
  void keyedWatchesOnFewProcessesWaitForMemoryAndLeaveRoomForAnotherRun() {
    memory = new MemoryAccount(64 << 20);
    RunChecker keys = openWithKeyedWatches("keys", 2_000);
    time.settle();
    assertThat(keys.health().problem()).contains("of its watches wait for memory");

    write("r", open("r", true));
    time.settle();
    assertThat(ledger.commitNext()).isInstanceOf(Command.RecordDetections.class);
  }

  @Test
  void aRunWithTooManyWatchesGivesALaterOneItsFairPart() {
    memory = new MemoryAccount(64 << 20);
    RunChecker big = openWithKeyedWatches("big", 2_000);
    time.settle();

    RunChecker small = openWithKeyedWatches("small", 100);
    time.pass(Duration.ofSeconds(1));

    assertThat(small.health().problem()).isNull();
    var progress = small.progress(Duration.ofMinutes(1));
    time.settle();
    assertThat(progress.join()).hasSize(100);
    assertThat(big.health().problem()).contains("of its watches wait for memory");
  }

  @Test
  void anIdleRunWhoseWatchesWaitLeavesItsPartToALiveOneAndComesBackForThem() {
    memory = new MemoryAccount(32 << 20);
    RunChecker idle = openWithKeyedWatches("idle", 400);
    time.settle();
    RunChecker live = openWithKeyedWatches("live", 400);
    ScriptedProbe script = ScriptedProbe.open("live", "a", 1, StampKind.DIRECT);
    keepBusy(10, "live", script, live);
    assertThat(live.health().problem()).isNull();
    assertThat(idle.health().problem()).contains("of its watches wait for memory");

    time.pass(Duration.ofSeconds(40));

    assertThat(idle.health().problem()).isNull();
  }

  /** Its program lives on, so sightings keep it from resting of its own accord. */
  @Test
  void aRunThatGoesIdleLaterGivesWayToOneThatRestsWithWaitingWatches() {
    RunChecker old = openWithKeyedWatches("old", 400);
    RunChecker rested = openWithKeyedWatches("rested", 400);
    holdAKeyOfTheLastWatch("rested");
    ScriptedProbe script = ScriptedProbe.open("old", "a", 1, StampKind.DIRECT);
    keepBusy(10, "old", script, old);
    assertThat(old.health().problem()).isNull();
    assertThat(rested.health().problem()).contains("of its watches wait for memory");
    assertThat(ledger.held).isEmpty();

    keepAlive(8, old);

    assertThat(ledger.view().run("rested").detections()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSmallRunDoesNotRestForOneThatALargeRunKeepsOut(boolean largeGoesIdle) {
    memory = new MemoryAccount(64 << 20);
    RunChecker large = openWithKeyedWatches("large", 900);
    RunChecker rested = openWithKeyedWatches("rested", 900);
    ScriptedProbe script = ScriptedProbe.open("large", "a", 1, StampKind.DIRECT);
    keepBusy(10, "large", script, large);
    assertThat(rested.health().problem()).contains("of its watches wait for memory");
    assertThat(memory.isRoomCoveted()).isTrue();
    var watches = List.of(new WatchSpec("w", "up@a FOR 3500ms", null));
    ledger.real.submit(new Command.StartRun("small", List.of("a"), List.of(), watches, 0)).join();
    ScriptedProbe stuck = ScriptedProbe.openLive("small", "a", "h", 1, StampKind.DIRECT, 1);
    stuck.probe().flag("up").set(true);
    histories.append("small", 1, "a", ByteBuffer.wrap(stuck.bytes()), 0);
    RunChecker small = open("small", true);

    for (int second = 1; second <= 4; second++) {
      histories.append("small", 1, "a", ByteBuffer.allocate(0), second * 1_000_000L);
      small.historyGrew(1, stuck.bytes().length, second * 1_000_000L);
      if (largeGoesIdle && second > 1) {
        keepAlive(1, large);
      } else {
        script.probe().flag("step" + second).set(true);
        keepBusy(1, "large", script, large);
      }
    }
    while (!ledger.held.isEmpty()) {
      ledger.commitNext();
    }

    assertThat(ledger.view().run("small").detections()).isOne();
  }

  @Test
  void aRestingRunAsksForNoRoomOnceItHasHadAllThatTheHeapCanGive() {
    RunChecker big = openWithKeyedWatches("big", 2_000);
    time.pass(Duration.ofSeconds(1));
    RunChecker live = openWithKeyedWatches("live", 400);

    keepBusy(10, "live", ScriptedProbe.open("live", "a", 1, StampKind.DIRECT), live);

    assertThat(big.health().problem()).contains("of its watches wait for memory");
    assertThat(memory.isRoomCoveted()).isFalse();
  }

  @Test
  void itAsksAgainOnceItsSightingsAreDue() {
    RunChecker sighted = openWithKeyedWatches("sighted", 400);
    write("sighted", sighted);
    time.pass(Duration.ofSeconds(3));
    RunChecker live = openWithKeyedWatches("live", 400);
    ScriptedProbe script = ScriptedProbe.open("live", "a", 1, StampKind.DIRECT);
    keepBusy(10, "live", script, live);
    assertThat(memory.isRoomCoveted()).isFalse();

    sighted.historyGrew(1, 0, time.wallMicros());
    keepBusy(1, "live", script, live);

    assertThat(memory.isRoomCoveted()).isTrue();
  }

  @Test
  void aRunThatHasEndedAsksForNoRoom() {
    RunChecker live = openWithKeyedWatches("live", 400);
    RunChecker rested = openWithKeyedWatches("rested", 400);
    keepBusy(10, "live", ScriptedProbe.open("live", "a", 1, StampKind.DIRECT), live);
    assertThat(memory.isRoomCoveted()).isTrue();

    time.settleUntil(rested.stop()::isDone);

    assertThat(memory.isRoomCoveted()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a base needs all of a run's watches at once, and busy runs keep their fair parts",
      withExceptions = AssertionError.class)
  void aRunThatFitsAloneCanBeTrimmedBesideABusyOne() {
    RunChecker live = openWithKeyedWatches("live", 400);
    RunChecker retained = openWithKeyedWatches("retained", 400);
    var survey = saved.survey(retained.job, new Peer.SurveyTerms(0, Long.MAX_VALUE, 0, 1));

    keepBusy(10, "live", ScriptedProbe.open("live", "a", 1, StampKind.DIRECT), live);

    time.settleUntil(survey::isDone);
    assertThat(survey.join().watchIds().size()).isEqualTo(400);
  }

  @Test
  @ExpectedToFail(
      value = "each survey for a trim ends a rest, and the run takes its part back",
      withExceptions = AssertionError.class)
  void aSurveyDoesNotTakeBackTheRoomThatAnIdleRunHasMade() {
    RunChecker retained = openWithKeyedWatches("retained", 400);
    JobSnapshots surveyed = saved;
    openWithKeyedWatches("rested", 400);
    holdAKeyOfTheLastWatch("rested");
    keepBusy(10, "retained", ScriptedProbe.open("retained", "a", 1, StampKind.DIRECT), retained);

    for (int round = 0; round < 100; round++) {
      assertThat(surveyed.survey(retained.job, new Peer.SurveyTerms(0, Long.MAX_VALUE, 0, 1)))
          .isNotCancelled();
      time.pass(Duration.ofMillis(25));
      while (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
    }

    assertThat(ledger.view().run("rested").detections()).isOne();
  }

  private void holdAKeyOfTheLastWatch(String run) {
    for (int id = 1; id <= 2; id++) {
      String name = id == 1 ? "a" : "b";
      ScriptedProbe holder = ScriptedProbe.open(run, name, id, StampKind.DIRECT);
      holder.probe().keyedFlag("f399").set(7, true);
      histories.append(run, id, name, ByteBuffer.wrap(holder.bytes()), 0);
    }
  }

  private void keepBusy(int seconds, String run, ScriptedProbe script, RunChecker told) {
    for (int second = 0; second < seconds; second++) {
      script.probe().flag("busy").set(second % 2 == 0);
      ship(run, script, told);
      time.pass(Duration.ofSeconds(1));
    }
  }

  private void keepAlive(int seconds, RunChecker told) {
    for (int half = 0; half < 2 * seconds; half++) {
      told.historyGrew(1, shipped, time.wallMicros());
      time.pass(Duration.ofMillis(500));
      while (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
    }
  }

  @Test
  void busyRunsThatDoNotFitTogetherTakeTurns() {
    memory = new MemoryAccount(4 << 20);
    start("other");
    RunChecker busy = open("r", true);
    RunChecker other = open("other", true);
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    write("other", other);

    for (int second = 0; second < 300; second++) {
      script.probe().flag("busy").set(second % 2 == 0);
      script.probe().flag("up").set(second >= 200);
      ship("r", script, busy);
      time.pass(Duration.ofSeconds(1));
      while (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
      if (second == 199) {
        assertThat(ledger.view().run("other").detections()).isOne();
      }
    }

    assertThat(ledger.view().run("r").detections()).isOne();
  }

  private void ship(String run, ScriptedProbe script, RunChecker told) {
    byte[] bytes = script.bytes();
    histories.append(run, 1, "a", ByteBuffer.wrap(bytes, shipped, bytes.length - shipped), 0);
    shipped = bytes.length;
    told.historyGrew(1, shipped, 0);
  }

  private RunChecker openWithKeyedWatches(String run, int count) {
    List<WatchSpec> watches =
        IntStream.range(0, count)
            .mapToObj(
                i -> new WatchSpec("w" + i, "f%1$s[$k]@$a AND f%1$s[$k]@$b".formatted(i), null))
            .toList();
    ledger.real.submit(new Command.StartRun(run, List.of("a", "b"), List.of(), watches, 0)).join();
    return open(run, true);
  }

  private void addIdleHistories(RunChecker told, int count) {
    for (int id = 2; id < count + 2; id++) {
      byte[] bytes = ScriptedProbe.open("r", "p" + id, id, StampKind.DIRECT).bytes();
      histories.append("r", id, "p" + id, ByteBuffer.wrap(bytes), 0);
      told.historyGrew(id, bytes.length, 0);
    }
  }

  /**
   * As after a restart with less heap: the ledger has watches that no request would now get past.
   */
  @Test
  void aStoredRunWithMoreWatchesThanFitChecksSomeAndNamesTheRest() {
    List<String> roster = IntStream.range(0, 600).mapToObj(i -> "p" + i).toList();
    List<WatchSpec> watches =
        IntStream.range(0, 10_000)
            .mapToObj(i -> new WatchSpec("w" + i, "ALL up@* AND g@p1", null))
            .toList();
    ledger.real.submit(new Command.StartRun("large", roster, List.of(), watches, 0)).join();
    RunChecker large = open("large", true);
    time.pass(Duration.ofSeconds(1));
    assertThat(large.health().problem()).startsWith("9973 of its watches wait for memory");

    RunChecker small = open("r", true);
    write("r", small);
    time.pass(Duration.ofSeconds(1));
    assertThat(ledger.commitNext()).isInstanceOf(Command.RecordDetections.class);

    List<String> most = watches.stream().limit(9_980).map(WatchSpec::name).toList();
    ledger.real.submit(new Command.RemoveWatches("large", most)).join();
    large.runIsNow(ledger.view().run("large"), Lead.ALL);
    time.pass(Duration.ofSeconds(1));
    assertThat(large.health().problem()).isNull();
    var progress = large.progress(Duration.ofMinutes(1));
    time.settle();
    assertThat(progress.join()).hasSize(20);
  }
}
