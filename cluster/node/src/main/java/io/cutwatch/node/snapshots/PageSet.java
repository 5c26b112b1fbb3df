package io.cutwatch.node.snapshots;

import io.cutwatch.checker.PageFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Some pages of a page file. They travel in <em>chunks</em>, each small enough for one answer. */
final class PageSet {
  private static final int PAGE_BYTES = 4096;
  private static final int CHUNK_PAGES = 64;

  /** The chunks of a {@link #whole} file start at the multiples of this. */
  static final int CHUNK_BYTES = CHUNK_PAGES * PAGE_BYTES;

  /** Pages that lie side by side. */
  record Extent(long offset, int length) {}

  private final Map<Integer, BitSet> byPart = new TreeMap<>();

  /** Of a file whose parts have these lengths. */
  static PageSet whole(Map<Integer, Long> lengths) {
    var all = new PageSet();
    lengths.forEach((part, length) -> all.add(PageFile.startOf(part), length));
    return all;
  }

  void add(long offset, long length) {
    int part = PageFile.partOf(offset);
    long start = offset - PageFile.startOf(part);
    byPart
        .computeIfAbsent(part, first -> new BitSet())
        .set((int) (start / PAGE_BYTES), (int) ((start + length + PAGE_BYTES - 1) / PAGE_BYTES));
  }

  long bytes() {
    return byPart.values().stream().mapToLong(BitSet::cardinality).sum() * PAGE_BYTES;
  }

  /** By the offset of its first page. Each lies in one part. */
  Map<Long, List<Extent>> chunks() {
    Map<Long, List<Extent>> chunks = new LinkedHashMap<>();
    byPart.forEach(
        (part, pages) -> {
          for (int page = pages.nextSetBit(0); page >= 0; ) {
            List<Extent> chunk = new ArrayList<>();
            for (int room = CHUNK_PAGES; room > 0 && page >= 0; ) {
              BitSet ahead = pages.get(page, page + room);
              int count = ahead.nextClearBit(0);
              long offset = PageFile.startOf(part) + (long) page * PAGE_BYTES;
              chunk.add(new Extent(offset, count * PAGE_BYTES));
              room -= count;
              page = pages.nextSetBit(page + count);
            }
            chunks.put(chunk.get(0).offset(), chunk);
          }
        });
    return chunks;
  }
}
