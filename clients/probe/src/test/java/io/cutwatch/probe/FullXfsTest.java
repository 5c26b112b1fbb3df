package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A full disk on which a copy shares the spool's blocks. It needs mkfs.xfs and a loop device. */
@Tag("root")
class FullXfsTest {
  private static final String COPY = "cp --reflink=always disk/spool/*/*.spool disk/copy";
  private static final String FILL =
      "for n in 1 2 3; do dd if=/dev/zero bs=4k >> disk/filler; sync -f disk; done";

  @TempDir Path directory;
  private Path spool;
  private Process application;

  @BeforeEach
  void mount() throws IOException {
    spool = Files.createDirectory(directory.resolve("disk")).resolve("spool");
    shell("truncate -s 300M image && mkfs.xfs -q image && mount -o loop image disk");
  }

  @AfterEach
  void unmount() throws IOException {
    if (application != null) {
      application.destroyForcibly();
    }
    shell("umount -l disk");
  }

  @ParameterizedTest
  @EnumSource
  void theApplicationGoesOn(Application language) throws Exception {
    application = language.start(spool);
    shell(COPY);
    leaveFree(5);
    if (language != Application.PYTHON) { // That has no thread, and acts in its next call.
      Shipment.await(() -> !shell("sync -f disk && filefrag -v disk/copy").contains("shared"));
    }
    shell(FILL);

    assertGoesOn();
  }

  @Test
  @ExpectedToFail(
      value = "A probe keeps no room on a disk that is nearly full already",
      withExceptions = AssertionError.class)
  void soDoesOneWhoseSpoolIsCopiedOnANearlyFullDisk() throws Exception {
    leaveFree(5);
    application = Application.PYTHON.start(spool);
    shell(COPY + "; " + FILL);

    assertGoesOn();
  }

  @Test
  @ExpectedToFail(
      value = "A probe keeps no room on a disk that has none to spare",
      withExceptions = AssertionError.class)
  void orOnOneThatHasNoRoomForAReserve() throws Exception {
    leaveFree(2);
    application = Application.PYTHON.start(spool);
    shell(COPY + "; " + FILL);

    assertGoesOn();
  }

  /** An idle one would never give it back, and later processes need it for their spools. */
  @Test
  void aProbeTakesNoReserveFromTheLastOfTheDisk() throws Exception {
    leaveFree(15);
    application = Application.PYTHON.start(spool);

    assertThat(spool.toFile().getUsableSpace()).isGreaterThan(14 << 20);
  }

  @Test
  @ExpectedToFail(
      value = "A Python probe gives its reserve back only in a call",
      withExceptions = AssertionError.class)
  void idleProbesLeaveTheRoomThatTheirSpoolsDoNotNeed() throws Exception {
    leaveFree(30);
    List<Process> workers = new ArrayList<>();
    try {
      while (workers.size() < 20) {
        workers.add(Application.PYTHON.start(spool));
      }

      assertThat(spool.toFile().getUsableSpace()).isGreaterThan(20 << 20);
    } finally {
      workers.forEach(Process::destroyForcibly);
    }
  }

  private void leaveFree(int mebibytes) throws IOException {
    long free = directory.resolve("disk").toFile().getUsableSpace();
    shell("touch disk/filler && fallocate -l " + (free - (mebibytes << 20)) + " disk/most");
  }

  private void assertGoesOn() throws Exception {
    application.getOutputStream().close();
    assertThat(application.waitFor()).isZero();
  }

  private String shell(String script) throws IOException {
    return PuppetTests.shell("cd '" + directory + "' && " + script);
  }
}
