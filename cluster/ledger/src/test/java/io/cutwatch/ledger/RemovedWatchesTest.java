package io.cutwatch.ledger;

import static io.cutwatch.ledger.RemovedWatches.MAX_BYTES;
import static io.cutwatch.ledger.RemovedWatches.MAX_WATCHES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import org.junit.jupiter.api.Test;

class RemovedWatchesTest {
  private RemovedWatches removed = new RemovedWatches();

  @Test
  void theOldestOfTooManyIsForgotten() {
    for (int id = 0; id <= MAX_WATCHES; id++) {
      remove(id, "up@p" + id, 1);
    }
    assertThat(removed.conditionOf(0)).isEmpty();
    assertThat(removed.conditionOf(1)).contains("up@p1");
  }

  @Test
  void aLongOneDisplacesOthersOnlyIfItFitsAndHasADetection() {
    String half = "x".repeat(MAX_BYTES / 2);
    remove(1, half, 1);
    remove(2, half + half, 1);
    remove(3, half, 0);
    assertThat(removed.conditionOf(1)).contains(half);

    remove(4, half, 1);
    assertThat(removed.conditionOf(1)).isEmpty();
    assertThat(removed.conditionOf(4)).contains(half);
  }

  private void remove(long id, String condition, long detections) {
    var watch = new WatchRecord(new WatchSpec("w", condition, null));
    watch.ids.add(id);
    watch.detections = detections;
    removed.add(watch);
    removed = Codec.decode(Codec.encode(removed), RemovedWatches.class);
  }
}
