package io.cutwatch.store.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RangesTest {
  @Test
  void agreesWithASetOfBits() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      Ranges ranges = new Ranges();
      BitSet bits = new BitSet();
      for (int step = 0; step < 20; step++) {
        int from = random.nextInt(100);
        int to = from + random.nextInt(12);
        ranges.add(from, to);
        bits.set(from, to);

        int hole = bits.nextClearBit(from / 2);
        assertThat(ranges.firstMissing(from / 2)).isEqualTo(hole);
        assertThat(ranges.nextStart(hole))
            .isEqualTo(hole < bits.length() ? bits.nextSetBit(hole) : Long.MAX_VALUE);
        assertThat(ranges.end()).isEqualTo(bits.length());
      }
    }
  }
}
