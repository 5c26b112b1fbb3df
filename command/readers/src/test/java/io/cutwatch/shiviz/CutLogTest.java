package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that may have been cut inside its last event. */
class CutLogTest {
  private static final String FLAGS = "leader: {raise: 'is now the leader', lower: 'steps down'}";
  private static final String BOTH = "leader@a AND leader@b";
  private static final String LOG =
      """
      a {"a":1}
      a is now the leader
      b {"b":1}
      b is now the leader
      """;

  @Test
  void theWholeLogHasAnOverlapWithOrWithoutItsLastLineBreak() {
    assertThat(verdictOf(LOG)).isEqualTo("detected");
    assertThat(verdictOf(LOG.strip())).isEqualTo("detected");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LogFormat.GOVECTOR,
        LogFormat.GOVECTOR + "\\n",
        "(?<host>\\S*) (?<clock>{.*})\\n(?<event>.*?) *$"
      })
  void aCutInsideTheLastEventsTextPreventsNeverHeld(String regex) {
    LogFormat format = Checked.format(regex, null, null, null);
    for (int end = LOG.lastIndexOf("b is") + 1; end < LOG.length() - 1; end++) {
      Checked checked = Checked.of(LOG.substring(0, end), format, FLAGS, BOTH);
      assertThat(checked.verdict()).as("cut at %d", end).isEqualTo("incomplete");
      assertThat(checked.log.gaps().get(0)).contains("end it with a line break");
    }
  }

  @Test
  void soDoesOneInsideAnotherGroup() {
    LogFormat format =
        Checked.format(
            "(?<host>\\S*) (?<clock>{.*})\\n(?<event>\\w) (?<rest>.*)", null, null, null);
    String cut = LOG.substring(0, LOG.length() - 4);
    assertThat(Checked.of(cut, format, "leader: {raise: {rest: leader}}", BOTH).verdict())
        .isEqualTo("incomplete");
  }

  @Test
  void soDoesOneAfterAProgressBar() {
    assertThat(verdictOf(LOG.replace("b is now the leader\n", "10%\r"))).isEqualTo("incomplete");
  }

  @Test
  void aCutHandoverIsNoOverlap() {
    String handover = LOG.replace("{\"b\"", "{\"a\":2, \"b\"") + "a {\"a\":2}\na steps do";
    assertThat(verdictOf(handover + "wn\n")).isEqualTo("never-held");
    assertThat(verdictOf(handover)).isEqualTo("incomplete");
  }

  @Test
  void aCutKeyIsNotTakenForAShorterOne() {
    String cut = "a {\"a\":1}\ntook 1\nb {\"b\":1}\ntook 1";
    String flags = "f: {raise: 'took (?<key>\\d+)'}";
    assertThat(Checked.of(cut, LogFormat.DEFAULT, flags, "f[$k]@a AND f[$k]@b").verdict())
        .isEqualTo("incomplete");
  }

  @Test
  void aLastLineThatEndsInAClockOrAQuoteIsWhole() {
    for (String lines :
        new String[] {
          "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})\n\nx\na {\"a\":1}\n\nb {\"b\":1}",
          "(?<host>\\S*) (?<clock>{.*}) '(?<event>.*)'\n\na {\"a\":1} 'x'\nb {\"b\":1} 'y'",
          "(?<host>\\S*) (?<clock>{.*}) '(?<event>.*)'\n\na {\"a\":1} 'x'\nb {\"b\":1} ''"
        }) {
      assertThat(
              Checked.of(
                      lines, LogFormat.DEFAULT, FLAGS.replace("the leader", "the leader|$."), BOTH)
                  .verdict())
          .as(lines)
          .isEqualTo("never-held");
    }
  }

  private static String verdictOf(String log) {
    return Checked.of(log, LogFormat.DEFAULT, FLAGS, BOTH).verdict();
  }
}
