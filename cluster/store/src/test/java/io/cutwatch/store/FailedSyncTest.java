package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.page;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A store starts on a log whose last page it can read. So it could after a failed sync, when the
 * page is only in the cache and a further sync succeeds without writing it.
 */
class FailedSyncTest {
  private static final long HISTORY = 42;
  private static final StreamId STREAM = new StreamId(RUN, Placement.groupOf(HISTORY), 7);

  @TempDir Path directory;

  @BeforeEach
  void logAPage() throws IOException {
    try (var node = new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT)) {
      var stretch = new Stretch(STREAM, 0, 0, List.of(page(HISTORY, 0, 10, 0)));
      node.shipper(new TestLink()).received(new Message.Pages(List.of(stretch)));
      node.work();
    }
  }

  @Test
  void thePageIsNotConfirmedUntilTheDiskHasTakenIt() throws IOException {
    var disk = new CountingDisk(directory);
    disk.full = () -> true;
    try (var node = new SteppedStore(disk, StoreLimits.DEFAULT)) {
      node.ticks(30);
      assertThat(node.lengths(RUN)).isEmpty();

      disk.full = () -> false;
      node.ticks(30);
      node.assertServes(RUN, HISTORY, 0, 10);
    }
  }

  @Test
  void aDiskThatTakesItAtTheStartServesItAtOnce() throws IOException {
    var disk = new CountingDisk(directory);
    try (var node = new SteppedStore(disk, StoreLimits.DEFAULT)) {
      disk.full = () -> true;
      node.ticks(1);
      node.assertServes(RUN, HISTORY, 0, 10);
    }
  }
}
