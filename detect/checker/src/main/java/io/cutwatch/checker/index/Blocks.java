package io.cutwatch.checker.index;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.history.HistoryDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Random access to the records of one history that have left its windows. Only the place and state
 * at which each {@link Block} starts is kept, in the index's scratch, which is locked for each use.
 *
 * <p>A block has all the events and receives after its start's time, up to the next block's.
 */
final class Blocks {
  static final int BYTES = 2048;

  private static final int TIME = 0;
  private static final int POSITION = 1;
  private static final int OFFSET = 2;
  private static final int WALL = 3;
  private static final int START_WORDS = 4;

  private final RunIndex run;
  private final IndexedRecords records;
  private long starts = NULL;

  /** The block that was last asked for. Threads race to set it, and any block will do. */
  private @Nullable Block recent;

  Blocks(RunIndex run, IndexedRecords records) {
    this.run = run;
    this.records = records;
  }

  private Lists lists() {
    return new Lists(run.scratch(), Arena.INDEX, START_WORDS);
  }

  void start(long offset, HistoryDecoder state) {
    Scratch scratch = run.scratch();
    synchronized (scratch) {
      starts = starts == NULL ? lists().create() : starts;
      long entry = lists().append(starts, state.time());
      scratch.set(entry + POSITION, state.position());
      scratch.set(entry + OFFSET, offset);
      scratch.set(entry + WALL, state.wall());
    }
  }

  /** The last block that can hold a record at or before this time. */
  Block at(long time) {
    Block last = recent;
    if (last != null && time > last.extent.time() && time <= last.extent.endTime()) {
      last.used = true;
      return last;
    }
    return find(TIME, Math.max(0, time - 1));
  }

  /** The last block that starts at or before this position, which skips those with no event. */
  Block after(long position) {
    Block last = recent;
    boolean fits =
        last != null && position >= last.extent.position() && position < last.extent.endPosition();
    return last != null && fits ? last : find(POSITION, position);
  }

  private Block find(int word, long bound) {
    Block.Extent extent = extentOf(word, bound);
    Block block = run.cache().get(this, extent);
    if (block == null) {
      byte[] bytes = new byte[Math.toIntExact(extent.endOffset() - extent.offset())];
      if (bytes.length > 0) {
        run.source().read(records.history(), extent.offset(), bytes, bytes.length);
      }
      block = run.cache().add(new Block(this, extent, bytes, records.isDirect(), records.declared));
    }
    recent = block;
    return block;
  }

  private Block.Extent extentOf(int word, long bound) {
    Scratch scratch = run.scratch();
    synchronized (scratch) {
      Lists lists = lists();
      long count = lists.countAtMost(starts, word, bound);
      long entry = lists.entry(starts, count - 1);
      long next = count == lists.size(starts) ? NULL : lists.entry(starts, count);
      return new Block.Extent(
          scratch.get(entry + OFFSET),
          scratch.get(entry + TIME),
          scratch.get(entry + POSITION),
          scratch.get(entry + WALL),
          next == NULL ? records.supply().readBytes() : scratch.get(next + OFFSET),
          next == NULL ? records.known() : scratch.get(next + TIME),
          next == NULL ? records.position() : scratch.get(next + POSITION));
    }
  }

  void forget(Block evicted) {
    if (recent == evicted) {
      recent = null;
    }
  }

  void save(Saver out) {
    out.put(starts);
  }

  void load(Loader in) {
    starts = in.nextLong();
  }
}
