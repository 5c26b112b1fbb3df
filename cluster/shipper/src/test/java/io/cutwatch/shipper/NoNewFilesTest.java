package io.cutwatch.shipper;

import static io.cutwatch.shipper.TestCluster.RUN;
import static io.cutwatch.shipper.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.HostRequest;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The spool's disk refuses even an empty file, as a full XFS does, when a shipper meets a run. */
@Tag("root")
class NoNewFilesTest {
  @TempDir Path directory;
  private Path disk;

  @BeforeEach
  void mount() throws IOException, InterruptedException {
    disk = Files.createDirectory(directory.resolve("disk"));
    run("mount", "-t", "tmpfs", "-o", "mode=700,nr_inodes=100", "disk", disk.toString());
  }

  @AfterEach
  void unmount() throws IOException, InterruptedException {
    run("umount", "--lazy", disk.toString());
  }

  @Test
  void itShipsAtOnceAndListsOnceThereIsRoom() throws Exception {
    Path spool = disk.resolve("spool");
    try (var cluster = new TestCluster(directory, 1, null)) {
      var config = new ShipperConfig("host", spool, cluster.addresses, null, null);
      Shipper.start(config).close();
      cluster.setRun(RunState.RUNNING);
      Probe.builder("a").run(RUN).spool(spool).open().close();
      Path ballast = Files.createDirectory(disk.resolve("ballast"));
      for (int file = 0; new File(ballast.toFile(), "" + file).mkdir(); file++) {}

      try (Shipper unused = Shipper.start(config)) {
        await("the history", () -> !cluster.lengths(0).isEmpty());
        Directories.deleteTree(ballast);
        cluster.setRun(RunState.FINISHED, "host");
        await("the list", () -> !cluster.listed().isEmpty());
      }

      assertThat(cluster.requests).noneMatch(HostRequest.DoubtList.class::isInstance);
    }
  }

  private static void run(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }
}
