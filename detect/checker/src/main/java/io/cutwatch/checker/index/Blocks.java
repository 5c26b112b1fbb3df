package io.cutwatch.checker.index;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import org.jspecify.annotations.Nullable;

/**
 * Random access to the records of one history that have left the log. Only the place and state at
 * which each {@link Block} starts is kept, in the index's scratch, which is locked for each use.
 *
 * <p>A block has all the events and receives after its start's time, up to the next block's. The
 * blocks before the base's cut are those of its prelude, whatever was read at first.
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
  private long freedStarts;

  /** Made when it is first needed. Threads race to set it, to the same. */
  private volatile @Nullable PreludeBlocks prelude;

  /** The block that was last asked for. Threads race to set it, and any block will do. */
  private @Nullable Block recent;

  Blocks(RunIndex run, IndexedRecords records) {
    this.run = run;
    this.records = records;
  }

  private Lists lists() {
    return new Lists(run.scratch(), Arena.INDEX, START_WORDS);
  }

  void start(Block.Start state) {
    Scratch scratch = run.scratch();
    synchronized (scratch) {
      starts = starts == NULL ? lists().create() : starts;
      long entry = lists().append(starts, state.time());
      scratch.set(entry + POSITION, state.position());
      scratch.set(entry + OFFSET, state.offset());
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

  /** That of the block {@link #at} this time. It decodes nothing. */
  Block.Extent extentAt(long time) {
    return extentOf(TIME, Math.max(0, time - 1));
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
      run.log().ring.noteMiss();
      byte[] bytes = new byte[Math.toIntExact(extent.endOffset() - extent.offset())];
      if (bytes.length > 0) {
        read(extent, bytes);
      }
      if (word == POSITION) {
        // A cursor goes on into the following blocks.
        long length = Math.min(2 * BYTES, records.readProgress().readBytes() - extent.endOffset());
        run.source().prefetch(records.history(), extent.endOffset(), (int) length);
      }
      PageEncoder encoder = run.cache().lendEncoder();
      block = run.cache().add(new Block(this, extent, bytes, records, encoder), encoder);
    }
    recent = block;
    return block;
  }

  private void read(Block.Extent extent, byte[] bytes) {
    HistorySource source = run.source();
    long waits = source.longWaits();
    source.read(records.history(), extent.offset(), bytes, bytes.length);
    if (source.longWaits() > waits) {
      run.farBlocks().waitedFor(this, extent);
    }
  }

  /** Tells the source of the blocks at this time and on either side, as far as they are stored. */
  void announceAround(long time) {
    long from;
    long to;
    synchronized (run.scratch()) {
      long count = lists().countAtMost(starts, freedStarts, TIME, time);
      from = count - 2 < freedStarts ? 0 : startOf(count - 2).offset();
      to = startOf(Math.min(lists().size(starts), count + 1)).offset();
    }
    from = Math.max(from, cutOffset());
    if (to > from) {
      run.source().prefetch(records.history(), from, (int) Math.min(4 * BYTES, to - from));
    }
  }

  private Block.Extent extentOf(int word, long bound) {
    long cutOffset = cutOffset();
    Block.Start start;
    Block.Start next;
    synchronized (run.scratch()) {
      long count = lists().countAtMost(starts, freedStarts, word, bound);
      start = count > freedStarts ? startOf(count - 1) : null;
      if (start != null && start.offset() >= cutOffset) {
        return start.upTo(startOf(count));
      }
      next = startOf(countTrimmed());
    }
    // The prelude's last block goes on through the cut, which may lie within a vector clock.
    PreludeBlocks known = prelude;
    known = known == null ? new PreludeBlocks(run, records) : known;
    prelude = known;
    return known.find(each -> (word == TIME ? each.time() : each.position()) <= bound, next);
  }

  /** After the last block, how far the history has been read. */
  private Block.Start startOf(long index) {
    if (index == lists().size(starts)) {
      long offset = records.readProgress().readBytes();
      return new Block.Start(offset, records.known(), records.position(), records.latestWall());
    }
    Scratch scratch = run.scratch();
    long entry = lists().entry(starts, index);
    return new Block.Start(
        scratch.get(entry + OFFSET),
        scratch.get(entry + TIME),
        scratch.get(entry + POSITION),
        scratch.get(entry + WALL));
  }

  private long countTrimmed() {
    return lists().countAtMost(starts, freedStarts, OFFSET, cutOffset() - 1);
  }

  long cutOffset() {
    return records.cutOffset();
  }

  /** The index has a later base. */
  void trimmed() {
    prelude = null;
    recent = null;
  }

  void freeTrimmed() {
    synchronized (run.scratch()) {
      long count = starts == NULL ? 0 : countTrimmed();
      lists().free(starts, freedStarts, count);
      freedStarts = count;
    }
  }

  void forget(Block evicted) {
    if (recent == evicted) {
      recent = null;
    }
  }

  void save(Saver out) {
    out.put(starts).put(freedStarts);
  }

  void load(Loader in) {
    starts = in.nextLong();
    freedStarts = in.nextLong();
  }
}
