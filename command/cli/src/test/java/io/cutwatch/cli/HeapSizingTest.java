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
  private int freePercent = HeapSizing.USUAL_FREE_PERCENT;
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
    markAndShrink(MOST_FREE_PERCENT);
  }

  @Override
  public void markAndShrink(int mostFreePercent) {
    markings++;
    bytes = Math.max(bytes, oldBytes() * 100 / (100 - freePercent));
    bytes =
        Math.min(bytes, Math.max(INITIAL, (oldBytes() + YOUNG) * 100 / (100 - mostFreePercent)));
    garbage = 0;
  }

  @Override
  public void keepFree(int percent) {
    freePercent = percent;
  }
}
