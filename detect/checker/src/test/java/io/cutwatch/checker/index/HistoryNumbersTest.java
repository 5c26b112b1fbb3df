package io.cutwatch.checker.index;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The numbers alone, since a whole checker takes half a gigabyte for so many histories. */
class HistoryNumbersTest {
  @Test
  @ExpectedToFail(
      value = "the history after the 131,072nd fails the checker of the whole run, for good",
      withExceptions = IllegalStateException.class)
  void oneHistoryTooManyDoesNotFailTheOthers() {
    var numbers = new HistoryNumbers();
    for (long history = 1; history <= 131_073; history++) {
      numbers.of(history);
    }
    numbers.settle();

    assertThat(numbers.find(1)).isZero();
  }
}
