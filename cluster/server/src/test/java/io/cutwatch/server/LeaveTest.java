package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Shortage;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.Resources;
import io.cutwatch.node.waiting.Threads;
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
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of members, by an operator who does not wait for a clean status. */
@Timeout(240)
class LeaveTest {
  private static final String RUN = "run";
  private static final String UNFINISHED = "unfinished";

  @TempDir Path root;

  private final Resources resources = new Resources();

  @AfterEach
  void stop() {
    resources.close();
  }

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
  @Tag("slow")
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

  /** What may have become of a store while its node was down. */
  enum Disk {
    KEPT,
    REPLACED,
    SET_BACK,
    FLIPPED_ENDS,
    FLIPPED_TRAILER,
    FLIPPED_LOG,
    FLIPPED_SEGMENT
  }

  /** Nothing is listed of a run that goes on, so only its recorded lengths show the danger. */
  @ParameterizedTest
  @CsvSource({
    "REPLACED, true",
    "REPLACED, false",
    "SET_BACK, false",
    "FLIPPED_ENDS, false",
    "FLIPPED_TRAILER, false",
    "FLIPPED_LOG, false",
    "FLIPPED_SEGMENT, false"
  })
  @Tag("slow")
  void aStoppedNodeStaysIfTheOtherCopyHasGone(Disk disk, boolean finished) throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, disk, finished);
    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(0)))
        .hasMessageContainingAll(
            "only copies", cluster.addresses.get(0).toString(), "run " + RUN + ", process");

    restart(cluster, 0);
    cluster.client.removeMember(cluster.addresses.get(0));
    if (finished) {
      assertThat(cluster.client.histories(RUN)).hasSize(1).isEqualTo(confirmed);
    } else {
      assertHasAtLeast(cluster, confirmed);
    }
  }

  /** No store can tell that it has lost files. */
  @Test
  @Tag("slow")
  void aStoppedNodeStaysIfTheOthersLackListedHistory() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    stopTheTwoWithCopies(cluster, Disk.KEPT, true);
    cluster.stop(2);
    cluster.stop(1);
    for (int node = 1; node <= 2; node++) {
      Path store = cluster.directory(node).resolve("store");
      for (Path file : Directories.list(store)) {
        if (file.getFileName().toString().matches("(pages|run)-.*")) {
          Directories.deleteTree(file);
        }
      }
    }
    cluster.start(1, Start.RESTART);
    restart(cluster, 2);

    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(0)))
        .hasMessageContainingAll("only copies", "process a: bytes 0 to");
  }

  @Test
  @Tag("slow")
  void aDeadNodeCanGoThoughTheOthersHaveBeenRestartedSince() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.KEPT, false);

    cluster.client.removeMember(cluster.addresses.get(0));

    assertHasAtLeast(cluster, confirmed);
  }

  @Test
  @Tag("slow")
  void aDeadNodeCanGoThoughTheOtherHolderHasBeenKilledSince() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    awaitClean(cluster.client, 3);
    cluster.stop(1);
    NodeProcess second = resources.add(new NodeProcess(cluster, 1));
    awaitClean(cluster.client, 3);
    cluster.startShipper();
    cluster.client.startRun(RUN, RunStart.watching(List.of(new WatchSpec("w", "f@a", null))));
    cluster.stop(2);
    List<StoredHistory> confirmed = confirmAHistory(cluster, false);
    cluster.stop(0);
    second.kill();
    cluster.start(1, Start.RESTART);
    restart(cluster, 2);

    assertThatNoException().isThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(0)));

    assertHasAtLeast(cluster, confirmed);
  }

  @Test
  @Tag("slow")
  void aDeadNodeCanGoOnceTheReplacedDiskHasBeenFilled() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.REPLACED, false);
    cluster.start(0, Start.RESTART);
    awaitClean(cluster.client, 3);
    cluster.stop(0);

    cluster.client.removeMember(cluster.addresses.get(0));

    assertHasAtLeast(cluster, confirmed);
  }

  @Test
  @Tag("slow")
  void aDeadNodeStaysWhileAHostIsAwayThatMayHaveHadMoreConfirmed() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.KEPT, false);
    cluster.stopShipper();
    Address dead = cluster.addresses.get(0);

    assertThatThrownBy(() -> cluster.client.removeMember(dead))
        .hasMessageContainingAll("only copies", "host host");
    assertThat(cluster.client.status().nodes())
        .filteredOn(node -> !node.up())
        .flatExtracting(Status.Node::problems)
        .anyMatch(problem -> problem.contains("is leaving"));
    assertThat(cluster.client.shortage(dead))
        .isEqualTo(
            new Shortage(
                List.of(),
                List.of(new Shortage.Host(RUN, "host", null)),
                List.of(dead.toString())));

    cluster.client.acceptLoss(dead, cluster.client.shortage(dead));
    cluster.client.removeMember(dead);
    assertHasAtLeast(cluster, confirmed);
    assertThat(cluster.run(RUN).facts().losses())
        .singleElement()
        .matches(loss -> loss.cause().contains("abandoned"));
  }

  @Test
  @Tag("slow")
  void aLiveNodeCanGoWhileAHostIsAway() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.REPLACED, false);
    cluster.stopShipper();
    restart(cluster, 0);

    cluster.client.removeMember(cluster.addresses.get(0));
    assertHasAtLeast(cluster, confirmed);
  }

  /** It is marked as leaving while it is down, so it never fetches that block again. */
  @Test
  @Tag("slow")
  void soCanOneWithADamagedBlock() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.FLIPPED_SEGMENT, false);
    cluster.stopShipper();
    cluster.stop(1);
    cluster.start(0, Start.RESTART);
    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(1)))
        .hasMessageContaining("only copies");
    restart(cluster, 1);

    cluster.client.removeMember(cluster.addresses.get(1));
    assertHasAtLeast(cluster, confirmed);
  }

  @Test
  @Tag("slow")
  void oneWithAFileThatNamesNoLengthsSaysThatItNeedsTheHost() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    stopTheTwoWithCopies(cluster, Disk.FLIPPED_TRAILER, false);
    cluster.stopShipper();
    restart(cluster, 0);

    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(1)))
        .hasMessageContainingAll("damaged file", "host host");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void aLossThatIsAcceptedIsNamedAndBecomesAGap(boolean finished) throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    StoredHistory lost = stopTheTwoWithCopies(cluster, Disk.REPLACED, finished).get(0);
    Address dead = cluster.addresses.get(0);
    assertThatThrownBy(() -> cluster.client.shortage(dead)).hasMessageContaining("not leaving");
    assertThatThrownBy(() -> cluster.client.removeMember(dead))
        .hasMessageContaining(Shortage.REFUSAL);

    Shortage shortage = cluster.client.shortage(dead);
    assertThat(shortage.histories())
        .containsExactly(
            new Shortage.History(RUN, lost.history(), finished ? "a" : "?", 0, lost.length()));
    assertThatThrownBy(
            () -> cluster.client.acceptLoss(dead, new Shortage(List.of(), List.of(), List.of())))
        .hasMessageContaining("more would be lost");
    assertThat(cluster.run(RUN).facts().losses()).isEmpty();

    cluster.client.acceptLoss(dead, shortage);
    cluster.client.removeMember(dead);
    cluster.client.addWatches(RUN, List.of(new WatchSpec("late", "f@a", null)));
    cluster.client.finishRun(RUN, RunFinish.of(List.of("a")));
    List<WatchReport> watches = cluster.finalReport(RUN).watches();
    assertThat(watches)
        .extracting(WatchReport::verdict)
        .containsExactly(Verdict.DETECTED, Verdict.INCOMPLETE);
    assertThat(watches.get(1).gaps())
        .anyMatch(
            gap -> lost.history().equals(gap.history()) && gap.reason().contains(dead.toString()));
    awaitClean(cluster.client, 2);
  }

  /** Only nodes 0 and 1 get a history. Then 0 stays down, and 1 returns with such a disk. */
  private List<StoredHistory> stopTheTwoWithCopies(TestCluster cluster, Disk disk, boolean finished)
      throws Exception {
    awaitClean(cluster.client, 3);
    cluster.startShipper();
    cluster.client.startRun(RUN, RunStart.watching(List.of(new WatchSpec("w", "f@a", null))));
    Path store = cluster.directory(1).resolve("store");
    cluster.stop(1);
    HostFixture.copy(store, root.resolve("backup"));
    restart(cluster, 1);
    cluster.stop(2);
    List<StoredHistory> confirmed = confirmAHistory(cluster, finished);
    cluster.stopShipper();
    if (disk == Disk.FLIPPED_SEGMENT || disk == Disk.FLIPPED_TRAILER) {
      emptyTheLog(cluster, 1);
    }
    cluster.stop(0);
    cluster.stop(1);
    if (disk == Disk.FLIPPED_ENDS) {
      flipABit(files(store, "(pages|segment)-.*"), length -> length - 1);
    } else if (disk == Disk.FLIPPED_TRAILER) {
      flipABit(files(store, "segment-[-0-9]*"), length -> length - 1);
    } else if (disk == Disk.FLIPPED_LOG) {
      flipABit(files(store, "pages-.*"), length -> 0);
    } else if (disk == Disk.FLIPPED_SEGMENT) {
      flipABit(files(store, "segment-[-0-9]*"), length -> 0);
    } else if (disk != Disk.KEPT) {
      Directories.deleteTree(store);
    }
    if (disk == Disk.SET_BACK) {
      HostFixture.copy(root.resolve("backup"), store);
    }
    cluster.start(1, Start.RESTART);
    restart(cluster, 2);
    cluster.startShipper();
    return confirmed;
  }

  private static List<StoredHistory> confirmAHistory(TestCluster cluster, boolean finished)
      throws Exception {
    try (Probe probe = cluster.probe(RUN, "a")) {
      probe.flag("f").set(true);
      eventually("it is confirmed", () -> cluster.client.detections(RUN, null, 0, 1).size() == 1);
      if (finished) {
        probe.close();
        cluster.client.finishRun(RUN, RunFinish.of(List.of("a")));
        cluster.finalReport(RUN);
      }
    }
    cluster.awaitFreedSpools();
    return cluster.client.histories(RUN);
  }

  /** A start files the pages that are confirmed again within its first second. */
  private static void emptyTheLog(TestCluster cluster, int node) {
    eventually(
        "it has a segment",
        () -> {
          Threads.sleep(Duration.ofSeconds(2));
          cluster.stop(node);
          boolean filed =
              !files(cluster.directory(node).resolve("store"), "segment-[-0-9]*").isEmpty();
          restart(cluster, node);
          return filed;
        });
  }

  private static List<Path> files(Path store, String pattern) {
    try (var files = Files.walk(store)) {
      return files.filter(file -> file.getFileName().toString().matches(pattern)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void flipABit(List<Path> files, IntUnaryOperator offset) throws IOException {
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      if (bytes.length > 0) {
        bytes[offset.applyAsInt(bytes.length)] ^= 1;
        Files.write(file, bytes);
      }
    }
  }

  private static void restart(TestCluster cluster, int node) {
    cluster.start(node, Start.RESTART);
    eventually("it is back", () -> cluster.ledger(node).status().leader() != null);
    cluster.client.runs();
  }

  /** A history that goes on may have had more on its way. */
  private static void assertHasAtLeast(TestCluster cluster, List<StoredHistory> confirmed) {
    assertThat(cluster.client.histories(RUN))
        .singleElement()
        .satisfies(
            now -> assertThat(now.length()).isGreaterThanOrEqualTo(confirmed.get(0).length()));
  }

  @Test
  @Tag("slow")
  void aHoleThatNobodyCanFillKeepsANodeUntilItsHistoryIsAbandoned() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 2, null));
    awaitClean(cluster.client, 2);
    cluster.client.startRun(RUN, RunStart.watching(List.of()));
    long history = 1;
    Page holed = new PageBuilder().add(history, 50, new byte[10], 0).build();
    var stretch =
        new Stretch(new StreamId(RUN, Placement.groupOf(history), 1), 0, 0, List.of(holed));
    Transport transport = resources.add(new Transport("test", null, 0));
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

  private static void awaitClean(Debugger client, int nodes) {
    Predicate<Status.Node> clean = node -> node.problems().isEmpty() && node.missingCopies() == 0;
    client.runs();
    eventually(
        "the status is clean",
        () -> {
          List<Status.Node> all = client.status().nodes();
          return all.size() == nodes && all.stream().allMatch(clean);
        });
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
