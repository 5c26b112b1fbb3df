package io.cutwatch.store.bytes;

import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of many pages in memory, transposed so that those of one history lie together. A
 * history is a chain of extents, each with room for consecutive bytes and larger than the last. So
 * a piece is mostly one copy to the end of an extent, and makes no object.
 */
public final class Memtable {
  /** Takes bytes that belong at an offset of a history. */
  public interface Sink<E extends Exception> {
    void accept(long offset, byte[] bytes, int start, int length) throws E;
  }

  /** As a {@link Sink}, for many histories. */
  public interface Visitor {
    void accept(long history, long offset, byte[] bytes, int start, int length) throws IOException;
  }

  // The columns of an extent. FROM, TO and LIMIT are offsets in its history.
  private static final int SLOT = 0;
  private static final int FROM = 1;
  private static final int TO = 2;
  private static final int LIMIT = 3;
  private static final int ADDRESS = 4;
  private static final int PREVIOUS = 5;
  private static final int ALIVE_MICROS = 6;
  private static final int CHANGED_IN = 7;
  private static final int COLUMNS = 8;

  /** The first row is no extent, and has no offsets that a piece could continue. */
  private static final int NONE = 0;

  /** Extents double up to this size, and then grow by a quarter, to leave little room unused. */
  private static final int SMALL_BYTES = 512;

  private final BlockPool pool;
  private final List<byte[]> blocks = new ArrayList<>();
  private final HistorySlots slots = new HistorySlots();
  private final IntArrayList changed = new IntArrayList();
  private int[] newestBySlot = new int[1];

  /** One more than each history's row in the one coverage that it serves, or 0. */
  private int[] rowsBySlot = new int[1];

  private long[] extents = new long[COLUMNS];
  private int extentsEnd = COLUMNS;
  private long coverageLayout;
  private long batch;
  private long size;

  Memtable(BlockPool pool) {
    this.pool = pool;
    extents[NONE + TO] = -1;
  }

  /**
   * Copies pages in. The coverage hears once of each extent, and not of each piece.
   *
   * @param writing keeps readers out. They get a turn after each page
   */
  void add(List<Page> pages, @Nullable Coverage coverage, Lock writing) {
    batch++;
    changed.clear();
    for (Page page : pages) {
      writing.lock();
      try {
        for (PageCursor piece = new PageCursor(page); piece.next(); ) {
          add(piece, page.bytes());
        }
      } finally {
        writing.unlock();
      }
    }
    if (coverage != null) {
      synchronized (coverage) {
        for (int i = 0; i < changed.size(); i++) {
          cover(changed.getInt(i), coverage);
        }
      }
    }
  }

  private void add(PageCursor piece, byte[] bytes) {
    int slot = slots.slotOf(piece.history());
    if (slot == newestBySlot.length) {
      newestBySlot = Arrays.copyOf(newestBySlot, 2 * slot);
      rowsBySlot = Arrays.copyOf(rowsBySlot, 2 * slot);
    }

    int extent = newestBySlot[slot];
    long offset = piece.offset();
    long end = offset + piece.length();
    if (offset < extents[extent + FROM] || offset > extents[extent + TO]) {
      extent = open(slot, offset, piece.length());
    }
    noteChange(extent);
    for (long at = extents[extent + TO]; at < end; at = extents[extent + TO]) {
      if (at == extents[extent + LIMIT]) {
        long full = at - extents[extent + FROM];
        extent = open(slot, at, Math.max(end - at, full + (full < SMALL_BYTES ? full : full / 4)));
        noteChange(extent);
      }
      long address = extents[extent + ADDRESS] + at - extents[extent + FROM];
      int within = pool.within(address);
      int count =
          (int) Math.min(Math.min(end, extents[extent + LIMIT]) - at, pool.blockBytes - within);
      System.arraycopy(
          bytes,
          piece.start() + (int) (at - offset),
          blocks.get(pool.blockOf(address)),
          within,
          count);
      extents[extent + TO] = at + count;
    }
    extents[extent + ALIVE_MICROS] = Math.max(extents[extent + ALIVE_MICROS], piece.aliveMicros());
  }

