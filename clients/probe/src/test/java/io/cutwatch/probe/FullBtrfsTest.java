package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A full disk on a file system that copies on write. It needs mkfs.btrfs and a loop device. */
@Tag("root")
class FullBtrfsTest {
  @TempDir Path directory;
  private Path spool;

  @BeforeEach
  void mount() throws Exception {
    spool = Files.createDirectory(directory.resolve("disk")).resolve("spool");
    shell("truncate -s 128M image && mkfs.btrfs -q image && mount -o loop image disk");
  }

  @AfterEach
  void unmount() throws Exception {
    shell("umount -l disk");
  }

  @ParameterizedTest
  @EnumSource
  void theApplicationGoesOn(Application language) throws Exception {
    assertSurvivesAFullDisk(language.start(spool));

    shell("rm disk/[1-6]; sync -f disk");
    try (Shipment shipment = new Shipment(spool, "a")) {
      assertThat(shipment.shipAll().last(1)).containsExactly("gap");
    }
  }

  @Test
  @ExpectedToFail(
      value = "A block that a snapshot shares is copied whatever the file's attributes",
      withExceptions = AssertionError.class)
  void theApplicationGoesOnAfterASnapshotToo() throws Exception {
    Process application = Application.PYTHON.start(spool);
    shell("btrfs subvolume snapshot disk disk/snapshot");
    assertSurvivesAFullDisk(application);
  }

  @ParameterizedTest
  @EnumSource
  void aSpoolInItsOwnSubvolumeIsLeftOutOfASnapshot(Application language) throws Exception {
    shell("btrfs subvolume create disk/spool && chmod 700 disk/spool");
    Process application = language.start(spool);
    shell("btrfs subvolume snapshot disk disk/snapshot");
    assertSurvivesAFullDisk(application);
  }

  private void assertSurvivesAFullDisk(Process application) throws Exception {
    try {
      shell("for n in 1 2 3 4 5 6; do dd if=/dev/urandom of=disk/$n bs=4k; sync -f disk; done");
    } finally {
      application.getOutputStream().close();
    }
    application.waitFor(2, TimeUnit.MINUTES);
    assertThat(application.destroyForcibly().waitFor()).isZero();
  }

  private void shell(String script) throws IOException, InterruptedException {
    Process shell =
        new ProcessBuilder("sh", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = String.join("\n", shell.inputReader().lines().toList());
    if (shell.waitFor() != 0) {
      throw new IOException(script + ": " + output);
    }
  }
}
