package io.cutwatch.shipper;

import static io.cutwatch.shipper.TestCluster.RUN;
import static io.cutwatch.shipper.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.HostRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A closed history is larger than the shipper's window, and one store alone confirms nothing. */
@Tag("slow")
class DeletedBacklogTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int CHANGES = 14_000;
  private static final Pattern OVERFLOW = Pattern.compile(".*\\.spool\\.(\\d+)");
  private static final String NOTE = "n".repeat(900);

  @TempDir Path directory;
  private TestCluster cluster;
  private Shipper shipper;
  private Path spools;

  @BeforeEach
  void fallBehind() throws IOException, InterruptedException {
    Path root = directory.resolve("spool");
    try (Probe probe = Probe.builder("a").run(RUN).spool(root).open()) {
      for (int change = 0; change < CHANGES; change++) {
        probe.flag("f").set(change % 2 == 0, NOTE);
      }
    }
    spools = new Spool(root).run(RUN).directory();
    cluster = new TestCluster(directory, 3, null);
    cluster.setRun(RunState.RUNNING);
    cluster.store(1).close();
    cluster.store(2).close();
    ship();
  }

  private void ship() throws InterruptedException {
    Path root = directory.resolve("spool");
    shipper = Shipper.start(new ShipperConfig("host", root, cluster.addresses, null, null));
    assertThat(shipper.awaitReady(PATIENCE)).isTrue();
  }

  @AfterEach
  void stop() {
    shipper.close();
    cluster.close();
  }

  @Test
  void itIsLostIfItsSpoolIsDeletedAfterTheList() throws Exception {
    finish();
    removeSpools();
    cluster.restart(1);

    await("the loss", () -> !losses().isEmpty());
    assertThat(losses()).extracting(RunFacts.Loss::cause).containsOnly(RunShipping.DELETED);
  }

  @Test
  void soItIsIfTheShipperThenRestarts() throws Exception {
    finish();
    cluster.awaitDelivery();
    shipper.close();
    removeSpools();
    cluster.restart(1);
    ship();

    assertThat(shipper.retire(PATIENCE)).isTrue();
    // The ledger makes a loss of each history that the host had listed as undelivered.
    assertThat(cluster.requests)
        .anyMatch(
            request ->
                request instanceof HostRequest.ListHistories list && !list.undelivered().isEmpty())
        .anyMatch(
            request -> request instanceof HostRequest.DoubtList doubt && RUN.equals(doubt.run()));
  }

  @Test
  void soIsAnotherWhoseProcessThenDies() throws Exception {
    Process victim = DyingProcess.start(directory.resolve("spool"));
    try {
      finish();
      removeSpools();
    } finally {
      DyingProcess.end(victim);
    }
    cluster.restart(1);

    await("the loss", () -> losses().stream().anyMatch(loss -> loss.process().equals("victim")));
  }

  @Test
  void itIsLostIfOneFileOfItsBacklogIsDeletedAndTheHostMayThenRetire() throws Exception {
    Files.delete(lastOverflowFile());
    cluster.restart(1);

    assertThat(shipper.retire(PATIENCE)).isTrue();
    assertThat(losses()).extracting(RunFacts.Loss::cause).containsOnly(RunShipping.DELETED);
    assertThat(cluster.listed().get(0).length()).isGreaterThan((long) CHANGES * NOTE.length());
  }

  @Test
  void itIsNotLostIfTheFileIsBackByTheFinish() throws Exception {
    Path file = lastOverflowFile();
    Path away = Files.move(file, directory.resolve("away"));
    storeAllBefore(file);
    Files.move(away, file);
    finish();

    assertThat(shipper.retire(PATIENCE)).isTrue();
    assertThat(losses()).isEmpty();
  }

  @Test
  void itIsLostIfOneFileOfItsBacklogIsTruncated() throws Exception {
    Files.write(lastOverflowFile(), new byte[0]);
    finish();
    cluster.restart(1);

    await("the loss", () -> !losses().isEmpty());
    assertThat(losses()).extracting(RunFacts.Loss::cause).containsOnly(RunShipping.TRUNCATED);
    assertThat(shipper.retire(PATIENCE)).isTrue();
  }

  @Test
  void itIsNotLostIfTheFileIsWholeAgainByTheFinish() throws Exception {
    Path file = lastOverflowFile();
    Path whole = Files.copy(file, directory.resolve("whole"));
    Files.write(file, new byte[0]);
    storeAllBefore(file);
    Files.move(whole, file, StandardCopyOption.ATOMIC_MOVE);
    finish();

    assertThat(shipper.retire(PATIENCE)).isTrue();
    assertThat(losses()).isEmpty();
  }

  private void storeAllBefore(Path file) throws IOException, InterruptedException {
    long before = numberOf(file) << 20;
    cluster.restart(1);
    await(
        "all that can be read",
        () -> cluster.lengths(0).values().stream().anyMatch(length -> length > before - 16_384));
  }

  private void finish() throws InterruptedException {
    cluster.setRun(RunState.FINISHED, "host");
    await("the list", () -> !cluster.listed().isEmpty());
  }

  /** In one step, as the shipper is at work there. */
  private void removeSpools() throws IOException {
    Files.move(spools, directory.resolve("away"));
  }

  private Path lastOverflowFile() throws IOException {
    try (Stream<Path> files = Files.list(spools)) {
      return files.max(Comparator.comparingLong(DeletedBacklogTest::numberOf)).orElseThrow();
    }
  }

  /** -1 if it is no overflow file. */
  private static long numberOf(Path file) {
    Matcher name = OVERFLOW.matcher(file.getFileName().toString());
    return name.matches() ? Long.parseLong(name.group(1)) : -1;
  }

  private List<RunFacts.Loss> losses() {
    return cluster.requests.stream()
        .filter(HostRequest.ReportLoss.class::isInstance)
        .map(request -> ((HostRequest.ReportLoss) request).loss())
        .toList();
  }
}