  private int open(int slot, long offset, long capacity) {
    int extent = extentsEnd;
    extentsEnd += COLUMNS;
    if (extent == extents.length) {
      extents = Arrays.copyOf(extents, 2 * extent);
    }
    extents[extent + SLOT] = slot;
    extents[extent + FROM] = offset;
    extents[extent + TO] = offset;
    extents[extent + LIMIT] = offset + capacity;
    extents[extent + ADDRESS] = size;
    extents[extent + PREVIOUS] = newestBySlot[slot];
    newestBySlot[slot] = extent;
    size += capacity;
    while ((long) blocks.size() * pool.blockBytes < size) {
      blocks.add(pool.take());
    }
    return extent;
  }

  private void noteChange(int extent) {
    if (extents[extent + CHANGED_IN] != batch) {
      extents[extent + CHANGED_IN] = batch;
      changed.addInt(extent);
    }
  }

  void read(Read read) {
    int extent = newestOf(read.history);
    for (; extent != NONE && !read.isDone(); extent = (int) extents[extent + PREVIOUS]) {
      long from = Math.max(read.from, extents[extent + FROM]);
      copy(extent, from, Math.min(read.to, extents[extent + TO]), read::offer);
    }
  }

  private int newestOf(long history) {
    int slot = slots.find(history);
    return slot < 0 ? NONE : newestBySlot[slot];
  }

  /** Passes on all of it, in the order of histories and offsets. Others may read it meanwhile. */
  public void forEach(Visitor visitor) throws IOException {
    List<Integer> chain = new ArrayList<>();
    Comparator<Integer> byOffset = Comparator.comparingLong(extent -> extents[extent + FROM]);
    for (long history : slots.sortedHistories()) {
      chain.clear();
      for (int extent = newestOf(history);
          extent != NONE;
          extent = (int) extents[extent + PREVIOUS]) {
        chain.add(extent);
      }
      chain.sort(byOffset);
      Sink<IOException> sink =
          (offset, bytes, start, length) -> visitor.accept(history, offset, bytes, start, length);
      for (int extent : chain) {
        copy(extent, extents[extent + FROM], extents[extent + TO], sink);
      }
    }
  }

  private <E extends Exception> void copy(int extent, long from, long to, Sink<E> sink) throws E {
    for (long offset = from; offset < to; ) {
      long address = extents[extent + ADDRESS] + offset - extents[extent + FROM];
      int within = pool.within(address);
      int count = (int) Math.min(to - offset, pool.blockBytes - within);
      sink.accept(offset, blocks.get(pool.blockOf(address)), within, count);
      offset += count;
    }
  }

  void cover(Coverage coverage) {
    synchronized (coverage) {
      for (int extent = COLUMNS; extent < extentsEnd; extent += COLUMNS) {
        cover(extent, coverage);
      }
    }
  }

  private void cover(int extent, Coverage coverage) {
    if (coverageLayout != coverage.layout()) {
      coverageLayout = coverage.layout();
      Arrays.fill(rowsBySlot, 0);
    }
    int slot = (int) extents[extent + SLOT];
    if (rowsBySlot[slot] == 0) {
      rowsBySlot[slot] = 1 + coverage.row(slots.historyAt(slot));
    }
    coverage.addAt(
        rowsBySlot[slot] - 1,
        extents[extent + FROM],
        extents[extent + TO],
        extents[extent + ALIVE_MICROS]);
  }

  /** The bytes that it has taken for its extents. */
  public long size() {
    return size;
  }

  int extents() {
    return extentsEnd / COLUMNS - 1;
  }

  /** Nobody may use it afterwards. */
  public void free() {
    blocks.forEach(pool::give);
  }
}
