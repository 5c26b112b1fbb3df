package io.cutwatch.node.retention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BaserTest {
  private static final long MIB = 1 << 20;

  @Test
  void aCutThatCreepsForwardBehindALongPauseMakesNoBase() {
    assertThat(Baser.isWorthwhile(MIB, 1_000 * MIB)).isFalse();
    assertThat(Baser.isWorthwhile(2_000 * MIB, 1_000 * MIB)).isFalse();
  }

  @Test
  void aCutThatLeavesLittleToReadAgainMakesOne() {
    assertThat(Baser.isWorthwhile(1, 10 * MIB)).isTrue();
    assertThat(Baser.isWorthwhile(4_000 * MIB, 500 * MIB)).isTrue();
  }
}
