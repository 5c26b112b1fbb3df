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

  private final StoreCatalog catalog;
  private final Clock clock;
  private final Pace pace;
  private final Queue<Turn> remaining = new ArrayDeque<>();
  private long nextPassAtMillis;

  Scrubber(StoreCatalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
    pace = new Pace(clock);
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
    // Their files are gone, or by now those of a namesake.
    while (!remaining.isEmpty() && remaining.element().partition().run.deleted) {
      remaining.remove();
    }
    Turn turn = pace.isDue() ? remaining.poll() : null;
    if (turn != null) {
      pace.spend(turn.segment().bytes());
    }
    return turn;
  }
}
