package io.cutwatch.checker.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What reading needs to know of each timeline, by its number. */
final class ReadTables {
  /** The encoders' own, which no shard reads. They may be a pass ahead of the index's. */
  final RecordTables encoded = new RecordTables();

  /** The index's, which follow the pages that it takes in. */
  final RecordTables indexed = new RecordTables();

  long[] byteCounts = {};
  DeclaredFlags[] flags = {};

  /** Only a history with unread bytes has one. */
  @Nullable ReadAhead[] readAheads = {};

  /** Call for each timeline in turn, while no task runs. */
  void add(int timeline) {
    encoded.add(timeline);
    indexed.add(timeline);
    if (timeline == flags.length) {
      flags = Arrays.copyOf(flags, timeline + timeline / 16 + 1);
      byteCounts = Arrays.copyOf(byteCounts, flags.length * ByteCounts.WORDS);
      readAheads = Arrays.copyOf(readAheads, flags.length);
    }
    flags[timeline] = new DeclaredFlags();
  }

  /** Shows the index what the timeline has declared. Call it only while no pass is ahead. */
  void mirror(int timeline) {
    indexed.bandOf(timeline).mirror(encoded.bandOf(timeline));
  }
}
