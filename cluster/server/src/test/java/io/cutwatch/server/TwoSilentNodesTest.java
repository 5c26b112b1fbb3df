package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of a history's three stores are stopped, and are then told to leave a cluster of five. */
@Tag("slow")
@Timeout(240)
class TwoSilentNodesTest {
  private static final String RUN = "run";

  @TempDir Path root;
  private TestCluster cluster;
  private Probe probe;
  private List<Integer> holders;

  @BeforeEach
  void beginHistory() throws InterruptedException {
    cluster = new TestCluster(root, 5, null);
    cluster.startShipper();
    var watch = new WatchSpec("w", "f@a AND f@b", null);
    cluster.client.startRun(RUN, RunStart.watching(List.of(watch)));
    eventually(
        "all vote",
        () -> IntStream.range(0, 5).allMatch(n -> cluster.ledger(n).status().memberId() != null));
    probe = cluster.probe(RUN, "a");
    probe.flag("f").set(true);
    eventually("it is stored", () -> !cluster.client.histories(RUN).isEmpty());
    long history = HistoryIds.parse(cluster.client.histories(RUN).get(0).history());
    List<Address> stores = cluster.addresses.stream().map(Address::store).toList();
    var members =
        cluster.addresses.stream()
            .map(node -> new ClusterView.Member(node.toString(), node.store(), false))
            .toList();
    holders = new Placement(members).storesOf(history).stream().map(stores::indexOf).toList();
  }

  @AfterEach
  void stopAll() {
    probe.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyStayWhileTheyMayHaveTheOnlyCopies(boolean finished) throws InterruptedException {
    cluster.stop(holders.get(2));
    endProcesses();
    eventually("it is confirmed", () -> cluster.client.detections(RUN, null, 0, 1).size() == 1);
    eventually("both are stored whole", () -> storedBytes() == writtenBytes());
    if (finished) {
      finish();
    }
    cluster.stopShipper();
    List<StoredHistory> confirmed = cluster.client.histories(RUN);
    silenceTheOnlyCopies();

    for (int silent = 0; silent < 2; silent++) {
      int holder = silent;
      assertThatThrownBy(() -> leave(holder))
          .isInstanceOf(BadInputException.class)
          .hasMessageContainingAll("only copies", RUN, address(1 - holder).toString());
    }

    cluster.start(holders.get(0), Start.RESTART);
    cluster.startShipper();
    eventually("it is back", () -> cluster.ledger(holders.get(0)).status().leader() != null);
    leave(1);
    leave(0);
    assertThat(cluster.client.histories(RUN)).hasSize(2).isEqualTo(confirmed);
  }

  @Test
  void theyStayThoughTheHostWasAbandoned() {
    cluster.stop(holders.get(2));
    endProcesses();
    eventually("it is confirmed", () -> cluster.client.detections(RUN, null, 0, 1).size() == 1);
    cluster.stopShipper();
    cluster.client.finishRun(RUN, RunFinish.of(List.of("a", "b")));
    cluster.client.abandon(RUN, new Abandon(Abandon.Kind.HOST, "host"));
    silenceTheOnlyCopies();

    assertThatThrownBy(() -> leave(0)).hasMessageContainingAll("only copies", "delete the run");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyStayIfAProcessOutlivedTheFinish(boolean abandoned) {
    cluster.probe(RUN, "b").close();
    cluster.client.finishRun(RUN, RunFinish.of(List.of("a", "b")));
    assertThat(cluster.client.awaitVerdicts(RUN, Duration.ofMinutes(1))).isTrue();
    eventually("no copy is missing", this::noCopyIsMissing);
    cluster.stop(holders.get(2));
    List<StoredHistory> listed = cluster.client.histories(RUN);
    long before = listed.stream().mapToLong(StoredHistory::length).sum();
    probe.flag("f").set(false);
    eventually(
        "more is confirmed",
        () ->
            cluster.client.histories(RUN).stream().mapToLong(StoredHistory::length).sum() > before);
    cluster.stopShipper();
    if (abandoned) {
      cluster.client.abandon(RUN, new Abandon(Abandon.Kind.PROCESS, "a"));
      cluster.finalReport(RUN);
    }
    silenceTheOnlyCopies();

    assertThatThrownBy(() -> leave(0)).hasMessageContainingAll("only copies", "delete the run");
    cluster.client.deleteRun(RUN);
    leave(0);
  }

  @Test
  void theyLeaveIfTheOthersHaveAllThatWasListed() {
    endProcesses();
    finish();
    eventually("no copy is missing", this::noCopyIsMissing);
    List<StoredHistory> confirmed = cluster.client.histories(RUN);
    cluster.stop(holders.get(0));
    cluster.stop(holders.get(1));

    leave(0);
    leave(1);

    assertThat(cluster.client.histories(RUN)).hasSize(2).isEqualTo(confirmed);
  }

  @Test
  void theyCanLeaveThoughTheRunHasNoWatchAndItsHostHasGone() {
    endProcesses();
    cluster.client.removeWatch(RUN, "w");
    finish();
    eventually("no copy is missing", this::noCopyIsMissing);
    eventually("the host has listed", () -> cluster.run(RUN).facts().hasEveryList());
    cluster.stopShipper();
    cluster.stop(holders.get(0));
    cluster.stop(holders.get(1));
    cluster.client.runs();

    leave(0);
    leave(1);
    assertThat(cluster.client.histories(RUN)).hasSize(2);
  }

  /** Whichever node stood in for the third holder loses what it has. */
  private void silenceTheOnlyCopies() {
    for (int node = 0; node < cluster.addresses.size(); node++) {
      if (!holders.contains(node)) {
        cluster.stop(node);
        cluster.emptyStore(node);
        cluster.start(node, Start.RESTART);
        eventually(
            "it votes again",
            () -> cluster.client.status().nodes().stream().filter(Status.Node::voter).count() == 4);
      }
    }
    cluster.stop(holders.get(0));
    cluster.stop(holders.get(1));
    cluster.start(holders.get(2), Start.RESTART);
    cluster.client.runs();
  }

  private long storedBytes() {
    return cluster.client.histories(RUN).stream().mapToLong(StoredHistory::length).sum();
  }

  private long writtenBytes() {
    try {
      long bytes = 0;
      for (var history : new Spool(root.resolve("spool")).run(RUN).histories()) {
        try (SpoolReader spool = history.open()) {
          bytes += spool.length();
        }
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean noCopyIsMissing() {
    return cluster.client.status().nodes().stream().allMatch(n -> n.missingCopies() == 0);
  }

  private void endProcesses() {
    try (Probe other = cluster.probe(RUN, "b")) {
      other.flag("f").set(true);
    }
    probe.close();
  }

  private void finish() {
    cluster.client.finishRun(RUN, RunFinish.of(List.of("a", "b")));
    cluster.finalReport(RUN);
  }

  private void leave(int holder) {
    cluster.client.removeMember(address(holder));
  }

  private Address address(int holder) {
    return cluster.addresses.get(holders.get(holder));
  }
}
