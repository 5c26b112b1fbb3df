package io.cutwatch.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ArrayClockTest {
  @Test
  void isTheMapOfItsPositionsWithoutZeros() {
    var axes = new ArrayClock.Axes();
    List.of("a", "b", "a", "c").forEach(axes::add);
    Map<String, Long> clock = ArrayClock.of(axes, new long[] {7, 0, 2});
    Map<String, Long> same = Map.of("a", 7L, "c", 2L);

    assertThat(clock.equals(same) && same.equals(clock)).isTrue();
    assertThat(clock).hasSameHashCodeAs(same).doesNotContainKeys("b", "stranger");
    assertThat(clock.keySet()).containsExactly("a", "c");
    axes.add("late");
    assertThat(clock.getOrDefault("late", 0L)).isZero();
  }
}
