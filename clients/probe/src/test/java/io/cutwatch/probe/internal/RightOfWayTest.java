package io.cutwatch.probe.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RightOfWayTest {
  private final RightOfWay way = new RightOfWay();

  @Test
  void itIsTakenFromAHolderThatNeverLeaves() {
    long stalled = way.take(1);
    long next = way.take(2);

    assertThat(way.isHeldWith(stalled)).isFalse();
    assertThat(way.isHeldWith(next)).isTrue();
  }

  @Test
  void onlyItsPresentHolderCanLeaveIt() {
    way.leave(RightOfWay.NO_TICKET);
    long stalled = way.take(1);
    long next = way.take(2);

    way.leave(stalled);
    assertThat(way.isHeldWith(next)).isTrue();

    way.leave(next);
    assertThat(way.isHeldWith(next)).isFalse();
  }
}
