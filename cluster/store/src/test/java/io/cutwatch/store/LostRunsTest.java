package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store starts with a run that the restored ledger lacks. */
class LostRunsTest {
  private static final long HISTORY = 42;
  private static final StoreLimits LIMITS = new StoreLimits(16, 1_000, 1_000, 100, 4, 1_000);

  @TempDir Path directory;

  /** The lost run shares the log with another, whose pages need room elsewhere first. */
  @Test
  void onAFullDiskItGoesOnOnceAUserDeletesARun() throws IOException {
    try (var before = new SteppedStore(new CountingDisk(directory), LIMITS)) {
      ship(before, "large");
      before.fileAll();
      ship(before, "kept");
      ship(before, "lost");
    }
    var disk = new CountingDisk(directory);
    disk.full = () -> Files.exists(directory.resolve(RunStorage.directoryOf("large")));
    try (var node = SteppedStore.withNoView(disk, LIMITS)) {
      assertThat(settles(node, Set.of("large", "kept"), Set.of())).isFalse();

      assertThat(settles(node, Set.of("kept"), Set.of("large"))).isTrue();
      assertThat(node.store.catalog.runNames()).containsExactly("kept");
    }
  }

  private static boolean settles(SteppedStore node, Set<String> known, Set<String> deleted) {
    node.store.setAsideAllBut(known, deleted);
    node.ticks(200);
    return node.store.setAsideAllBut(known, deleted);
  }

  private static void ship(SteppedStore node, String run) {
    var stream = new StreamId(run, Placement.groupOf(HISTORY), 7);
    var stretch = new Stretch(stream, 0, 0, List.of(page(HISTORY, 0, 10, 0)));
    node.shipper(new TestLink()).received(new Message.Pages(List.of(stretch)));
    node.ticks(1);
  }
}
