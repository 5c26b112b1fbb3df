package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Run;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three voters go back to their backups. A fourth node has seen what came after those. */
@Tag("slow")
class RestoreWithObserverTest extends ClusterFixture {
  private static final int OBSERVER = 3;
  private static final int LOST_ENTRIES = 150;

  private final AtomicBoolean cutOff = new AtomicBoolean();

  @BeforeEach
  void backUpAndGoOn() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      TestCluster.copy(cluster.directory(node), root.resolve("backup-" + node));
      cluster.start(node, false);
    }
    startRun("lost");
    commit(LOST_ENTRIES);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  /** The new log is shorter than what the observer has applied, or has grown past it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2 * LOST_ENTRIES})
  void aRunningObserverDoesNotMixTheTwoHistories(int newEntries) throws IOException {
    cluster.startCutOffWhile(OBSERVER, cutOff::get);
    cluster.assertComplete(OBSERVER);
    cutOff.set(true);
    restoreVoters(List.of());
    startRun("new");
    commit(newEntries);

    cutOff.set(false);

    cluster.assertComplete(OBSERVER);
    assertThat(cluster.node(OBSERVER).view().runs())
        .extracting(Run::name)
        .containsExactlyInAnyOrder(TestCluster.RUN, "new");
  }

  @Test
  void anObserverThatReturnsAfterTheNewLogWasPurgedHalts() throws IOException {
    RaftLedger observer = cluster.startCutOffWhile(OBSERVER, cutOff::get);
    cluster.assertComplete(OBSERVER);
    observer.haltIfSetBack();
    cutOff.set(true);
    restoreVoters(List.of());
    cluster.purgeLogsBeyond(observer.status().applied(), 0, 1, 2);

    cutOff.set(false);

    cluster.until(() -> observer.wasSetBack() || observer.view().findRun("lost").isEmpty());
    assertThat(observer.wasSetBack()).as("it has halted").isTrue();
  }

  @Test
  void whatAnObserverHasSeenHoldsUpNeitherTheRestoreNorTheNextRestart() throws IOException {
    long applied = stopObserverThatHasSeenAll();
    cluster.start(OBSERVER, false);

    restoreVoters(List.of(OBSERVER));

    IntStream.range(0, 4).forEach(cluster::assertComplete);
    IntStream.range(0, 3).forEach(cluster::seated);
    assertThat(cluster.node(0).status().applied()).isLessThan(applied);
    cluster.stop(0, 1, 2);
    IntStream.range(0, 3).forEach(node -> start(node, List.of(OBSERVER)));
    IntStream.range(0, 4).forEach(cluster::assertComplete);
  }

  @Test
  void anObserverThatFirstStartsWhileTheRestoredVotersRestartHoldsUpNobody() throws IOException {
    stopObserverThatHasSeenAll();
    restoreVoters(List.of());
    IntStream.range(0, 3).forEach(cluster::assertComplete);
    cluster.stop(0, 1, 2);

    cluster.start(OBSERVER, false);
    cluster.until(() -> cluster.node(OBSERVER).status().waitingFor().contains("elected by"));
    IntStream.range(0, 3).forEach(node -> start(node, List.of(OBSERVER)));

    IntStream.range(0, 4).forEach(cluster::assertComplete);
  }

  /** Returns the index at which it has seen the voters. */
  private long stopObserverThatHasSeenAll() {
    cluster.start(OBSERVER, false);
    cluster.assertComplete(OBSERVER);
    cluster.stop(OBSERVER);
    long applied = cluster.node(0).status().applied();
    IntStream.range(0, 3).forEach(node -> cluster.witness(OBSERVER, cluster.seated(node), applied));
    return applied;
  }

  private void restoreVoters(List<Integer> peers) throws IOException {
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      TestCluster.copy(root.resolve("backup-" + node), cluster.directory(node));
      start(node, peers);
      cluster.force(node);
    }
  }

  private void start(int node, List<Integer> peers) {
    cluster.start(node, false, peers.stream().map(cluster::address).toList());
  }

  private void startRun(String name) {
    cluster.done(cluster.node(0).submit(new Command.StartRun(name, null, List.of(), List.of(), 1)));
  }

  private void commit(int entries) {
    IntStream.range(0, entries).forEach(entry -> cluster.done(cluster.node(0).barrier()));
  }
}
