package io.cutwatch.checker.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What reading needs to know of each timeline, side by side in the order of their numbers. A pass
 * goes through them as a stream. In objects of their own, each piece would cost a dozen cache
 * misses.
 */
final class ReadTables {
  long[] byteCounts = {};
  long[] recordStates = {};

  /** Bytes from the store that have yet to be read. Only a history in a backlog has any. */
  @Nullable ReadAhead[] readAheads = {};

  private Band[] bands = {};

  /** Call while no task runs. */
  void add(int timeline) {
    int band = timeline / Band.TIMELINES;
    if (band == bands.length) {
      bands = Arrays.copyOf(bands, band + band / 4 + 1);
      byteCounts = Arrays.copyOf(byteCounts, bands.length * Band.TIMELINES * ByteCounts.WORDS);
      recordStates = Arrays.copyOf(recordStates, bands.length * Band.TIMELINES * RecordState.WORDS);
      readAheads = Arrays.copyOf(readAheads, bands.length * Band.TIMELINES);
    }
    if (Band.slotOf(timeline) == 0) {
      bands[band] = new Band();
    }
  }

  /** Call after the decode tasks, and before anything reads blocks or summaries. */
  void writeToScratch() {
    for (Band band : bands) {
      if (band != null && !band.scratchWrites.isEmpty()) {
        band.scratchWrites.forEach(Runnable::run);
        band.scratchWrites.clear();
      }
    }
  }

  long declaredBytes() {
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
