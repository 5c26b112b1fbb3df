package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.store.disk.LocalDisk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** History has filled a disk, and the ledger has taken some of what was left for it. */
@Tag("root")
class FullDiskTrimTest {
  private static final int LENGTH = 8 << 20;

  @TempDir Path root;

  @BeforeEach
  void mount() throws IOException, InterruptedException {
    run("mount", "-t", "tmpfs", "-o", "mode=700,size=64M", "disk", root.toString());
  }

  @AfterEach
  void unmount() throws IOException, InterruptedException {
    run("umount", "--lazy", root.toString());
  }

  @Test
  void trimmingStillFreesIt() throws IOException {
    try (var disk = new LocalDisk(root.resolve("store"))) {
      var catalog = new StoreCatalog("a", disk, StoreLimits.DEFAULT);
      Partition partition = catalog.partition("run", 0);
      partition.files.add(segment -> segment.add(1, 0, new byte[LENGTH], 0, LENGTH));
      Files.write(root.resolve("ledger"), new byte[50 << 20]);
      assertThatThrownBy(() -> disk.write("more", 0, new byte[1], 1))
          .hasMessageContaining("No space");

      Map<Long, Long> starts = Map.of(1L, LENGTH - 1_000L);
      partition.run.writeStarts(disk, starts);
      catalog.setStarts(partition.run, starts);
      for (Segment bloated : partition.files.bloated()) {
        partition.files.shrink(bloated);
      }

      disk.write("more", 0, new byte[1], 1);
      assertThat(partition.diskBytes()).isBetween(1_000L, 2_000L);
    }
  }

  private static void run(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }
}
