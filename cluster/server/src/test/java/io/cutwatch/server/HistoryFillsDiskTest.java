package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import io.cutwatch.store.disk.LocalDisk;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A run's history is larger than its node's disk. */
@Tag("root")
class HistoryFillsDiskTest {
  private static final int NOTES = 80_000;
  private static final int NOTES_AT_ONCE = 1_000;
  private static final int QUERIES = 2_000;
  private static final int FLOOD_KEYS = 5_000;
  private static final long NEARLY_FULL = 36 << 20;

  @TempDir Path root;

  @BeforeEach
  void mount() throws IOException, InterruptedException {
    Files.createDirectory(root.resolve("node-0"));
    run("mount", "-t", "tmpfs", "-o", "mode=700,size=64M", "disk", "node-0");
  }

  @AfterEach
  void unmount() throws IOException, InterruptedException {
    run("umount", "--lazy", "node-0");
  }

  @Test
  void deletingItLetsTheNextRunBeChecked() throws InterruptedException {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      play(cluster, "large", NOTES);
      awaitFullStore(cluster);

      for (int query = 0; query < QUERIES; query++) {
        assertThat(cluster.client.runs()).hasSize(1);
      }
      cluster.client.deleteRun("large");
      play(cluster, "next", 1);

      assertThat(cluster.finalReport("next").watches().get(0).detectionCount()).isOne();
    }
  }

  @Test
  void aRunThatCannotBeTrimmedWaitsInItsSpoolsAndStopsNoOther() throws InterruptedException {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      var watches =
          List.of(
              new WatchSpec("w", "busy@a AND busy@b", null), new WatchSpec("end", "last@a", null));
      cluster.client.startRun(
          "r",
          new RunStart(List.of("a", "b"), List.of(), watches).retaining(Duration.ofSeconds(1)));
      try (Probe late = cluster.probe("r", "b");
          Probe flooder = cluster.probe("r", "a")) {
        Flag awaited = late.flag("busy");
        Flag last = flooder.flag("last");
        for (int part = 0; part < NOTES / NOTES_AT_ONCE; part++) {
          blink(flooder, NOTES_AT_ONCE);
          Thread.sleep(200); // A node must have time to see its disk fill.
        }
        last.set(true);
        eventually(
            "the run is paused",
            () -> cluster.client.status().toString().contains("waits in the spools"));

        play(cluster, "other", 1);
        assertThat(cluster.finalReport("other").watches().get(0).detectionCount()).isOne();

        awaited.set(true);
        eventually(
            "the match is found, and the rest is checked",
            () -> cluster.client.report("r", 0).lastSequence() == 2);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a full store takes no page, and only that page would let a trim make room",
      withExceptions = AssertionError.class)
  void historyThatWouldLetItBeTrimmedIsStillTaken() throws InterruptedException {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      var watch = new WatchSpec("w", "busy@a AND busy@b", null);
      cluster.client.startRun(
          "r",
          new RunStart(List.of("a", "b"), List.of(), List.of(watch))
              .retaining(Duration.ofSeconds(1)));
      try (Probe late = cluster.probe("r", "b")) {
        Flag awaited = late.flag("busy");
        flood(cluster, "r", NOTES);
        awaitFullStore(cluster);
        Thread.sleep(10_000); // Long enough for the flood to take what spent files give back.
        awaited.set(true);

        eventually("the match is found", () -> cluster.client.runs().get(0).detections() > 0);
      }
    }
  }

  @Test
  void itsCheckerCanStillWriteItsFiles() throws IOException {
    Path disk = root.resolve("node-0");
    try (var history = new LocalDisk(disk.resolve("store"));
        var scratch = new DiskPageFile(disk.resolve("checker"))) {
      byte[] page = new byte[4096];
      assertThatThrownBy(
              () -> {
                for (long at = 0; ; at += page.length) {
                  history.write("history", at, page, page.length);
                }
              })
          .hasMessageContaining("No space");

      scratch.write(0, ByteBuffer.allocate(512 << 10));

      assertThatThrownBy(() -> scratch.write(0, ByteBuffer.allocate(2 << 20)))
          .hasMessageContaining("No space");
    }
  }

  @Test
  void detectionsWaitAndLeaveRoomToDeleteARun() throws IOException, InterruptedException {
    run("mount", "-o", "remount,size=300M", "node-0");
    run("fallocate", "--length", "220M", "node-0/another-run");
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      List<WatchSpec> watches =
          IntStream.range(0, 20).mapToObj(i -> new WatchSpec("w" + i, "f[$k]@a", null)).toList();
      cluster.client.startRun("flood", RunStart.watching(watches));
      var random = new Random(1);
      try (Probe probe = cluster.probe("flood", "a")) {
        for (int key = 0; key < FLOOD_KEYS; key++) {
          probe.keyedFlag("f").set(key, true, new BigInteger(3_600, random).toString(16));
        }
      }
      eventually(
          "the disk is full", () -> root.resolve("node-0").toFile().getUsableSpace() < NEARLY_FULL);
      Thread.sleep(10_000); // Long enough for the rest to fill the ledger's part, if they went on.

      cluster.client.deleteRun("flood");

      assertThat(cluster.client.runs()).isEmpty();
    }
  }

  private static void play(TestCluster cluster, String run, int notes) {
    cluster.client.startRun(run, RunStart.watching(List.of(new WatchSpec("w", "last@a", null))));
    flood(cluster, run, notes);
    cluster.client.finishRun(run, RunFinish.of(List.of("a")));
  }

  private static void awaitFullStore(TestCluster cluster) throws InterruptedException {
    eventually(
        "the store has no room left",
        () -> cluster.client.status().nodes().get(0).problems().toString().contains("its log"));
  }

  private static void flood(TestCluster cluster, String run, int notes) {
    try (Probe probe = cluster.probe(run, "a")) {
      blink(probe, notes);
      probe.flag("last").set(true);
    }
  }

  private static void blink(Probe probe, int notes) {
    Flag busy = probe.flag("busy");
    for (int i = 0; i < notes; i++) {
      busy.set(true, i + "x".repeat(900));
      busy.set(false);
    }
  }

  private void run(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).directory(root.toFile()).start().waitFor()).isZero();
  }
}
