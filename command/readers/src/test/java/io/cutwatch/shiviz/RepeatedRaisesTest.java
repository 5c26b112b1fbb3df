package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One host logs the same thing twice. */
class RepeatedRaisesTest {
  private static final String ONCE = "a {\"a\":1}\nsettled p1\na {\"a\":2}\nsettled p2\n";
  private static final String AGAIN = ONCE + "a {\"a\":3}\nsettled p1\n";
  private static final String TWICE = "TWICE settled[$p]@*";

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      textBlock =
          """
          a {'a':1}|leading|a {'a':3}|leading|, incomplete
          a {'a':1}|leading|a {'a':3}|leading|a {'a':5}|leading|, incomplete
          a {'a':1}|leading|a {'a':2}|still|leading|a {'a':3}|leading|, incomplete
          a {'a':1}|leading|a {'a':3}|idle|a {'a':4}|leading|, detected
          a {'a':1}|leading|a {'a':2}|idle|a {'a':4}|leading|, detected
          a {'a':1}|leading|a {'a':3}|leading|a {'a':4}|idle|a {'a':5}|leading|, detected
          """)
  void aFlagThatMayHaveStayedTrueIsNoSecondHold(String lines, String verdict) {
    String log = lines.replace('\'', '"').replace('|', '\n');
    assertThat(Checked.of(log, LogFormat.DEFAULT, "f: {while: leading}", "TWICE f@*").verdict())
        .isEqualTo(verdict);
  }

  @Test
  void anEchoErasesNoRaiseThatWasRead() {
    String log = "a {\"a\":1}\npaid\nconsole: paid\nb {\"b\":1}\npaid\n";
    assertThat(Checked.of(log, LogFormat.DEFAULT, "f: {raise: paid}", "TWICE f@*").verdict())
        .isEqualTo("detected");
  }

  @Test
  void eachRaiseCountsForTwice() {
    assertThat(check(ONCE, "raise", TWICE).verdict()).isEqualTo("never-held");
    assertThat(check(AGAIN, "raise", TWICE).detections)
        .flatMap(found -> found.cut())
        .map(CutEntry::note)
        .containsExactly("line 1: settled p1", "line 5: settled p1");
  }

  @Test
  void aFlagThatStaysTrueUnderWhileIsRaisedOnce() {
    assertThat(check(ONCE.replace("p2", "p1"), "while", TWICE).verdict()).isEqualTo("never-held");
  }

  @Test
  void aRepeatInUnreadTextIsAGap() {
    assertThat(check(ONCE + "and settled p1\n", "raise", TWICE).verdict()).isEqualTo("incomplete");
  }

  @Test
  void holdsCannotBeCountedOnceARaiseRepeats() {
    String holds = "AT LEAST 2 HOLDS settled[$p]@*";

    assertThat(check(ONCE, "raise", holds).verdict()).isEqualTo("never-held");
    assertThatThrownBy(() -> check(AGAIN, "raise", holds))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("log:5", "raises settled[p1] again");
  }

  private static Checked check(String log, String field, String condition) {
    return Checked.of(
        log,
        Checked.format(null, null, null, null),
        "settled: {" + field + ": 'settled (?<key>\\S+)'}",
        condition);
  }
}
