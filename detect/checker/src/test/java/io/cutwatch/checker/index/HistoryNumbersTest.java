package io.cutwatch.checker.index;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The numbers alone, since a whole checker takes half a gigabyte for so many histories. */
class HistoryNumbersTest {
  @Test
  void oneHistoryTooManyDoesNotFailTheOthers() {
    var numbers = new HistoryNumbers(forgotten -> false);
    for (long history = 1; history <= 131_073; history++) {
      numbers.of(history);
    }
    numbers.settle();

    assertThat(numbers.find(1)).isZero();
  }
}
