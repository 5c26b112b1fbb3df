package io.cutwatch.shipper;

import static io.cutwatch.shipper.TestCluster.RUN;
import static io.cutwatch.shipper.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolRun;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real probes, spools, sockets and disks. The simulation covers the interleavings. */
class ShipperTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int BOOT_TEXT_AT = 516;

  @TempDir Path directory;

  @Test
  void shipsThreeCopiesOverTlsAndListsAtTheFinish() throws Exception {
    Credential credential = Credential.load(Path.of("../../testing/credentials/ours.p12"));
    record("a", 200_000).close();
    record("b", 3).close();
    Map<Long, byte[]> expected = spooled();
    try (TestCluster cluster = new TestCluster(directory, 3, credential);
        Shipper shipper = ship(cluster, credential)) {
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();
      assertThat(cluster.lengths(0)).as("the run has not started").isEmpty();

      cluster.setRun(RunState.FINISHED, "host");
      await("the list", () -> !cluster.listed().isEmpty());

      assertThat(cluster.listed())
          .extracting(RunFacts.Listed::process)
          .containsExactlyInAnyOrder("a", "b");
      for (RunFacts.Listed history : cluster.listed()) {
        assertThat(expected.get(history.history())).hasSize((int) history.length());
      }
      awaitCopies(cluster, expected, 0, 1, 2);
      await("the spools to be deleted", () -> entries().isEmpty());
      assertPrivate(cluster.directory(0));
    }
  }

  @Test
  void aStoreThatWasDownCatchesUpWithNoShipper() throws Exception {
    record("a", 100_000).close();
    Map<Long, byte[]> expected = spooled();
    try (TestCluster cluster = new TestCluster(directory, 3, null)) {
      cluster.store(2).close();
      cluster.setRun(RunState.RUNNING);
      try (Shipper shipper = ship(cluster, null)) {
        assertThat(shipper.retire(PATIENCE)).isTrue();
      }
      assertThat(cluster.requests)
          .endsWith(new HostRequest.Retire(cluster.host(), List.of(RUN), false));
      assertThat(cluster.listed()).hasSize(1);

      cluster.restart(2);
      awaitCopies(cluster, expected, 2);
    }
  }

  @Test
  void aDamagedFileIsNeverServedAndIsMended() throws Exception {
    record("a", 50_000).close();
    Map<Long, byte[]> expected = spooled();
    try (TestCluster cluster = new TestCluster(directory, 3, null);
        Shipper shipper = ship(cluster, null)) {
      cluster.setRun(RunState.RUNNING);
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();
      await("a synced copy", () -> cluster.store(0).status().diskBytes() > 50_000);
      awaitCopies(cluster, expected, 0, 1, 2);
      cluster.store(0).close();
      // Sightings keep coming, so a new log may follow at once.
      List<Path> logs = files(cluster.directory(0), "pages-.*");
      cluster.restart(0);
      await(
          "the log to be filed",
          () ->
              logs.stream().noneMatch(Files::exists)
                  && !files(cluster.directory(0), "segment-.*[0-9]").isEmpty());
      Path file = files(cluster.directory(0), "segment-.*[0-9]").get(0);
      try (RandomAccessFile damaged = new RandomAccessFile(file.toFile(), "rw")) {
        damaged.seek(10_000);
        damaged.writeBytes("not history");
      }

      awaitCopies(cluster, expected, 0);
    }
  }

  @Test
  void aRunningProcessIsSightedAndKeepsItsHostListed() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster, null)) {
      cluster.setRun(RunState.RUNNING);
      Probe probe = record("a", 1);
      long since = System.currentTimeMillis() * 1_000;
      long[] alive = {0};
      await(
          "a sighting",
          () -> {
            cluster.store(0).histories(RUN, (run, history, length, micros) -> alive[0] = micros);
            return alive[0] > since;
          });
      assertThat(lastSeenInSpool()).isGreaterThanOrEqualTo(alive[0]);
      assertThat(shipper.retire(Duration.ofMillis(300))).isFalse();

      probe.close();
      assertThat(shipper.retire(PATIENCE)).isTrue();
    }
  }

  /** It has seen that the run is not finished, and is paused before it writes its RESTART. */
  @Test
  void aHistoryIsNotListedAsEndedWhileARestartHoldsIt() throws Exception {
    record("a", 1).close();
    Path lockFile = files(spool(), ".*\\.spool\\.lock").get(0);
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        FileChannel locks = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
      FileLock restart = locks.lock(0, 2, false);
      try (Shipper unused = ship(cluster, null)) {
        cluster.setRun(RunState.FINISHED, "host");
        await("the finish mark", () -> !files(spool(), SpoolRun.FINISHED_FILE).isEmpty());
        Thread.sleep(RunShipping.CONFIRMATION_PATIENCE_MILLIS + 2_000);
        assertThat(cluster.listed()).isEmpty();

        restart.release();
        await("the list", () -> !cluster.listed().isEmpty());
      }
    }
  }

  /** The field that docs/formats.md gives, of the one main file. */
  private long lastSeenInSpool() throws IOException {
    try (Stream<Path> files = Files.walk(spool())) {
      Path main = files.filter(file -> file.toString().endsWith(".spool")).findAny().orElseThrow();
      return ByteBuffer.wrap(Files.readAllBytes(main)).order(ByteOrder.LITTLE_ENDIAN).getLong(200);
    }
  }

  @Test
  void sealsTheHistoryOfAProcessThatDied() throws Exception {
    DyingProcess.end(DyingProcess.start(spool()));
    int unsealedLength = spooled().values().iterator().next().length;
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster, null)) {
      cluster.setRun(RunState.FINISHED, "host");

      assertThat(shipper.retire(PATIENCE)).isTrue();

      assertThat(cluster.listed()).singleElement().matches(h -> h.length() > unsealedLength);
    }
  }

  @Test
  void aSpoolFromBeforeARebootIsReportedLostAndNeverSent() throws Exception {
    record("a", 10).close();
    SpoolEntry entry = entries().get(0);
    try (RandomAccessFile file = new RandomAccessFile(entry.file().toFile(), "rw")) {
      file.seek(BOOT_TEXT_AT);
      file.writeBytes("earlier");
    }
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster, null)) {
      cluster.setRun(RunState.FINISHED, "host");

      assertThat(shipper.retire(PATIENCE)).isTrue();

      assertThat(cluster.requests)
          .containsSubsequence(
              new HostRequest.ReportLoss(
                  RUN, new RunFacts.Loss(entry.id(), "a", RunShipping.REBOOT)),
              new HostRequest.ListHistories(RUN, cluster.host(), List.of(), true, List.of()));
      assertThat(cluster.lengths(0)).isEmpty();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theSpoolsOfAFinishedRunDoNotStayMapped() throws Exception {
    for (int i = 0; i < 150; i++) {
      record("p" + i, 1).close();
    }
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster, null)) {
      cluster.setRun(RunState.FINISHED, "host");
      assertThat(shipper.retire(PATIENCE)).isTrue();

      await("the spools to be unmapped", () -> mappedSpools() < 100);
    }
  }

  private long mappedSpools() {
    try (Stream<String> mappings = Files.lines(Path.of("/proc/self/maps"))) {
      return mappings.filter(line -> line.contains(spool().toString())).count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void deletingARunFreesItsSpoolsAndCopies() throws Exception {
    record("a", 10).close();
    Map<Long, byte[]> expected = spooled();
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster, null)) {
      cluster.setRun(RunState.RUNNING);
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();
      awaitCopies(cluster, expected, 0);

      cluster.setRun(RunState.DELETED);

      await("an empty store", () -> cluster.store(0).status().diskBytes() == 0);
      await("an empty spool", () -> files(spool(), ".*\\.run").isEmpty());
    }
  }

  @Test
  void spoolsOfAnotherClustersRunAreNotShipped() throws Exception {
    record("a", 10).close();
    try (TestCluster first = new TestCluster(directory.resolve("first"), 1, null);
        Shipper shipper = ship(first, null)) {
      first.setRun(RunState.RUNNING);
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();
      await("the history", () -> !first.lengths(0).isEmpty());
    }
    try (TestCluster second = new TestCluster(directory.resolve("second"), 1, null)) {
      second.setRun(RunState.FINISHED, "host");
      try (Shipper shipper = ship(second, null)) {
        assertThat(shipper.awaitReady(PATIENCE)).isTrue();
        assertThat(shipper.hasUnshipped()).isTrue();
        assertThat(shipper.retire(Duration.ofSeconds(1))).isFalse();
      }
      assertThat(second.requests).noneMatch(HostRequest.Retire.class::isInstance);
      assertThat(second.requests).noneMatch(HostRequest.ListHistories.class::isInstance);
      assertThat(second.lengths(0)).isEmpty();
    }
  }

  @Test
  void refusesASecondShipperAndPlainTextBeyondLoopback() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, null);
        Shipper shipper = ship(cluster, null)) {
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();
      assertThatThrownBy(() -> ship(cluster, null))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("already has a shipper");
      List<Address> everywhere = List.of(new Address("0.0.0.0", cluster.addresses.get(0).port()));
      assertThatThrownBy(
              () -> Shipper.start(new ShipperConfig("h", spool(), everywhere, null, null)))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("needs a credential");
    }
  }

  @Test
  void shipsThousandsOfRecordedHistoriesToThreeOfFiveStoresAndAMirror() throws Exception {
    Random random = new Random(1);
    List<RecordedHistory> histories = new ArrayList<>();
    for (int i = 0; i < 2_500; i++) {
      byte[] bytes = new byte[1 + random.nextInt(500)];
      random.nextBytes(bytes);
      histories.add(new RecordedHistory(random.nextLong() >>> 16, "p" + i, bytes));
    }
    try (TestCluster cluster = new TestCluster(directory, 5, null);
        Shipper shipper = Shipper.ofRecorded("host", cluster.addresses, null, RUN, histories)) {
      cluster.setRun(RunState.FINISHED, "host");
      assertThat(shipper.retire(PATIENCE)).isTrue();
      assertThat(cluster.listed()).hasSameSizeAs(histories).allMatch(h -> h.aliveMicros() == 0);
      await(
          "three copies of each",
          () -> IntStream.range(0, 5).map(node -> cluster.lengths(node).size()).sum() == 7_500);

      cluster.store(4).mirror(RUN, true);

      await("the mirror", () -> cluster.lengths(4).size() == histories.size());
      RecordedHistory last = histories.get(histories.size() - 1);
      awaitCopies(cluster, Map.of(last.id(), last.bytes()), 4);
    }
  }

  @Test
  void storesThatJoinTakeTheirShareEvenWhereAllThreeCopiesMove() throws Exception {
    List<RecordedHistory> histories =
        IntStream.rangeClosed(1, 300)
            .mapToObj(i -> new RecordedHistory((long) i << 39, "p" + i, new byte[] {(byte) i}))
            .toList();
    try (TestCluster cluster = new TestCluster(directory, 3, null)) {
      cluster.setRun(RunState.FINISHED, "host");
      try (Shipper shipper = Shipper.ofRecorded("host", cluster.addresses, null, RUN, histories)) {
        assertThat(shipper.retire(PATIENCE)).isTrue();
      }

      cluster.growTo(8);

      Placement placement = new Placement(cluster.members());
      for (RecordedHistory history : histories) {
        int[] nodes =
            placement.storesOf(history.id()).stream()
                .mapToInt(cluster.addresses::indexOf)
                .toArray();
        awaitCopies(cluster, Map.of(history.id(), history.bytes()), nodes);
      }
    }
  }

  private Path spool() {
    return directory.resolve("spool");
  }

  private Shipper ship(TestCluster cluster, @Nullable Credential credential) {
    List<Address> seed = cluster.addresses.subList(0, 1);
    return Shipper.start(new ShipperConfig("host", spool(), seed, credential, null));
  }

  private Probe record(String process, int changes) {
    Probe probe = Probe.builder(process).run(RUN).spool(spool()).open();
    Flag flag = probe.flag("busy");
    for (int i = 0; i < changes; i++) {
      flag.set(i % 2 == 0);
    }
    return probe;
  }

  private List<SpoolEntry> entries() {
    try {
      return new Spool(spool()).run(RUN).histories();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Map<Long, byte[]> spooled() throws IOException {
    Map<Long, byte[]> histories = new HashMap<>();
    for (SpoolEntry entry : entries()) {
      try (SpoolReader reader = entry.open()) {
        byte[] bytes = new byte[(int) reader.length()];
        reader.read(0, bytes, 0, bytes.length);
        histories.put(entry.id(), bytes);
      }
    }
    return histories;
  }

  private static void awaitCopies(TestCluster cluster, Map<Long, byte[]> expected, int... nodes)
      throws InterruptedException {
    for (int node : nodes) {
      for (Map.Entry<Long, byte[]> history : expected.entrySet()) {
        await("a copy on node " + node, () -> hasCopy(cluster, node, history));
      }
    }
  }

  /** Fails at once if the node serves a wrong byte. */
  private static boolean hasCopy(TestCluster cluster, int node, Map.Entry<Long, byte[]> history) {
    try {
      byte[] bytes = cluster.bytes(node, history.getKey());
      assertThat(Arrays.mismatch(bytes, history.getValue())).isIn(-1, bytes.length);
      return bytes.length == history.getValue().length;
    } catch (UncheckedIOException notYet) {
      return false;
    }
  }

  private static List<Path> files(Path root, String name) {
    while (true) {
      try (Stream<Path> files = Files.walk(root)) {
        return files.filter(file -> file.getFileName().toString().matches(name)).toList();
      } catch (UncheckedIOException changedMeanwhile) {
        Thread.onSpinWait();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void assertPrivate(Path root) throws IOException {
    for (Path file : files(root, ".*")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .endsWith("------");
    }
  }
}
