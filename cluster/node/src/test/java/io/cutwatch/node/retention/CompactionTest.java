package io.cutwatch.node.retention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompactionTest {
  private static final long MIB = 1 << 20;

  @Test
  void aCutThatCreepsForwardBehindALongPauseMakesNoBase() {
    assertThat(Compaction.isWorthwhile(MIB, 1_000 * MIB)).isFalse();
    assertThat(Compaction.isWorthwhile(2_000 * MIB, 1_000 * MIB)).isFalse();
  }

  @Test
  void aCutThatLeavesLittleToReadAgainMakesOne() {
    assertThat(Compaction.isWorthwhile(1, 10 * MIB)).isTrue();
    assertThat(Compaction.isWorthwhile(4_000 * MIB, 500 * MIB)).isTrue();
  }
}
