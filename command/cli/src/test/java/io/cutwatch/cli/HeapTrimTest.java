package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapTrimTest {
  private static final long REGION = 16;

  private long heap = 1024;
  private long needed = 1024;
  private int markings;
  private final HeapTrim trim = new HeapTrim(() -> heap, this::mark);

  @Test
  void aHeapThatKeepsGrowingWithoutNeedStaysNearItsNeed() {
    for (int look = 0; look < 100; look++) {
      heap += REGION;
      assertThat(heap).isLessThanOrEqualTo(needed + 6 * REGION);
      trim.look();
    }
  }

  @Test
  void aHeapThatIsNeededIsMarkedSeldomAndASteadyOneNever() {
    while (heap < 8 * 1024) {
      heap += REGION;
      needed = heap;
      trim.look();
    }
    int whileGrowing = markings;
    for (int look = 0; look < 100; look++) {
      trim.look();
    }
    assertThat(markings).isEqualTo(whileGrowing).isLessThan(30);
  }

  private void mark() {
    markings++;
    heap = needed;
  }
}
