package io.cutwatch.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagTest {
  private long applied;
  private long nanos;
  private final Lag lag = new Lag(() -> applied, () -> nanos);

  @Test
  void aStallLastsUntilTheNextEntryIsApplied() {
    assertThat(isStalledAWhileAfter(5)).isFalse();
    assertThat(isStalledAWhileAfter(-1)).isTrue();

    applied++;

    assertThat(lag.isStalled()).isFalse();
  }

  @Test
  void neitherAnIdleNodeIsStalledNorOneThatIsAlwaysALittleBehind() {
    for (int round = 0; round < 5; round++) {
      assertThat(isStalledAWhileAfter(applied)).isFalse();
    }
    for (; applied < 5; applied++) {
      assertThat(isStalledAWhileAfter(applied + 9)).isFalse();
    }
  }

  private boolean isStalledAWhileAfter(long committed) {
    lag.hearOfCommit(committed);
    nanos += Lag.PATIENCE.toNanos() / 2;
    return lag.isStalled();
  }
}
