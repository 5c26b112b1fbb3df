package io.cutwatch.node.snapshots;

import io.cutwatch.checker.PageFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Some pages of a page file. */
final class ChangedPages {
  private static final int PAGE_BYTES = 4096;
  private static final int BATCH_PAGES = 256;

  /** Pages that lie side by side. */
  record Extent(long offset, int length) {}

  private final Map<Integer, BitSet> byPart = new TreeMap<>();

  void add(long offset, int length) {
    int part = PageFile.partOf(offset);
    long start = offset - PageFile.startOf(part);
    pagesOf(part).set((int) (start / PAGE_BYTES), (int) ((start + length - 1) / PAGE_BYTES) + 1);
  }

  void addAll(ChangedPages others) {
    others.byPart.forEach((part, pages) -> pagesOf(part).or(pages));
  }

  private BitSet pagesOf(int part) {
    return byPart.computeIfAbsent(part, first -> new BitSet());
  }

  /** Each is small enough for one answer, and lies in one part. */
  List<List<Extent>> batches() {
    List<List<Extent>> batches = new ArrayList<>();
    byPart.forEach(
        (part, pages) -> {
          int room = 0;
          for (int page = pages.nextSetBit(0); page >= 0; ) {
            if (room == 0) {
              batches.add(new ArrayList<>());
              room = BATCH_PAGES;
            }
            int count = Math.min(room, pages.nextClearBit(page) - page);
            long offset = PageFile.startOf(part) + (long) page * PAGE_BYTES;
            batches.get(batches.size() - 1).add(new Extent(offset, count * PAGE_BYTES));
            room -= count;
            page = pages.nextSetBit(page + count);
          }
        });
    return batches;
  }
}
