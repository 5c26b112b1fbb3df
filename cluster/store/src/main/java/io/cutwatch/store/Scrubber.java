package io.cutwatch.store;

import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.Segment;
import io.cutwatch.wire.Clock;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Paces a reading of all segments, at each start and then now and again, to find damage. */
final class Scrubber {
  record Turn(Partition partition, Segment segment) {}

  private static final long PASS_SPACING_MILLIS = 6 * 3_600_000L;
  private static final int BYTES_PER_MILLI = 32 << 10;

  private final StoreCatalog catalog;
  private final Clock clock;
  private final Queue<Turn> remaining = new ArrayDeque<>();
  private long nextPassAtMillis;
  private long nextTurnAtMillis;

  Scrubber(StoreCatalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  /** The segment to read now, if any. It may have gone meanwhile. */
  @Nullable Turn next() {
    long now = clock.millis();
    if (remaining.isEmpty() && now >= nextPassAtMillis) {
      nextPassAtMillis = now + PASS_SPACING_MILLIS;
      for (Partition partition : catalog.partitions()) {
        partition.segments.all().forEach(segment -> remaining.add(new Turn(partition, segment)));
      }
    }
    Turn turn = now >= nextTurnAtMillis ? remaining.poll() : null;
    if (turn != null) {
      nextTurnAtMillis = now + turn.segment().bytes() / BYTES_PER_MILLI;
    }
    return turn;
  }
}
