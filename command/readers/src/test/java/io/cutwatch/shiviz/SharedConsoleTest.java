package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes that write to one console glue and interleave their lines. */
class SharedConsoleTest {
  private static final String TEXT_FIRST = "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})||";
  private static final String ONE_LINE = "(?<host>\\S+) (?<clock>{.*?}) (?<event>.*)||";
  private static final String CLOCK_LAST = "(?<event>.*) (?<host>\\S+) (?<clock>{.*})||";
  private static final String LOCK = "raise: took, lower: left";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a {'a':1}|took|b {'b':1}|step:|a {'a':2}|up|  took|",
        "b {'b':1}|up|a {'a':1}|took|console: took|a {'a':2,'b':1}|up|",
        "a {'a':1}|took|b {'b':1}|step:|c {'c':1}|up|  took|c {'c':2}|up|b {'b':2}|up|",
        TEXT_FIRST + "took|a {'a':1}|took|up|a {'a':2}|  in 2 s|b {'b':1}|"
      })
  void aRaiseAmongOtherHostsEventsHidesNoMatch(String lines) {
    assertThat(check(lines, LOCK).verdict()).isEqualTo("incomplete");
    assertThat(check(lines, LOCK).log.gaps()).singleElement().asString().contains("would change f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a {'a':1}|took|a {'a':2}|step:|b {'b':1}|up|  left|b {'b':2}|up|b {'a':2,'b':3}|took|",
        TEXT_FIRST
            + "took|a {'a':1}|up|b {'b':1}|left|up|b {'b':2}|ok|a {'a':2}|took|b {'a':2,'b':3}|"
      })
  void norDoesAReleaseThereRaiseAFalseAlarm(String lines) {
    assertThat(check(lines, LOCK).verdict()).isEqualTo("incomplete");
  }

  @Test
  void suchALineIsTriedWithEachHostsName() {
    String lines = "a {'a':1}|a leads|b {'b':1}|step:|a {'a':2}|up|  b leads|";
    assertThat(check(lines, "raise: '${host} leads'").verdict()).isEqualTo("incomplete");
    assertThat(check(lines.replace(" b leads", " c leads"), "raise: '${host} leads'").verdict())
        .isEqualTo("never-held");
  }

  @Test
  void anEchoOfOneHoldersReleaseHidesNoOverlap() {
    String lines = "a {'a':1}|took|b {'b':1}|took|a {'a':2}|left|console: left|";
    assertThat(check(lines, LOCK).verdict()).isEqualTo("detected");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ONE_LINE + "a {'a':1} took|b {'b':1} up|c {'c':1} upb {'b':2} took|",
        ONE_LINE + "a {'a':1} took|c {'c':1} upb {'b':1,'c':1} took|",
        ONE_LINE + "a {'a':1} up|b {'b':1} took|a {'a':2} upc {'c':1} took|c {'c':2} up|",
        CLOCK_LAST + "took a {'a':1}|up b {'b':1}|took b {'b':2}up a {'a':2}|",
        CLOCK_LAST + "up c {'c':1}|took b {'b':1}|took c {'c':2}up a {'a':1}|"
      })
  void twoEventsOnOneLineAreAGap(String lines) {
    Checked checked = check(lines, LOCK);
    assertThat(checked.verdict()).isEqualTo("incomplete");
    assertThat(checked.log.gaps().get(0)).contains("two events");
  }

  @ParameterizedTest
  @ValueSource(strings = {"heard a {'a':1}", "lag of a {'a':300}", "GET item {'item':1}"})
  void aQuotedClockOrOtherJsonIsNone(String text) {
    String lines = ONE_LINE + "a {'a':1} took|b {'a':1,'b':1} " + text + "|";
    assertThat(check(lines, LOCK).verdict()).isEqualTo("never-held");
  }

  @Test
  void twoTextsBeforeTwoClocksRaiseNoFalseAlarm() {
    String lines = "took|b {'b':1}|up|took|a {'a':1}|c {'c':1}|";
    assertThat(check(TEXT_FIRST + lines, LOCK).verdict()).isEqualTo("incomplete");
    var unanchored = Checked.format(TEXT_FIRST.replace("||", ""), null, null, null);
    assertThat(check(lines, unanchored, LOCK).verdict()).isEqualTo("incomplete");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a {'a':1}|WARN disk|b {'b':1}|[GC pause]|INFO up|",
        TEXT_FIRST + "WARN disk|a {'a':1}|INFO settings:|  port 80|b {'b':1}|"
      })
  void unreadTextMayHaveWhatAPatternRulesOut(String lines) {
    assertThat(check(lines, "raise: '^(?!INFO)'").verdict()).isEqualTo("incomplete");
  }

  private static Checked check(String lines, String rule) {
    return check(lines, LogFormat.DEFAULT, rule);
  }

  private static Checked check(String lines, LogFormat format, String rule) {
    String text = lines.replace('|', '\n').replace('\'', '"');
    return Checked.of(text, format, "f: {" + rule + "}", "f@a AND f@b");
  }
}
