package io.cutwatch.probe.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DirectStampTest {
  private static final long KEY = RunKeys.of("tonight").direct();
  private static final long OTHER_KEY = RunKeys.of("last night").direct();
  private static final int MOST_TAGGED_BITS = 37;

  @Test
  void clocksOfEverySizeReachTheirOwnRunAndNoOther() {
    for (int bits = 0; bits <= 47; bits++) {
      for (long clock : new long[] {(1L << bits) >> 1, (1L << bits) - 1}) {
        long field = DirectStamp.field(KEY, clock);
        long first = DirectStamp.firstWord(0xfedcba987654L, field);
        long second = DirectStamp.secondWord(field, DirectStamp.check(KEY, first, field));

        assertThat(DirectStamp.clock(KEY, first, second)).isEqualTo(clock);
        assertThat(DirectStamp.clock(OTHER_KEY, first, second))
            .isEqualTo(bits <= MOST_TAGGED_BITS ? DirectStamp.OTHER_RUN : DirectStamp.DAMAGED);
        for (long flip = 1; flip != 0; flip <<= 1) {
          assertThat(DirectStamp.clock(KEY, first ^ flip, second)).isEqualTo(DirectStamp.DAMAGED);
          assertThat(DirectStamp.clock(KEY, first, second ^ flip)).isEqualTo(DirectStamp.DAMAGED);
        }
      }
    }
  }
}
