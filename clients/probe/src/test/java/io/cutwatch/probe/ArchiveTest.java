package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ArchiveTest {
  @TempDir Path root;

  @ParameterizedTest
  @EnumSource
  void aRestartInheritsTheClockOfAnArchivedSpool(StampKind kind) throws IOException {
    try (Probe probe = Shipment.probe(root, "a", kind).open()) {
      probe.flag("busy").set(true);
    }
    ByteArrayOutputStream history = new ByteArrayOutputStream();
    SpoolEntry entry = Shipment.histories(root).get(0);
    assertThat(shipAndArchive(entry, history)).isTrue();
    assertThat(Shipment.histories(root)).isEmpty();

    try (Probe probe = Shipment.probe(root, "a", kind).open()) {
      probe.flag("busy").set(true);
      assertThat(Shipment.histories(root)).containsExactly(entry);
      assertThat(shipAndArchive(entry, history)).as("a living process").isFalse();
    }
  }

  @Test
  void anArchivedSpoolTakesOneBlockAndNoNameInItsRunsDirectory() throws IOException {
    Shipment.probe(root, "a", StampKind.DIRECT).open().close();
    shipAndArchive(Shipment.histories(root).get(0), new ByteArrayOutputStream());

    try (var files = Files.walk(root)) {
      assertThat(
              files.filter(Files::isRegularFile).filter(file -> file.toString().contains(".spool")))
          .singleElement()
          .matches(file -> file.toFile().length() == 4_096);
    }
  }

  @Test
  void aDiscardedSpoolLeavesNoFileAndItsRestartBeginsANewHistory() throws IOException {
    Shipment.probe(root, "a", StampKind.DIRECT).open().close();
    SpoolEntry entry = Shipment.histories(root).get(0);
    var history = new ByteArrayOutputStream();
    shipAndArchive(entry, history);

    assertThat(entry.discardArchived(history.size() - 1)).as("with another length").isFalse();
    assertThat(entry.discardArchived(history.size())).isTrue();

    try (var files = Files.walk(root)) {
      assertThat(files).noneMatch(file -> file.getFileName().toString().contains(".spool"));
    }
    Shipment.probe(root, "a", StampKind.DIRECT).open().close();
    assertThat(Shipment.histories(root)).hasSize(1).doesNotContain(entry);
  }

  @Test
  void aSpoolThatOnlyAnOlderProbeHasHadStays() throws IOException {
    Shipment.probe(root, "a", StampKind.DIRECT).open().close();
    SpoolEntry entry = Shipment.histories(root).get(0);
    try (var file = new RandomAccessFile(entry.file().toFile(), "rw")) {
      file.seek(32);
      file.writeLong(0);
    }

    assertThat(shipAndArchive(entry, new ByteArrayOutputStream())).isFalse();
  }

  @Test
  void restartsThatRaceTheArchivingStayOneHistory() throws Exception {
    Shipment.probe(root, "a", StampKind.DIRECT).open().close();
    SpoolEntry entry = Shipment.histories(root).get(0);
    ByteArrayOutputStream history = new ByteArrayOutputStream();
    for (int restart = 0; restart < 50; restart++) {
      try (SpoolReader reader = entry.open()) {
        ship(reader, history);
        var restarted =
            CompletableFuture.runAsync(
                () -> Shipment.probe(root, "a", StampKind.DIRECT).open().close());
        LockSupport.parkNanos(10_000L * restart);
        reader.archive();
        restarted.join();
      }
      assertThat(Shipment.histories(root)).containsExactly(entry);
    }
  }

  private static boolean shipAndArchive(SpoolEntry entry, ByteArrayOutputStream history)
      throws IOException {
    try (SpoolReader reader = entry.open()) {
      ship(reader, history);
      return reader.archive();
    }
  }

  /** Fails unless all that it has shipped is one sound history. */
  private static void ship(SpoolReader reader, ByteArrayOutputStream history) throws IOException {
    byte[] bytes = new byte[(int) reader.length() - history.size()];
    reader.read(history.size(), bytes, 0, bytes.length);
    history.writeBytes(bytes);
    reader.release(history.size());
    assertThat(new DecodedHistory(history.toByteArray())).isNotNull();
  }
}
