package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store starts on a disk that refuses to read a file other than a segment. */
class UnreadableAtStartTest {
  private static final long HISTORY = 42;
  private static final StreamId STREAM = new StreamId(RUN, Placement.groupOf(HISTORY), 7);

  @TempDir Path directory;

  @Test
  void aLogIsReadUpToTheErrorAndKeptUntilThatPasses() throws IOException {
    long firstRecordBytes;
    try (var node = start((file, position) -> false)) {
      ship(node, 0);
      firstRecordBytes = node.disk.size("pages-0");
      ship(node, 1);
    }

    try (var node =
        start((file, position) -> file.equals("pages-0") && position >= firstRecordBytes)) {
      node.ticks(20);
      node.fileAll();
      assertThat(node.lengths(RUN)).containsExactly(Map.entry(HISTORY, 10L));
      assertThat(node.store.status().blindSpots().unreadable()).containsExactly("pages-0");
    }

    try (var node = start((file, position) -> false)) {
      node.ticks(20);
      node.fileAll();
      node.assertServes(RUN, HISTORY, 0, 20);
      assertThat(node.store.status().blindSpots().unreadable()).isEmpty();
      assertThat(node.disk.list("")).doesNotContain("pages-0");
    }
  }

  @Test
  void theStartsAreDoneWithout() throws IOException {
    try (var node = start((file, position) -> false)) {
      ship(node, 0);
      node.store.trim(RUN, Map.of(HISTORY, 5L));
      node.fileAll();
      assertThat(node.disk.size(RunStorage.directoryOf(RUN) + RunStorage.STARTS_FILE)).isPositive();
    }

    try (var node = start((file, position) -> file.endsWith(RunStorage.STARTS_FILE))) {
      node.store.trim(RUN, Map.of(HISTORY, 5L));
      node.ticks(20);
      node.assertServes(RUN, HISTORY, 5, 5);
    }
  }

  private SteppedStore start(BiPredicate<String, Long> unreadable) throws IOException {
    var disk = new CountingDisk(directory);
    disk.unreadable = unreadable;
    return new SteppedStore(disk, StoreLimits.DEFAULT);
  }

  private static void ship(SteppedStore node, int number) {
    var pages = List.of(page(HISTORY, 10L * number, 10, 0));
    node.shipper(new TestLink())
        .received(new Message.Pages(List.of(new Stretch(STREAM, number, number, pages))));
    node.work();
  }
}
