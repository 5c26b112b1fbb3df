package io.cutwatch.shipper;

import static io.cutwatch.shipper.TestCluster.RUN;
import static io.cutwatch.shipper.TestCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cutwatch.model.RunFacts;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.HostRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host loses power, and a spool comes back as it was when it was last written to the disk. */
class PowerLossTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int BOOT_TEXT_AT = 516;

  @TempDir Path directory;
  private TestCluster cluster;
  private Probe probe;
  private Path file;
  private byte[] onDisk;

  @BeforeEach
  void openProbe() throws IOException {
    cluster = new TestCluster(directory, 1, null);
    cluster.setRun(RunState.RUNNING);
    probe = open();
    file = spoolFile();
    writeBack();
    probe.flag("x").set(true);
  }

  @AfterEach
  void stop() {
    probe.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHistoryThatWasListedWholeIsNotLost(boolean endsBeforeTheFinish) throws Exception {
    if (endsBeforeTheFinish) {
      probe.close();
    }
    cluster.setRun(RunState.FINISHED, "host");
    try (Shipper unused = ship()) {
      await("the list", () -> !cluster.listed().isEmpty());
      cluster.setRun(RunState.FINISHED);
      probe.close();
      await("the spool to be deleted", () -> Files.notExists(file));
    }
    assertWholeAfterALossOfPower();
  }

  @Test
  void norIsOneWhoseHostHadRetired() throws Exception {
    probe.close();
    shipAndRetire();
    assertWholeAfterALossOfPower();
  }

  @Test
  void aHistoryIsWholeAfterALossOfPowerIfItsShipperHadDrained() throws Exception {
    probe.close();
    try (Shipper shipper = ship()) {
      assertThat(shipper.drain(PATIENCE)).isTrue();
    }
    assertThat(cluster.requests).noneMatch(HostRequest.Retire.class::isInstance);
    assertWholeAfterALossOfPower();
  }

  @Test
  void aNoteOfDeliveryThatCouldNotBeWrittenIsTriedAgain() throws Exception {
    Path note = file.resolveSibling("delivered");
    Path obstacle = Files.createDirectories(file.resolveSibling("delivered.new/obstacle"));
    probe.close();
    try (Probe living = Probe.builder("b").run(RUN).spool(spool()).open()) {
      living.flag("x").set(true);
      cluster.setRun(RunState.FINISHED, "host");
      try (Shipper unused = ship()) {
        await("the spool to be deleted", () -> Files.notExists(file));
        Files.delete(obstacle);
        await("the note, whose sync makes that deletion last", () -> Files.exists(note));
      }
    }
  }

  @Test
  void oneThatRestartedSinceIsLost() throws Exception {
    probe.close();
    shipAndRetire();
    probe = open();
    writeBack(); // A restart syncs the header.
    probe.close();
    losePower();
    shipAndRetire();
    assertThat(losses()).hasSize(1);
  }

  @Test
  void soIsOneWhoseFlagChangedAfterItsClose() throws Exception {
    probe.close();
    shipAndRetire();
    probe.flag("x").set(false);
    writeBack();
    losePower();
    shipAndRetire();
    assertThat(losses()).hasSize(1);
  }

  /** A probe does not wait for its spool to be synced, so the rest cannot be kept. */
  @Test
  void aHistoryThatWasNotYetShippedIsNamedAsLostAndWhatWasShippedStays() throws Exception {
    try (Shipper unused = ship()) {
      await("the first change to be stored", () -> !cluster.lengths(0).isEmpty());
    }
    long history = cluster.lengths(0).keySet().iterator().next();
    byte[] shipped = cluster.bytes(0, history);
    probe.flag("x").set(false);
    probe.close();
    losePower();

    shipAndRetire();

    assertThat(losses())
        .extracting(HostRequest.ReportLoss::loss)
        .extracting(RunFacts.Loss::history, RunFacts.Loss::process)
        .containsExactly(tuple(history, "a"));
    assertThat(reports())
        .extracting(each -> each.loss().history(), each -> each.loss().deadByMicros() != null)
        .containsExactly(tuple(history, false), tuple(history, true));
    assertThat(cluster.bytes(0, history)).startsWith(shipped);
  }

  @Test
  void soIsOneOfWhichNothingWasShipped() throws Exception {
    probe.close();
    losePower();
    shipAndRetire();
    assertThat(losses()).hasSize(1);
  }

  private void assertWholeAfterALossOfPower() throws Exception {
    long length = cluster.lengths(0).values().iterator().next();
    losePower();
    cluster.requests.clear();
    shipAndRetire();
    assertThat(losses()).isEmpty();
    assertThat(cluster.listed()).isNotEmpty().allMatch(history -> history.length() == length);
  }

  private void writeBack() throws IOException {
    onDisk = Files.readAllBytes(file);
  }

  private void losePower() throws IOException {
    Files.deleteIfExists(file);
    Files.write(file, ByteBuffer.wrap(onDisk).put(BOOT_TEXT_AT, "earlier".getBytes(UTF_8)).array());
  }

  private void shipAndRetire() throws InterruptedException {
    try (Shipper shipper = ship()) {
      if (!shipper.retire(PATIENCE)) {
        throw new IllegalStateException("the shipper has not retired");
      }
    }
  }

  private Shipper ship() {
    return Shipper.start(new ShipperConfig("host", spool(), cluster.addresses, null, null));
  }

  private Probe open() {
    return Probe.builder("a").run(RUN).spool(spool()).open();
  }

  private Path spool() {
    return directory.resolve("spool");
  }

  private Path spoolFile() throws IOException {
    return Directories.list(new Spool(spool()).run(RUN).directory()).stream()
        .filter(each -> each.toString().endsWith(".spool"))
        .findAny()
        .orElseThrow();
  }

  /** Without the reports that only date them. */
  private List<HostRequest.ReportLoss> losses() {
    return reports().stream().filter(report -> report.loss().deadByMicros() == null).toList();
  }

  private List<HostRequest.ReportLoss> reports() {
    return cluster.requests.stream()
        .filter(HostRequest.ReportLoss.class::isInstance)
        .map(HostRequest.ReportLoss.class::cast)
        .distinct()
        .toList();
  }
}
