package io.cutwatch.checker.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RecordState}s of a run's timelines, side by side in the order of their numbers. A pass
 * goes through them as a stream. In objects of their own, each piece would cost a dozen cache
 * misses.
 */
final class RecordTables {
  long[] states = {};
  private Band[] bands = {};
  private final @Nullable RecordTables declarer;

  /** For histories that are encoded again, {@code declarer} has all their declarations. */
  RecordTables(@Nullable RecordTables declarer) {
    this.declarer = declarer;
  }

  /** Call for each timeline in turn, while no task runs. */
  void add(int timeline) {
    int band = timeline / Band.TIMELINES;
    if (band == bands.length) {
      bands = Arrays.copyOf(bands, band + band / 16 + 1);
      states = Arrays.copyOf(states, bands.length * Band.TIMELINES * RecordState.WORDS);
    }
    if (Band.slotOf(timeline) == 0) {
      bands[band] = declarer == null ? new Band() : declarer.bandOf(timeline);
    }
  }

  long bandBytes() {
    long bytes = 0;
    for (Band band : bands) {
      bytes += band == null ? 0 : band.heapBytes();
    }
    return bytes;
  }

  Band bandOf(int timeline) {
    return bands[timeline >> Band.SLOT_BITS];
  }
}
