package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.RAISE;

import io.cutwatch.history.HistoryDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Where the {@link Block}s of one history's prelude start. Immutable. */
final class PreludeBlocks {
  private final List<Block.Start> starts = new ArrayList<>();

  PreludeBlocks(RunIndex run, IndexedRecords records) {
    byte[] bytes = run.base().prelude(records.history());
    long preludeOffset = records.preludeOffset();
    var record = new HistoryDecoder();
    record.feed(bytes, 0, bytes.length);
    long dueAt = 0;
    for (int type = record.next(); type != HistoryDecoder.INCOMPLETE; type = record.next()) {
      // After a flag's change, no note and no entry of a vector clock waits for its event.
      if (record.offset() >= dueAt && (type == OPEN || (type >= RAISE && type <= LOWER_KEY))) {
        long offset = preludeOffset + record.offset();
        starts.add(new Block.Start(offset, record.time(), record.position(), record.wall()));
        dueAt = (long) record.offset() + Blocks.BYTES;
      }
    }
  }

  /**
   * The last block whose start passes a test that, once failed, no later start passes.
   *
   * @param end of the last block
   */
  Block.Extent find(Predicate<Block.Start> test, Block.Start end) {
    int low = 0;
    for (int high = starts.size(); high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (starts.get(middle).offset() <= end.offset() && test.test(starts.get(middle))) {
        low = middle;
      } else {
        high = middle;
      }
    }
    // While the prelude is first being read, the end may lie within it.
    boolean last = low + 1 == starts.size() || starts.get(low + 1).offset() > end.offset();
    return starts.get(low).upTo(last ? end : starts.get(low + 1));
  }
}
