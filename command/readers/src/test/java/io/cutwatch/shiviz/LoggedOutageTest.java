package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host whose last events are missing may have led for long after its last line. */
class LoggedOutageTest {
  private static final String REGEX = "(?<time>\\S+) (?<host>\\S+) (?<clock>{.*}) (?<event>.*)";

  @ParameterizedTest
  @CsvSource({"1, detected", "2, incomplete"})
  void aHostIsDownFromItsLastLineOnlyIfThatWasItsLastEvent(int heardOfLeader, String verdict) {
    String log =
        """
        10:00:00 a {"a":1} elected
        10:00:00 b {"b":1} started
        10:01:00 b {"a":%d,"b":2} heard
        """
            .formatted(heardOfLeader);
    LogFormat format = Checked.format(REGEX, null, null, "HH:mm:ss");

    Checked checked = Checked.of(log, format, "leader: {raise: elected}", "NOT leader@a FOR 30s");

    assertThat(checked.verdict()).isEqualTo(verdict);
  }
}
