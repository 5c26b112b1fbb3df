package io.cutwatch.checker.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Where some {@link Cursors} stand in each history, by its timeline. */
sealed class ReadTables permits RunTables {
  /** The encoders' own, which no shard reads. */
  final RecordTables encoded;

  long[] byteCounts = {};

  /** Only a history with unread bytes has one. */
  @Nullable ReadAhead[] readAheads = {};

  ReadTables(RecordTables encoded) {
    this.encoded = encoded;
  }

  /** Call for each timeline in turn, while no task runs. */
  void add(int timeline) {
    encoded.add(timeline);
    if (timeline == readAheads.length) {
      readAheads = Arrays.copyOf(readAheads, timeline + timeline / 16 + 1);
      byteCounts = Arrays.copyOf(byteCounts, readAheads.length * ByteCounts.WORDS);
    }
  }
}
