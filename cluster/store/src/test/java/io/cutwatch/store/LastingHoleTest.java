package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastingHoleTest {
  @Test
  void whatFollowsItLeavesTheDiskUntilItIsFilled(@TempDir Path root) throws IOException {
    try (var node = new SteppedStore(new CountingDisk(root), StoreLimits.DEFAULT)) {
      Partition partition = node.store.catalog.partition(RUN, Placement.groupOf(1));
      file(node, 1, 0, 100);
      file(node, 1, 200, 50_000);
      file(node, 2, 200, 100);

      node.store.trimBehind(RUN, Map.of(1L, 100L));
      file(node, 1, 50_200, 50_000);

      assertThat(partition.diskBytes()).isLessThan(1_000);
      node.assertServes(RUN, 1, 0, 100);
      node.assertServes(RUN, 2, 200, 100);

      file(node, 1, 100, 100);
      assertThat(node.lengths(RUN)).containsEntry(1L, 200L);
      file(node, 1, 200, 50_000);
      node.assertServes(RUN, 1, 0, 50_200);
    }
  }

  private static void file(SteppedStore node, long history, long offset, int length) {
    node.store.files.file(
        node.store.catalog.partition(RUN, Placement.groupOf(history)),
        page(history, offset, length, 0),
        () -> {});
    node.ticks(3);
  }
}
