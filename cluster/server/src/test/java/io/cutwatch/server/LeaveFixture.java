package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.Resources;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.store.disk.Records;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the tests of leaves share. They are several classes, so that they run side by side. */
@Timeout(240)
abstract class LeaveFixture {
  static final String RUN = "run";

  @TempDir Path root;

  final Resources resources = new Resources();

  @AfterEach
  void stop() {
    resources.close();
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

  /** Only nodes 0 and 1 get a history. Then 0 stays down, and 1 returns with such a disk. */
  List<StoredHistory> stopTheTwoWithCopies(TestCluster cluster, Disk disk, boolean finished)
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
      stopOnceFiled(cluster, 1, confirmed.get(0));
      cluster.stop(0);
    } else {
      cluster.stop(0);
      cluster.stop(1);
    }
    if (disk == Disk.FLIPPED_ENDS) {
      for (Path log : files(store, "pages-.*")) {
        cutAfterItsHistory(log);
      }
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
    if (disk != Disk.KEPT && disk != Disk.REPLACED) {
      assertThat(StoppedStore.hasAllOf(copyOf(store), RUN, confirmed.get(0)))
          .as("the set-up has left the whole history on the disk")
          .isFalse();
    }
    cluster.start(1, Start.RESTART);
    restart(cluster, 2);
    cluster.startShipper();
    return confirmed;
  }

  static List<StoredHistory> confirmAHistory(TestCluster cluster, boolean finished)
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

  /** Leaves the node stopped, with all of the history in segments, and with no log. */
  private void stopOnceFiled(TestCluster cluster, int node, StoredHistory history)
      throws IOException, InterruptedException {
    long id = HistoryIds.parse(history.history());
    eventually(
        "it has filed the history and read it back",
        () -> cluster.account(node).verify(RUN, id, history.length()) == 0);
    cluster.stop(node);
    Path store = cluster.directory(node).resolve("store");
    deleteLogs(store);
    assertThat(StoppedStore.hasAllOf(copyOf(store), RUN, history))
        .as("its segments have the history")
        .isTrue();
  }

  private Path copyOf(Path store) throws IOException, InterruptedException {
    Path copy = Files.createTempDirectory(root, "copy").resolve("store");
    HostFixture.copy(store, copy);
    return copy;
  }

  private static void deleteLogs(Path store) throws IOException {
    for (Path log : files(store, "pages-.*")) {
      Files.delete(log);
    }
  }

  private static List<Path> files(Path store, String pattern) {
    try (var files = Files.walk(store)) {
      return files.filter(file -> file.getFileName().toString().matches(pattern)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sightings of a process go on after its last byte, and damage to those loses no history. */
  private static void cutAfterItsHistory(Path log) throws IOException {
    ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(log));
    int end = 0;
    while (records.hasRemaining()) {
      byte[] body = new byte[records.getInt()];
      records.position(records.position() + Integer.BYTES).get(body);
      end = hasHistory(new Decoder(body)) ? records.position() : end;
    }
    Files.write(log, Arrays.copyOf(records.array(), end));
  }

  private static boolean hasHistory(Decoder record) {
    assertThat(record.number()).isEqualTo(Records.VERSION);
    while (record.hasMore()) {
      for (Page page : Stretch.read(record).pages()) {
        for (var piece = new PageCursor(page); piece.next(); ) {
          if (piece.length() > 0) {
            return true;
          }
        }
      }
    }
    return false;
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

  static void restart(TestCluster cluster, int node) {
    cluster.start(node, Start.RESTART);
    eventually("it is back", () -> cluster.ledger(node).status().leader() != null);
    cluster.client.runs();
  }

  /** A history that goes on may have had more on its way. */
  static void assertHasAtLeast(TestCluster cluster, List<StoredHistory> confirmed) {
    assertThat(cluster.client.histories(RUN))
        .singleElement()
        .satisfies(
            now -> assertThat(now.length()).isGreaterThanOrEqualTo(confirmed.get(0).length()));
  }

  static void awaitClean(Debugger client, int nodes) {
    Predicate<Status.Node> clean = node -> node.problems().isEmpty() && node.missingCopies() == 0;
    client.runs();
    eventually(
        "the status is clean",
        () -> {
          List<Status.Node> all = client.status().nodes();
          return all.size() == nodes && all.stream().allMatch(clean);
        });
  }
}
