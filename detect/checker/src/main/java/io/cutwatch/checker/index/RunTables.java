package io.cutwatch.checker.index;

import java.util.Arrays;

/** The tables for new history. The encoders may be a pass ahead of the index, which has its own. */
final class RunTables extends ReadTables {
  final RecordTables indexed = new RecordTables(null);
  DeclaredFlags[] flags = {};

  RunTables() {
    super(new RecordTables(null));
  }

  @Override
  void add(int timeline) {
    super.add(timeline);
    indexed.add(timeline);
    flags = timeline < flags.length ? flags : Arrays.copyOf(flags, readAheads.length);
    flags[timeline] = new DeclaredFlags();
  }

  /** Shows the index what the timeline has declared. Call it only while no pass is ahead. */
  void mirror(int timeline) {
    indexed.bandOf(timeline).mirror(encoded.bandOf(timeline));
  }
}
