package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.server.raft.Relay;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes of members, by an operator who does not wait for a clean status. */
@Tag("slow")
class LeaveTest extends LeaveFixture {
  private static final String UNFINISHED = "unfinished";

  @Test
  void aLiveVoterStaysWhileAnotherIsDeadAndTheDeadOneCanGo() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    Debugger client = cluster.client;
    awaitClean(client, 3);
    cluster.stop(2);
    Directories.deleteTree(cluster.directory(2));
    eventually(
        "only the dead node has a problem",
        () -> client.status().nodes().stream().allMatch(n -> n.up() == n.problems().isEmpty()));

    for (int live = 0; live < 2; live++) {
      Address address = cluster.addresses.get(live);
      assertThatThrownBy(() -> client.removeMember(address))
          .isInstanceOf(BadInputException.class)
          .hasMessageContainingAll("no majority", cluster.addresses.get(2).toString());
    }
    assertThat(cluster.ledger(0).view().leaving()).isEmpty();

    client.removeMember(cluster.addresses.get(2));
    awaitClean(client, 2);
    client.startRun(RUN, RunStart.watching(List.of()));
  }

  @Test
  void aNodeStaysUntilItsCopiesAreElsewhereAndTheStatusSaysWhy() throws Exception {
    var move = new Move();
    eventually("the new node has doubts", () -> move.hasProblem("has not heard from the stores"));

    var leave = CompletableFuture.runAsync(() -> move.client.removeMember(move.oldName));
    eventually("the old node is leaving", () -> move.hasProblem("is leaving"));
    move.client.startRun("meanwhile", RunStart.watching(List.of()));
    assertThat(move.old.ledger().status().voters()).contains(move.oldName);
    assertThat(leave).isNotDone();

    move.openTheOldStore();
    assertThat(leave).succeedsWithin(PATIENCE);
    move.assertDone();
  }

  @Test
  void aLeaveWhoseCopiesCannotMoveIsRefusedAndCanBeRepeated() throws Exception {
    var move = new Move();
    assertThatThrownBy(() -> move.client.removeMember(move.oldName))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("cannot hand over its copies", move.newName.toString());
    assertThat(move.client.histories(RUN)).isEqualTo(move.confirmed);

    move.openTheOldStore();
    move.client.removeMember(move.oldName);
    move.assertDone();
  }

  /** Its host is away too, so nobody can say what the run that goes on has had confirmed. */
  @Test
  void aStoppedFounderStaysWhileItMayHaveTheOnlyCopy() throws Exception {
    var move = new Move();
    move.client.deleteRun(RUN);
    move.addThirdVoter();
    move.old.close();

    assertThatThrownBy(() -> move.client.removeMember(move.oldName))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("only copies", UNFINISHED);

    move.client.deleteRun(UNFINISHED);
    move.client.removeMember(move.oldName);
  }

  @Test
  void aHoleThatNobodyCanFillKeepsANodeUntilItsHistoryIsAbandoned() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 2, null));
    awaitClean(cluster.client, 2);
    cluster.client.startRun(RUN, RunStart.watching(List.of()));
    long history = 1;
    Page holed = new PageBuilder().add(history, 50, new byte[10], 0).build();
    var stretch =
        new Stretch(new StreamId(RUN, Placement.groupOf(history), 1), 0, 0, List.of(holed));
    Transport transport = resources.add(new Transport("test", null));
    for (Address node : cluster.addresses) {
      transport.execute(
          () -> {
            Link link = transport.dial(node.store(), new Deaf());
            link.send(new Message.Ship("host"));
            link.send(new Message.Pages(List.of(stretch)));
          });
    }
    eventually(
        "both have the hole",
        () -> cluster.client.status().nodes().stream().allMatch(n -> n.missingCopies() == 1));

    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(1)))
        .hasMessageContainingAll("no node can account", "bytes 0 to 60");

    cluster.client.abandon(RUN, new Abandon(Abandon.Kind.HISTORY, HistoryIds.format(history)));
    cluster.client.removeMember(cluster.addresses.get(1));

    assertThat(cluster.client.runs()).hasSize(1);
  }

  @Test
  void aLeaveThatWasCutShortIsCalledOffByJoiningAgain() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    awaitClean(cluster.client, 3);
    cluster.ledger(0).submit(new Command.BeginLeave(cluster.addresses.get(2).toString())).join();
    cluster.stop(2);

    cluster.start(2, Start.JOIN);

    awaitClean(cluster.client, 3);
  }

  @Test
  void aSeatThatAnEarlierReleaseLeftBehindCanBeTakenAway() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    awaitClean(cluster.client, 3);
    Address gone = cluster.addresses.get(2);
    cluster.stop(2);
    cluster.ledger(0).submit(new Command.RemoveMember(gone.toString())).join();

    cluster.client.removeMember(gone);

    eventually("its seat is gone", () -> !cluster.ledger(0).status().voters().contains(gone));
  }

  @Test
  void aNewClusterRefusesTheStoreOfAnOldOne() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 1, null));
    awaitClean(cluster.client, 1);
    cluster.stop(0);
    Directories.deleteTree(cluster.directory(0).resolve("ledger"));

    Node founder = cluster.start(0, Start.INITIALISE);

    assertThatThrownBy(founder::awaitTermination).hasMessageContaining("another cluster");
  }

  private List<StoredHistory> playRun(Debugger client, List<Address> nodes)
      throws InterruptedException {
    Path spool = root.resolve("spool");
    var config =
        new ShipperConfig("host", spool, nodes.stream().map(Address::store).toList(), null, null);
    try (Shipper shipper = Shipper.start(config)) {
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();
      client.startRun(RUN, RunStart.watching(List.of(new WatchSpec("w", "f@a", null))));
      try (Probe probe = Probe.builder("a").run(RUN).spool(spool).open()) {
        probe.flag("f").set(true);
      }
      client.finishRun(RUN, RunFinish.of(List.of("a")));
      assertThat(client.awaitVerdicts(RUN, PATIENCE)).isTrue();
    }
    return client.histories(RUN);
  }

  /** A cluster of one with a finished run, and a second node that cannot call the first's store. */
  private final class Move {
    private final List<Address> free = FreePorts.forNodes(4);
    final Address oldName = free.get(0);
    final Address newName = free.get(1);
    private final Address oldListen = free.get(2);
    final Node old;
    final Debugger client = resources.add(new ClusterClient(List.of(newName), null, PATIENCE));
    final List<StoredHistory> confirmed;

    Move() throws Exception {
      resources.add(new Relay(oldName, oldListen));
      resources.add(new Relay(oldName.ledger(), oldListen.ledger()));
      var founders = List.of(oldName);
      Path directory = root.resolve("old");
      old =
          Node.start(
              new NodeConfig(
                  oldName, oldListen, directory, Start.INITIALISE, founders, null, null));
      resources.add(old);
      try (var unused = new Relay(oldName.store(), oldListen.store());
          var first = new ClusterClient(founders, null, PATIENCE)) {
        confirmed = playRun(first, founders);
        first.startRun(UNFINISHED, RunStart.watching(List.of()));
      }
      resources.add(
          Node.start(new NodeConfig(newName, root.resolve("new"), Start.JOIN, founders, null)));
      client.runs();
    }

    void addThirdVoter() {
      var config =
          new NodeConfig(free.get(3), root.resolve("third"), Start.JOIN, List.of(newName), null);
      Node third = resources.add(Node.start(config));
      eventually(
          "three vote",
          () ->
              third.ledger().status().memberId() != null
                  && third.ledger().status().voters().size() == 3);
      assertThat(third.ledger().barrier()).succeedsWithin(PATIENCE);
    }

    boolean hasProblem(String words) {
      return client.status().nodes().stream()
          .flatMap(node -> node.problems().stream())
          .anyMatch(problem -> problem.contains(words));
    }

    void openTheOldStore() throws IOException {
      resources.add(new Relay(oldName.store(), oldListen.store()));
    }

    /** The old node must have had no seat when it ended, or the new one has no majority. */
    void assertDone() throws InterruptedException {
      old.awaitTermination();
      old.close();
      assertThat(client.histories(RUN)).hasSize(1).isEqualTo(confirmed);
      awaitClean(client, 1);
    }
  }
}
