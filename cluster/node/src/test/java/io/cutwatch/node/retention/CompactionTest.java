package io.cutwatch.node.retention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompactionTest {
  private static final long MIB = 1 << 20;

  @Test
  void largePreludesAreWrittenAgainOnlyForFarMoreNewHistory() {
    assertThat(Compaction.isWorthwhile(MIB, 1_000 * MIB)).isFalse();
    assertThat(Compaction.isWorthwhile(2_000 * MIB, 1_000 * MIB)).isFalse();
    assertThat(Compaction.isWorthwhile(4_000 * MIB, 1_000 * MIB)).isTrue();
  }

  @Test
  void smallPreludesHoldNoBaseBack() {
    assertThat(Compaction.isWorthwhile(1, 5 * MIB)).isTrue();
  }
}
