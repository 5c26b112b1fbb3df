package io.cutwatch.node.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.checking.Plans;
import io.cutwatch.node.checking.Scheduler;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a node trims to a base, whatever the wall clocks say. */
class RetainerTest {
  private static final int RETAIN_SECONDS = 60;
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long MADE_MICROS = 1_800_000_000_000_000L;
  private static final Address SELF = new Address(Address.LOOPBACK, 1);

  private final Ledger ledger = LocalLedger.inMemory();
  @TempDir private Path root;
  private Retainer retainer;
  private long wallMicros = MADE_MICROS;
  private long nanos;
  private int tries;
  private boolean otherWorks;
  private NodeHealth health =
      new NodeHealth(
          null,
          1L << 40,
          0,
          new NodeHealth.Store(0, 0, false, null),
          List.of(),
          List.of(),
          NodeHealth.Cores.UNKNOWN);

  @BeforeEach
  void startRun() {
    commit(
        new Command.StartRun("r", null, List.of(), List.of(), 1, false, 1_000L * RETAIN_SECONDS));
    restart();
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MICROS, 0, HOUR_MICROS})
  void aBaseExpiresAfterTheRetentionWhateverItsMakersClockSaid(long skew) {
    pass(1);
    commitBase(1, 0, MADE_MICROS + skew);
    assertTrimAfter(RETAIN_SECONDS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MICROS, HOUR_MICROS})
  void aNodeThatStartsWithAWrongClockKeepsTheRetention(long skew) {
    commitBase(1, 0, MADE_MICROS);
    wallMicros += skew;
    assertTrimAfter(RETAIN_SECONDS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MICROS, HOUR_MICROS})
  void soDoesOneWhoseClockJumps(long jump) {
    pass(1);
    commitBase(1, 0, MADE_MICROS);
    pass(10);
    wallMicros += jump;
    assertTrimAfter(RETAIN_SECONDS - 10);
  }

  @Test
  void aNodeThatRestartsMoreOftenThanTheRetentionStillTrims() {
    commitBase(1, 0, MADE_MICROS);
    for (int life = 0; life < 6; life++) {
      assertThat(isTrimmed()).isFalse();
      restart();
      pass(12);
    }
    assertThat(isTrimmed()).isTrue();
  }

  @Test
  void aDamagedRecordOfAgesOnlyPutsTheTrimOff() throws IOException {
    commitBase(1, 0, MADE_MICROS);
    pass(30);
    Files.write(root.resolve("ages"), new byte[20]);
    restart();
    assertTrimAfter(RETAIN_SECONDS);
  }

  @Test
  void aBaseThatIsMadeAgainForALateWatchKeepsItsAge() {
    commitBase(1, 0, MADE_MICROS);
    pass(30);
    commit(new Command.AddWatches("r", List.of(new WatchSpec("late", "up@a", null))));
    commitBase(2, 1, MADE_MICROS);
    assertTrimAfter(RETAIN_SECONDS - 30);
  }

  /** Under load, the watches change again before a base that covers them has been made. */
  @Test
  void watchesThatKeepChangingHoldNothingFromBeforeTheirSince() {
    commitBase(1, 0, MADE_MICROS);
    pass(RETAIN_SECONDS - 1);
    for (int change = 0; change < RETAIN_SECONDS; change++) {
      String name = "late-" + change;
      commit(new Command.AddWatches("r", List.of(new WatchSpec(name, "up@a", wallMicros))));
      pass(4);
      commit(new Command.RemoveWatches("r", List.of(name)));
    }
    assertThat(isTrimmed()).as("trimmed after five retentions").isTrue();
  }

  @Test
  void norDoesAWatchThatIsRearmedAgainAndAgain() {
    commit(new Command.AddWatches("r", List.of(new WatchSpec("w", "up@a", null))));
    commitBase(1, 1, MADE_MICROS);
    pass(RETAIN_SECONDS - 1);
    for (int change = 0; change < RETAIN_SECONDS / 2; change++) {
      commit(new Command.RearmWatch("r", "w", wallMicros, wallMicros));
      pass(4);
    }
    assertThat(isTrimmed()).as("trimmed under an arming that came in time").isFalse();

    commit(new Command.PutBasePiece("r", 2, 0, new byte[1]));
    commit(new Command.CommitBase("r", 2, 0, 2, MADE_MICROS, List.of(), 1L, List.of()));
    pass(2);

    assertThat(isTrimmed()).isTrue();
  }

  @Test
  void aLateWatchKeepsItsClaimForGoodAndThroughARestart() {
    commitBase(1, 0, MADE_MICROS);
    pass(RETAIN_SECONDS - 1);
    commit(new Command.AddWatches("r", List.of(new WatchSpec("late", "up@a", null))));

    pass(5 * RETAIN_SECONDS);
    restart();
    pass(5 * RETAIN_SECONDS);

    assertThat(isTrimmed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, 1000, 30", "true, 1000, 90", "true, 10, 30"})
  void aBaseWaitsForABacklogForOneRetentionAtMostAndOnlyWhileTheDiskHasRoom(
      boolean behind, long freeGigabytes, int secondsBetweenBases) {
    commit(new Command.AddWatches("r", List.of(new WatchSpec("w", "up@a", null))));
    health = checking(behind, freeGigabytes);
    int seconds = 0;
    for (retainer.step(nanos); tries == 0 && seconds < 1_000; retainer.step(nanos)) {
      nanos += 1_000_000_000;
      seconds++;
    }

    assertThat(seconds).isEqualTo(secondsBetweenBases);
  }

  @ParameterizedTest
  @CsvSource({"false, 1000, 60", "true, 1000, 120", "true, 10, 60"})
  void evidenceWaitsForABacklogAsABaseDoes(boolean behind, long freeGigabytes, int expected) {
    commit(new Command.AddWatches("r", List.of(new WatchSpec("w", "up@a", null))));
    var entry =
        new CutEntry(
            "a", HistoryIds.format(1), 1, 1, 2, Map.of(), false, true, false, 0L, 0L, null, 0);
    var found =
        new Detection(
            "w", "0".repeat(32), Map.of(), List.of(entry), null, null, null, null, List.of());
    commit(
        new Command.RecordDetections("r", 1, List.of(Command.RecordDetections.Encoded.of(found))));
    commitBase(1, 1, MADE_MICROS);
    health = checking(behind, freeGigabytes);
    // The only other task is the next base, which begins once and never ends here.
    int seconds = 0;
    for (retainer.step(nanos); tries < 2 && seconds < 1_000; retainer.step(nanos)) {
      nanos += 1_000_000_000;
      seconds++;
    }
    assertThat(seconds).isEqualTo(expected);
  }

  private static NodeHealth checking(boolean behind, long freeGigabytes) {
    var checking =
        new NodeHealth.Checking(Job.whole("r"), behind, false, null, 0, NodeHealth.Pace.UNKNOWN);
    return new NodeHealth(
        new NodeHealth.Quorum(true, true, true, 1, ""),
        freeGigabytes << 30,
        0,
        new NodeHealth.Store(20L << 30, 0, false, null),
        List.of(checking),
        List.of(),
        NodeHealth.Cores.UNKNOWN);
  }

  @Test
  void aRacerLeavesABaseToTheNodeThatIsStillMakingIt() {
    List<Address> both = List.of(SELF, new Address(Address.LOOPBACK, 4));
    // Of two nodes, the second racer goes first.
    Address racer =
        new Plans(SELF, ledger.view(), () -> both)
            .of(ledger.view().run("r"))
            .racers(Job.whole("r"))
            .get(0);
    restart(racer, both);
    otherWorks = true;
    pass(10 * RETAIN_SECONDS);
    assertThat(tries).isZero();

    otherWorks = false;
    pass(1);
    assertThat(tries).isOne();
  }

  private void assertTrimAfter(int seconds) {
    pass(seconds);
    assertThat(isTrimmed()).as("trimmed too soon").isFalse();
    pass(1);
    assertThat(isTrimmed()).as("trimmed in time").isTrue();
  }

  /** The node looks at the start of each second. */
  private void pass(int seconds) {
    for (int second = 0; second < seconds && !isTrimmed(); second++) {
      retainer.step(nanos);
      nanos += 1_000_000_000;
      wallMicros += 1_000_000;
    }
  }

  private boolean isTrimmed() {
    return ledger.view().run("r").retention().oldest().number() > 0;
  }

  private void commitBase(long draft, long lastWatchId, long madeMicros) {
    commit(new Command.PutBasePiece("r", draft, 0, new byte[1]));
    commit(new Command.CommitBase("r", draft, 0, lastWatchId, madeMicros, List.of()));
  }

  private void commit(Command command) {
    ledger.submit(command).join();
  }

  /** It makes no bases of its own. A steady clock starts anywhere. */
  private void restart() {
    restart(SELF, List.of(SELF));
  }

  private void restart(Address node, List<Address> members) {
    nanos -= 1_000 * HOUR_MICROS;
    var clock =
        (Scheduler)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (self, method, args) ->
                    method.isDefault()
                        ? InvocationHandler.invokeDefault(self, method, args)
                        : method.getName().equals("nanoTime") ? nanos : wallMicros);
    var local =
        (Peer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Peer.class},
                (self, asked, args) ->
                    asked.getName().equals("upkeep")
                        ? new Peer.Upkeep(List.of(), otherWorks)
                        : health);
    var peers = new Peers(node, any -> local, () -> members, Runnable::run);
    var plans = new Plans(node, ledger.view(), () -> members);
    retainer =
        new Retainer(
            new Retainer.Parts(
                ledger, null, peers, plans, clock, task -> tries++, null, Retainer.Endings.USUAL),
            root.resolve("ages"));
  }
}
