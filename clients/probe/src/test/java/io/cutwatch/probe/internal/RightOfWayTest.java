package io.cutwatch.probe.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RightOfWayTest {
  private final RightOfWay way = new RightOfWay();

  @Test
  void itIsTakenFromAHolderThatNeverLeaves() {
    long stalled = way.take();
    long next = way.take();

    assertThat(way.isHeldWith(stalled)).isFalse();
    assertThat(way.isHeldWith(next)).isTrue();
  }

  @Test
  void onlyItsPresentHolderCanLeaveIt() {
    way.leave(RightOfWay.NO_TICKET);
    long stalled = way.take();
    long next = way.take();

    way.leave(stalled);
    assertThat(way.isHeldWith(next)).isTrue();

    way.leave(next);
    assertThat(way.isHeldWith(next)).isFalse();
  }
}
