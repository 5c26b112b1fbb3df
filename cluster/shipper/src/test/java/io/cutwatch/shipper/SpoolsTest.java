package io.cutwatch.shipper;

import static io.cutwatch.shipper.TestCluster.RUN;
import static io.cutwatch.shipper.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.HostRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a shipper does with spools that have ended, cannot be read, or are replayed. */
class SpoolsTest {
  private static final int FOUND_DEAD_AT = 120;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void endedProcessesAreLetGoYetListedAndARestartContinuesItsHistory() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, null)) {
      cluster.setRun(RunState.RUNNING);
      IntStream.range(0, 300).parallel().forEach(i -> open("p" + i).close());
      try (Shipper shipper = ship(cluster)) {
        assertThat(shipper.awaitReady(PATIENCE)).isTrue();
        await("most to be archived", () -> spools() < 200);
        await("the store to know that all are confirmed", () -> cluster.lengths(0).size() == 300);
      }
      Map<Long, Long> before = cluster.lengths(0);

      try (Shipper shipper = ship(cluster)) {
        IntStream.range(0, 300).parallel().forEach(i -> open("p" + i).close());
        cluster.setRun(RunState.FINISHED, "host");
        assertThat(shipper.retire(PATIENCE)).isTrue();
        await("the archive to be deleted", () -> !Files.exists(runDirectory().resolve("ended")));
      }

      Map<Long, Long> listed = new HashMap<>();
      for (HostRequest request : cluster.requests) {
        if (request instanceof HostRequest.ListHistories list) {
          list.histories().forEach(each -> listed.merge(each.history(), each.length(), Math::max));
        }
      }
      assertThat(listed).hasSize(300).isEqualTo(cluster.lengths(0));
      before.forEach((history, length) -> assertThat(listed.get(history)).isGreaterThan(length));
    }
  }

  @Test
  void aDeathWhileTheClockCatchesUpIsDatedAfterTheLastTimeOfANamesake() throws Exception {
    Probe real = open("a");
    Path realFile = new Spool(directory.resolve("spool")).run(RUN).histories().get(0).file();
    open("a").close();
    long aheadMicros = 1_000 * (System.currentTimeMillis() + 3_600_000);
    for (SpoolEntry entry : new Spool(directory.resolve("spool")).run(RUN).histories()) {
      try (SpoolReader spool = entry.open()) {
        spool.sighted(entry.file().equals(realFile) ? 0 : aheadMicros);
      }
    }
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster)) {
      cluster.setRun(RunState.RUNNING);
      await("both histories", () -> cluster.lengths(0).size() == 2);
      real.close();
      assertThat(shipper.drain(PATIENCE)).isTrue();
    }

    var header = ByteBuffer.wrap(Files.readAllBytes(realFile)).order(ByteOrder.LITTLE_ENDIAN);
    assertThat(header.getLong(FOUND_DEAD_AT)).isGreaterThan(aheadMicros);
  }

  @Test
  void laterSpoolsMapOnlyTheirHeaderAndOnePage() throws Exception {
    List<Probe> probes = IntStream.range(0, 700).parallel().mapToObj(i -> open("p" + i)).toList();
    try (TestCluster cluster = new TestCluster(directory, 1, null)) {
      cluster.setRun(RunState.RUNNING);
      List<String> ofProbes = spoolMappings();
      try (Shipper shipper = ship(cluster)) {
        assertThat(shipper.awaitReady(PATIENCE)).isTrue();
        await("all histories", () -> cluster.lengths(0).size() == 700);

        long mapped =
            spoolMappings().stream()
                .filter(mapping -> !ofProbes.contains(mapping))
                .map(mapping -> mapping.split("[- ]"))
                .mapToLong(ends -> Long.parseLong(ends[1], 16) - Long.parseLong(ends[0], 16))
                .sum();
        assertThat(mapped >> 10).isEqualTo(640 * 20 + 60 * 8);
      }
    } finally {
      probes.parallelStream().forEach(Probe::close);
    }
  }

  private List<String> spoolMappings() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(mapping -> mapping.contains(directory.toString()) && mapping.endsWith(".spool"))
        .toList();
  }

  @Test
  void aRunsBoardIsDeletedAfterItsFinish() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster)) {
      cluster.setRun(RunState.RUNNING);
      try (Probe probe = open("a")) {
        probe.board().put(1, probe.stamp());
      }
      await("the history", () -> !cluster.lengths(0).isEmpty());
      Path board = runDirectory().resolve("board");
      assertThat(board).exists();

      cluster.setRun(RunState.FINISHED, "host");

      await("the board to be deleted", () -> !Files.exists(board));
    }
  }

  @Test
  void anUnreadableRunIsNamedInTheStatusAndStopsNoOther() throws Exception {
    open("a").close();
    Files.createDirectories(directory.resolve("spool/0.run/name"));
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster)) {
      cluster.setRun(RunState.RUNNING);

      await("the other run", () -> !cluster.lengths(0).isEmpty());
      await(
          "the problem",
          () ->
              cluster.store(0).status().hosts().stream().anyMatch(host -> host.problem() != null));
      assertThat(shipper.hasUnshipped()).isTrue();
    }
  }

  @Test
  void historyIsUnshippedWhileItsProcessLives() throws Exception {
    Probe probe = open("a");
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster)) {
      cluster.setRun(RunState.RUNNING);
      await("the history", () -> !cluster.lengths(0).isEmpty());
      assertThat(shipper.hasUnshipped()).isTrue();

      probe.close();

      assertThat(shipper.retire(PATIENCE)).isTrue();
      assertThat(shipper.hasUnshipped()).isFalse();
    }
  }

  @Test
  void aRecordingIsShippedAtItsOwnPace() throws Exception {
    AtomicLong length = new AtomicLong(10);
    var history = new RecordedHistory(1, "a", new byte[100], micros -> length.get());
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper =
            Shipper.ofRecorded("host", cluster.addresses, null, RUN, List.of(history))) {
      cluster.setRun(RunState.RUNNING);
      await("the start", () -> !cluster.lengths(0).isEmpty());
      assertThat(cluster.lengths(0)).containsEntry(1L, 10L);

      length.set(100);

      assertThat(shipper.retire(PATIENCE)).isTrue();
      assertThat(cluster.lengths(0)).containsEntry(1L, 100L);
    }
  }

  private Shipper ship(TestCluster cluster) {
    return Shipper.start(
        new ShipperConfig("host", directory.resolve("spool"), cluster.addresses, null, null));
  }

  private Probe open(String process) {
    return Probe.builder(process).run(RUN).spool(directory.resolve("spool")).open();
  }

  private Path runDirectory() {
    try {
      return new Spool(directory.resolve("spool")).run(RUN).directory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long spools() {
    return Objects.requireNonNull(
            runDirectory().toFile().list((parent, name) -> name.endsWith(".spool")))
        .length;
  }
}
