package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The test plays a collector with the launcher's flags. */
class HeapSizingTest implements HeapSizing.Heap {
  private static final long MIB = 1 << 20;
  private static final long INITIAL = 896 * MIB;
  private static final long YOUNG = 96 * MIB;
  private static final int MOST_FREE_PERCENT = 40;

  private long bytes = INITIAL;
  private long live = 400 * MIB;
  private long garbage;
  private long collections;
  private int freePercent = 10;
  private int mostFreePercent = MOST_FREE_PERCENT;

  /** So much of the heap may stay garbage after a marking. */
  private int wastePercent;

  private int markings;
  private final HeapSizing sizing = new HeapSizing(this);

  @Test
  void garbageAloneNeverGrowsAHeap() {
    collect(1_000, 0);
    assertThat(bytes).isEqualTo(INITIAL);
  }

  @Test
  void whatSlowPausesAddIsGivenBack() {
    for (int look = 0; look < 1_000; look++) {
      bytes += 16 * MIB;
      collect(1, 0);
      assertThat(bytes).isLessThan(1_280 * MIB);
    }
  }

  /** The rates are those of a node that reads a backlog on a busy machine. */
  @Test
  void itIsGivenBackThoughTheHeapIsMostlyFullOfGarbage() {
    live = 480 * MIB;
    for (int look = 0; look < 1_000; look++) {
      bytes += 16 * MIB;
      garbage += 55 * MIB;
      collect(1, 0);
      assertThat(bytes).isLessThan(1_280 * MIB);
    }
  }

  /** The standard load keeps about so much, and a node has up to 400 MiB outside its heap. */
  @Test
  void theGarbageThatTheCollectorLeavesDoesNotTakeANodePastItsLimit() {
    live = 650 * MIB;
    wastePercent = 10;
    for (int look = 0; look < 1_000; look++) {
      bytes += look % 4 == 0 ? 16 * MIB : 0;
      collect(1, 0);
      assertThat(bytes).isLessThan((1_536 - 400) * MIB);
    }
  }

  @Test
  void aHeapThatBeganLargeIsNotMarkedInVain() {
    bytes = 4_096 * MIB;
    var ofLargeHeap = new HeapSizing(this);
    for (; collections < 100; collections++) {
      ofLargeHeap.look();
    }
    assertThat(markings).isZero();
  }

  @Test
  void aHeapThatWasOutgrownGetsRoomSoThatMarkingsAreFew() {
    collect(400, 10 * MIB);
    collect(2 * HeapSizing.COLLECTIONS_PER_CYCLE, 0);
    markings = 0;
    collect(1_000, 0);
    assertThat(markings).isLessThan(100);
    assertThat(bytes).isLessThan(2 * live);
  }

  private void collect(int times, long keptBytes) {
    for (int i = 0; i < times; i++) {
      collections++;
      live += keptBytes;
      garbage += 5 * MIB;
      if (oldBytes() > bytes / 100 * HeapSizing.MARKED_AT_PERCENT) {
        mark();
      }
      sizing.look();
    }
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public long oldBytes() {
    return live + garbage;
  }

  @Override
  public long collections() {
    return collections;
  }

  @Override
  public void mark() {
    markings++;
    bytes = Math.max(bytes, oldBytes() * 100 / (100 - freePercent));
    bytes =
        Math.min(bytes, Math.max(INITIAL, (oldBytes() + YOUNG) * 100 / (100 - mostFreePercent)));
    garbage = Math.min(garbage, bytes / 100 * wastePercent);
  }

  @Override
  public void keepFree(int leastPercent, int mostPercent) {
    mostFreePercent = Math.min(MOST_FREE_PERCENT, mostPercent);
    freePercent = Math.min(leastPercent, mostFreePercent);
  }
}
