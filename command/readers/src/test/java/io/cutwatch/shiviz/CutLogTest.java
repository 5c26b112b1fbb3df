package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A log whose last event completes an overlap. */
class CutLogTest {
  private static final String LOG =
      """
      a {"a":1}
      a is now the leader
      b {"b":1}
      b is now the leader
      """;

  @Test
  void theWholeLogHasAnOverlap() {
    assertThat(verdictOf(LOG)).isEqualTo("detected");
  }

  @Test
  @ExpectedToFail(
      value = "a last line with no line break passes for whole, unless it starts another's text",
      withExceptions = AssertionError.class)
  void aCutInsideTheLastEventsTextPreventsNeverHeld() {
    assertThat(verdictOf(LOG.substring(0, LOG.length() - 4))).isNotEqualTo("never-held");
  }

  @Test
  @ExpectedToFail(value = "a carriage return ends a line", withExceptions = AssertionError.class)
  void aProgressBarBeforeAnEventsTextDoesNotHideIt() {
    assertThat(verdictOf(LOG.replace("b is", "10%\rb is"))).isNotEqualTo("never-held");
  }

  private static String verdictOf(String log) {
    String flags = "leader: {raise: 'is now the leader'}";
    return Checked.of(log, LogFormat.DEFAULT, flags, "leader@a AND leader@b").verdict();
  }
}
