package io.cutwatch.store;

import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The bytes of many pages in memory, transposed so that those of one history lie together. */
final class Memtable {
  /** Takes bytes that belong at an offset of a history. */
  interface Sink<E extends Exception> {
    void accept(long offset, byte[] bytes, int start, int length) throws E;
  }

  /** As a {@link Sink}, for many histories. */
  interface Visitor {
    void accept(long history, long offset, byte[] bytes, int start, int length) throws IOException;
  }

  /** Consecutive bytes of a history, at consecutive addresses. */
  private static final class Extent {
    final long history;
    final long from;
    long to;
    long address;
    long aliveMicros;

    Extent(long history, long from) {
      this.history = history;
      this.from = from;
      this.to = from;
    }
  }

  private final BlockPool pool;
  private final List<byte[]> blocks = new ArrayList<>();
  private final Long2ObjectHashMap<List<Extent>> extents = new Long2ObjectHashMap<>();
  private long size;

  Memtable(BlockPool pool) {
    this.pool = pool;
  }

  /** Copies pages in. The coverage hears once of each history, and not of each piece. */
  void add(List<Page> pages, @Nullable Coverage coverage) {
    List<Extent> made = new ArrayList<>();
    Iterator<Extent> extentOfPiece = measure(pages, made).iterator();
    for (Extent extent : made) {
      extent.address = size;
      size += extent.to - extent.from;
    }
    while ((long) blocks.size() * pool.blockBytes < size) {
      blocks.add(pool.take());
    }
    for (Page page : pages) {
      for (PageCursor piece = new PageCursor(page); piece.next(); ) {
        Extent extent = extentOfPiece.next();
        put(
            extent.address + piece.offset() - extent.from,
            page.bytes(),
            piece.start(),
            piece.length());
      }
    }
    for (Extent extent : made) {
      if (extent.to > extent.from) {
        extents.computeIfAbsent(extent.history, (long id) -> new ArrayList<>()).add(extent);
      }
      if (coverage != null) {
        coverage.add(extent.history, extent.from, extent.to, extent.aliveMicros);
      }
    }
  }

  /** Joins the pieces that continue each other, and returns the extent of each piece. */
  private static List<Extent> measure(List<Page> pages, List<Extent> made) {
    Long2ObjectHashMap<Extent> latest = new Long2ObjectHashMap<>();
    List<Extent> ofPiece =
        new ArrayList<>(pages.stream().mapToInt(page -> new PageCursor(page).count()).sum());
    for (Page page : pages) {
      for (PageCursor piece = new PageCursor(page); piece.next(); ) {
        Extent extent = latest.get(piece.history());
        if (extent == null || piece.offset() < extent.from || piece.offset() > extent.to) {
          extent = new Extent(piece.history(), piece.offset());
          latest.put(piece.history(), extent);
          made.add(extent);
        }
        extent.to = Math.max(extent.to, piece.offset() + piece.length());
        extent.aliveMicros = Math.max(extent.aliveMicros, piece.aliveMicros());
        ofPiece.add(extent);
      }
    }
    return ofPiece;
  }

  private void put(long address, byte[] bytes, int start, int length) {
    int block = (int) (address / pool.blockBytes);
    int within = (int) (address - (long) block * pool.blockBytes);
    for (int done = 0; done < length; block++, within = 0) {
      int count = Math.min(length - done, pool.blockBytes - within);
      System.arraycopy(bytes, start + done, blocks.get(block), within, count);
      done += count;
    }
  }

  void read(Read read) {
    for (Extent extent : extents.getOrDefault(read.history, List.of())) {
      copy(extent, Math.max(read.from, extent.from), Math.min(read.to, extent.to), read::offer);
    }
  }

  /** Passes on all of it, in the order of histories and offsets. Others may read it meanwhile. */
  void forEach(Visitor visitor) throws IOException {
    List<Extent> all = new ArrayList<>();
    extents.forEachLong((history, ofHistory) -> all.addAll(ofHistory));
    all.sort(
        Comparator.<Extent>comparingLong(extent -> extent.history)
            .thenComparingLong(extent -> extent.from));
    for (Extent extent : all) {
      copy(
          extent,
          extent.from,
          extent.to,
          (offset, bytes, start, length) ->
              visitor.accept(extent.history, offset, bytes, start, length));
    }
  }

  private <E extends Exception> void copy(Extent extent, long from, long to, Sink<E> sink)
      throws E {
    for (long offset = from; offset < to; ) {
      long address = extent.address + offset - extent.from;
      int within = (int) (address % pool.blockBytes);
      int count = (int) Math.min(to - offset, pool.blockBytes - within);
      sink.accept(offset, blocks.get((int) (address / pool.blockBytes)), within, count);
      offset += count;
    }
  }

  void cover(Coverage coverage) {
    extents.forEachLong(
        (history, ofHistory) ->
            ofHistory.forEach(extent -> coverage.add(history, extent.from, extent.to, 0)));
  }

  long size() {
    return size;
  }

  /** Nobody may use it afterwards. */
  void free() {
    blocks.forEach(pool::give);
  }
}
