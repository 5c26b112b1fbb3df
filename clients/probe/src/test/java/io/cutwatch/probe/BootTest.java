package io.cutwatch.probe;

import static io.cutwatch.probe.StampKind.DIRECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolReader.State;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Containers that have a boot id of their own, which must not pass for a reboot. */
class BootTest {
  private static final int BOOT_TEXT_AT = 516;
  private static final int BOOT_START_AT = 216;
  private static final int OWN_BOOT_ID_AT = 224;

  @TempDir Path root;

  @Test
  void aSpoolThatWasFoundInUseIsOfThisBootForGood() throws IOException {
    Probe probe = Shipment.probe(root, "a", DIRECT).open();
    SpoolEntry entry = Shipment.histories(root).get(0);
    overwrite(entry, BOOT_TEXT_AT, '!');
    assertThat(stateOf(entry)).isEqualTo(State.ALIVE);

    probe.close();
    assertThat(stateOf(entry)).isEqualTo(State.ENDED);
  }

  @Test
  void aContainersSpoolIsOfThisBootOnlyIfTheHostBootedAtTheSameTime() throws IOException {
    Shipment.probe(root, "a", DIRECT).open().close();
    SpoolEntry entry = Shipment.histories(root).get(0);
    overwrite(entry, BOOT_TEXT_AT, '!');
    overwrite(entry, OWN_BOOT_ID_AT, 1);
    assertThat(stateOf(entry)).isEqualTo(State.ENDED);

    overwrite(entry, BOOT_START_AT + 5, 0);
    assertThat(stateOf(entry)).isEqualTo(State.EARLIER_BOOT);
  }

  @Tag("root")
  @ParameterizedTest
  @EnumSource
  void aProcessContinuesItsHistoryThroughContainersWithOtherIds(Application language)
      throws Exception {
    for (int life = 0; life < 2; life++) {
      Path id = Files.writeString(root.resolve("id"), "container-" + life + "\n");
      String mount = "mount --bind " + id + " /proc/sys/kernel/random/boot_id && exec \"$@\"";
      language.start(root, "unshare", "-m", "sh", "-c", mount, "sh").destroyForcibly().waitFor();
    }

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.reader.seal()).isTrue();
      assertThat(shipment.shipAll().count("restart")).isOne();
    }
  }

  private static State stateOf(SpoolEntry entry) throws IOException {
    try (SpoolReader reader = entry.open()) {
      return reader.state();
    }
  }

  private static void overwrite(SpoolEntry entry, int at, int value) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(entry.file().toFile(), "rw")) {
      file.seek(at);
      file.write(value);
    }
  }
}
