package io.cutwatch.probe;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolReader.State;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Applications that read every file of their own spool, which drops a process's POSIX locks. */
@Tag("slow")
class OwnSpoolTest {
  private final List<Process> children = new ArrayList<>();
  private Path root;

  @BeforeEach
  void useAPathTooLongForASocket(@TempDir Path directory) throws IOException {
    root = Files.createDirectory(directory.resolve("deep".repeat(30)));
  }

  @AfterEach
  void killAll() throws InterruptedException {
    for (Process child : children) {
      child.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "JAVA,JAVA,false",
    "JAVA,JAVA,true",
    "JAVA,PYTHON,false",
    "JAVA,PYTHON,true",
    "JAVA,GO,false",
    "JAVA,GO,true",
    "GO,JAVA,false",
    "GO,GO,false",
    "JAVA,NODE,false",
    "JAVA,NODE,true",
    "NODE,JAVA,false",
    "NODE,NODE,false",
    "PYTHON,JAVA,false",
    "PYTHON,PYTHON,false"
  })
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aHistoryIsNeitherSealedNorTakenUntilItsProcessDies(
      Application first, Application namesake, boolean otherContainer) throws Exception {
    Process reader = start(first);
    try (Shipment shipment = new Shipment(root, "a")) {
      if (otherContainer) {
        moveToAnotherContainer(Path.of(shipment.entry.file() + ".owner"));
      }
      while (otherContainer && shipment.reader.state() == State.UNKNOWN) { // Until it locks again.
        assertThat(shipment.reader.seal()).isFalse();
      }
      for (int look = 0; look < 5; look++) {
        assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
        assertThat(shipment.reader.seal()).isFalse();
      }
      start(namesake);
      assertThat(Shipment.histories(root)).hasSize(2);

      reader.destroyForcibly().waitFor();
      assertThat(shipment.reader.state()).isEqualTo(State.DEAD);
      start(namesake);
      assertThat(shipment.shipAll().count("restart")).isOne();
    }
  }

  @Test
  void aShipperThatSeesTheProcessLeavesTheSpoolWithPlainFilesOnly() throws IOException {
    new Spool(root).announceShipper();
    start(Application.JAVA);

    assertThat(specialFiles()).isEmpty();
  }

  /** Only a socket can show a Java process's life to another container. */
  @Test
  void withNoShipperOnlyAnOpenJavaProbeHasASocket() throws IOException {
    start(Application.PYTHON);
    assertThat(specialFiles()).isEmpty();

    Probe probe = Shipment.probe(root, "b", StampKind.DIRECT).open();
    assertThat(specialFiles()).singleElement().asString().endsWith(".sock");
    probe.close();
    assertThat(specialFiles()).isEmpty();
  }

  private List<String> specialFiles() throws IOException {
    try (Stream<Path> all = Files.walk(root)) {
      return all.filter(path -> !Files.isRegularFile(path) && !Files.isDirectory(path))
          .map(Path::toString)
          .toList();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSuccessorThatCannotSeeTheProcessWaitsForTheShipperThatCan(Application successor)
      throws Exception {
    new Spool(root).announceShipper();
    start(Application.JAVA);
    try (Shipment shipment = new Shipment(root, "a");
        FileChannel shipper =
            FileChannel.open(root.resolve(Spool.SHIPPER_LOCK_FILE), CREATE, WRITE)) {
      shipper.lock();
      moveToAnotherContainer(Path.of(shipment.entry.file() + ".owner"));
      moveToAnotherContainer(root.resolve("shipper.owner"));
      start(successor);

      assertThat(shipment.shipAll().count("restart")).isZero();
      assertThat(Shipment.histories(root)).hasSize(2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aProcessThatNobodyCanSeeIsNotTakenForDeadNorForAStranger(Application successor)
      throws Exception {
    new Spool(root).announceShipper();
    start(Application.JAVA);
    try (Shipment shipment = new Shipment(root, "a")) {
      moveToAnotherContainer(Path.of(shipment.entry.file() + ".owner"));

      assertThat(shipment.reader.state()).isEqualTo(State.UNKNOWN);
      assertThat(shipment.reader.seal()).isFalse();

      start(successor);
      assertThat(shipment.others()).singleElement().matches(other -> other.count("damage") == 1);
    }
  }

  @Test
  @Tag("root")
  void aRestartWithAReadOnlyTmpFindsItsPredecessorDead() throws Exception {
    start(Application.JAVA).destroyForcibly().waitFor();
    try (Shipment shipment = new Shipment(root, "a")) {
      moveToAnotherContainer(Path.of(shipment.entry.file() + ".owner"));
      String readOnly =
          "mount --rbind /tmp /tmp && mount --bind $0 $0 && mount -o remount,bind,ro /tmp && exec \"$@\"";
      children.add(
          Application.JAVA.start(root, "unshare", "-m", "sh", "-c", readOnly, root.toString()));

      assertThat(shipment.shipAll().count("restart")).isOne();
    }
  }

  /** Makes the file name a mount of /proc that no process here has. */
  static void moveToAnotherContainer(Path owner) throws IOException {
    Files.writeString(owner, Files.readString(owner).replaceFirst("[0-9]+", "0"));
  }

  private Process start(Application language) throws IOException {
    Process child = language.start(root);
    children.add(child);
    return child;
  }
}
