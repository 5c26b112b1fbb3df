package io.cutwatch.store;

import io.cutwatch.wire.Clock;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Paces a reading of all history files, at each start and then now and again, to find damage. */
final class Scrubber {
  record Stretch(Copy copy, long from, long to) {}

  private static final long PASS_SPACING_MILLIS = 6 * 3_600_000L;
  private static final int STRETCH_BYTES = 1 << 20;
  private static final int BYTES_PER_MILLI = 32 << 10;

  private final Catalog catalog;
  private final Clock clock;
  private final Queue<Copy> remaining = new ArrayDeque<>();
  private long offset;
  private long nextPassAtMillis;
  private long nextStretchAtMillis;

  Scrubber(Catalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  /** The stretch to read now, if any. */
  @Nullable Stretch next() {
    long now = clock.millis();
    if (remaining.isEmpty() && now >= nextPassAtMillis) {
      nextPassAtMillis = now + PASS_SPACING_MILLIS;
      remaining.addAll(catalog.copies());
    }
    while (now >= nextStretchAtMillis && !remaining.isEmpty()) {
      Copy copy = remaining.element();
      long from = Math.max(offset, copy.contents.file.start());
      offset = Math.min(from + STRETCH_BYTES, copy.contents.filed().length());
      if (offset > from && !copy.run.deleted) {
        nextStretchAtMillis = now + (offset - from) / BYTES_PER_MILLI;
        return new Stretch(copy, from, offset);
      }
      remaining.remove();
      offset = 0;
    }
    return null;
  }
}
