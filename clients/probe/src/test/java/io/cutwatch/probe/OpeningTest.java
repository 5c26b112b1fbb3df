package io.cutwatch.probe;

import static io.cutwatch.probe.StampKind.DIRECT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolRun;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OpeningTest {
  @TempDir Path root;

  @Test
  void anInterruptedThreadCanOpenAProbeAndStaysInterrupted() {
    Thread.currentThread().interrupt();
    try (Probe probe = Shipment.probe(root, "a", StampKind.DIRECT).open()) {
      assertThat(probe.isEnabled()).isTrue();
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunsNameIsReadAsUtf8InAnyLocale(Application language) throws Exception {
    String setUp = "export LC_ALL=POSIX CUTWATCH_RUN=$(printf 'pr\\303\\274fung'); exec \"$@\"";
    language.start(root, "sh", "-c", setUp, "sh").destroyForcibly().waitFor();

    assertThat(new Spool(root).runs()).extracting(SpoolRun::name).containsExactly("prüfung");
  }

  /** Listing a directory allocates over a hundred bytes for each file. */
  @Test
  void openingDoesNoWorkForTheOtherFilesOfItsRun() throws IOException {
    int others = 3000;
    bytesToOpen("a");
    long alone = bytesToOpen("b");
    Path directory = new Spool(root).run(Shipment.RUN).directory();
    for (int other = 0; other < others; other++) {
      Files.createFile(directory.resolve("%016x-%012x.spool.lock".formatted(other, other)));
    }

    assertThat(bytesToOpen("c")).isLessThan(alone + 30 * others);
  }

  @Test
  void aHistoryOfAReleaseThatKeptNoIndexIsContinued() throws IOException {
    Shipment.probe(root, "a", DIRECT).open().close();
    Path directory = new Spool(root).run(Shipment.RUN).directory();
    try (DirectoryStream<Path> index = Files.newDirectoryStream(directory, "index*")) {
      for (Path file : index) {
        Files.delete(file);
      }
    }

    Shipment.probe(root, "b", DIRECT).open().close();
    Shipment.probe(root, "a", DIRECT).open().close();

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().records)
          .containsExactly("open a", "closed", "restart", "closed");
    }
  }

  @Test
  void aDeletedHistoryIsPassedOver() throws IOException {
    Shipment.probe(root, "a", DIRECT).open().close();
    long deleted = Shipment.histories(root).get(0).id();
    Shipment.histories(root).get(0).delete();

    Shipment.probe(root, "a", DIRECT).open().close();

    assertThat(Shipment.histories(root)).singleElement().matches(entry -> entry.id() != deleted);
  }

  @Test
  void itOpensThoughTheDirectoryIsDeletedMeanwhile() throws IOException {
    for (int round = 0; round < 20; round++) {
      SpoolRun run = new Spool(root).run(Shipment.RUN);
      run.delete();
      CompletableFuture<Void> opening =
          CompletableFuture.runAsync(() -> Shipment.probe(root, "a", DIRECT).open().close());
      while (!opening.isDone() && !Files.exists(run.directory().resolve("index"))) {
        Thread.onSpinWait();
      }
      try {
        run.delete();
      } catch (DirectoryNotEmptyException probeWasFaster) {
        // A shipper would try again later.
      }

      assertThat(opening).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  private long bytesToOpen(String process) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Shipment.probe(root, process, DIRECT).open().close();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
