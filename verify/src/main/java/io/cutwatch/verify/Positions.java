package io.cutwatch.verify;

import static io.cutwatch.probe.internal.HistoryFormat.SKIP;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;

/** Turns some Lamport times of one history into positions, in one pass. */
final class Positions {
  /** The position of the latest event by some time. The two differ where records are missing. */
  record Range(long least, long most) {}

  private Positions() {}

  static Map<Long, Range> at(StoredRun run, long history, SortedSet<Long> times) {
    Map<Long, Range> ranges = new HashMap<>();
    Cursor cursor = new Cursor(run, history);
    long position = 0;
    for (long time : times) {
      while (cursor.hasRecord() && cursor.record.time() <= time) {
        position = cursor.record.position();
        cursor.next();
      }
      // Each event takes one tick, which bounds how many are missing.
      long most = position;
      if (cursor.type() == SKIP) {
        most = Math.min(cursor.record.position(), position + time - cursor.timeBefore());
      } else if (!cursor.hasRecord() && !cursor.isFinal()) {
        most = position + time - cursor.record.time();
      }
      ranges.put(time, new Range(position, most));
    }
    return ranges;
  }
}
