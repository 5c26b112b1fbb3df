package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A line of no event is tried as the text of the events beside it, and changes nothing else. */
class StrayLinesTest {
  private static final String LEVELS =
      "(?<host>\\S*) (?<clock>{.*}) (?<level>\\w+)\\n(?<event>.*)||";
  private static final String TEXT_FIRST = "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})||";

  @Test
  void aLineThatIsTooSlowSpoilsNeitherEventsNorLaterLines() {
    String dump = ("lorem ipsum ".repeat(4000) + "|").repeat(2);
    String words = "word ".repeat(60);
    String text =
        "a {'a':1}|up|" + dump + "a {'a':2}|" + words + "|" + words + "took|b {'b':1}|up|";
    Checked checked = check(text, "raise: '(.*)took'");
    assertThat(checked.log.gaps())
        .satisfiesExactly(
            gap -> assertThat(gap).startsWith("log:3: ").contains("too many steps"),
            gap -> assertThat(gap).startsWith("log:4: ").contains("too many steps"),
            gap -> assertThat(gap).startsWith("log:7: this line would"));
  }

  @Test
  void aLineThatIsTooSlowIsAGapOnlyBesideAWatchedHost() {
    String slow = "x".repeat(60) + " xy|";
    String rule = "raise: '(x+)+y'";
    assertThat(check("a {'a':1}|xy|b {'b':1}|up|" + slow, rule).verdict()).isEqualTo("incomplete");
    assertThat(check("a {'a':1}|xy|b {'b':1}|up|c {'c':1}|up|" + slow, rule).verdict())
        .isEqualTo("never-held");
  }

  @Test
  void aLineWhoseKeyIsRefusedIsAGap() {
    String text = "a {\"a\":1}\ntook k\nb {\"b\":1}\nup\ntook " + "k".repeat(2000) + "\n";
    String flags = "f: {raise: 'took (?<key>.*)'}";
    Checked checked = Checked.of(text, LogFormat.DEFAULT, flags, "f[k]@a AND f[k]@b");
    assertThat(checked.verdict()).isEqualTo("incomplete");
  }

  @Test
  void aLineIsTriedWithItsHostInNfc() {
    String text = "a {'a':1}|a leads|e\u0301 {'e\u0301':1}|up|e\u0301 leads|".replace('|', '\n');
    String flags = "f: {raise: '${host} leads'}";
    Checked checked =
        Checked.of(text.replace('\'', '"'), LogFormat.DEFAULT, flags, "f@a AND f@\u00e9");
    assertThat(checked.verdict()).isEqualTo("incomplete");
  }

  @Test
  void aLineMayKeepAFlagTrueThatTheEventBeforeItRaised() {
    String text = TEXT_FIRST + "up|b {'b':1}|won, leads|a {'a':1}|still leads|slow disk|a {'a':2}|";
    assertThat(check(text, "while: leads").verdict()).isEqualTo("incomplete");
    assertThat(check(text, "raise: leads").verdict()).isEqualTo("never-held");
  }

  @Test
  @ExpectedToFail("it has the same bytes as a console's echo of the next event")
  void aSecondLineThatRepeatsTheNextEventHidesNoMatch() {
    String text = "a {\"a\":1}\nslow disk\ntook door\na {\"a\":2}\ntook door\n";
    String flags = "{f: {raise: took}, g: {while: slow}}";
    Checked checked = Checked.of(text, LogFormat.DEFAULT, flags, "f@a AND g@a");
    assertThat(checked.verdict()).isNotEqualTo("never-held");
  }

  @Test
  @ExpectedToFail("it has the same bytes as a console's echo of the next event")
  void norDoesItRaiseAFalseAlarmWithNoGap() {
    String text = "a {'a':1}|took|a {'a':2}|sent|left|a {'a':3}|left|b {'a':2,'b':1}|took|";
    Checked checked = check(text, "raise: took, lower: left");
    assertThat(checked.verdict().equals("never-held") || !checked.log.gaps().isEmpty())
        .as("%s, with the gaps %s", checked.verdict(), checked.log.gaps())
        .isTrue();
  }

  @Test
  void aBannerShowsNoSlip() {
    Checked checked = check("admin console|a {'a':1}|GET /index|b {'b':1}|up|", "raise: /admin/");
    assertThat(checked.verdict()).isEqualTo("never-held");
  }

  @ParameterizedTest
  @ValueSource(strings = {"while: {level: '^(?!INFO)'}", "while: '^(?!up)'", "raise: '^(?!up)'"})
  void aPatternThatNeedsNoTextMakesNoGap(String rule) {
    Checked checked = check(LEVELS + "a {'a':1} INFO|up|noise|b {'b':1} INFO|up|", rule);
    assertThat(checked.verdict()).isEqualTo("never-held");
  }

  @Test
  void aLineIsTriedWithTheNextEventsHost() {
    String text = TEXT_FIRST + "a leads|a {'a':1}|b leads|slow disk|b {'b':1}|";
    assertThat(check(text, "raise: '${host} leads'").verdict()).isEqualTo("incomplete");
  }

  @ParameterizedTest
  @ValueSource(strings = {"raise: {level: INFO, event: took}", "raise: {event: took, level: INFO}"})
  void aLineIsTriedWithItsNeighboursGroups(String rule) {
    String text = LEVELS + "a {'a':1} INFO|up|b {'b':1} INFO|slow disk|took|";
    Checked checked = check(text, rule);
    assertThat(checked.verdict()).isEqualTo("incomplete");
    assertThat(checked.log.unmatched()).singleElement().asString().contains("took");
    assertThat(check(text.replace("INFO", "DEBUG"), rule).verdict()).isEqualTo("never-held");
  }

  private static Checked check(String lines, String rule) {
    String text = lines.replace('|', '\n').replace('\'', '"');
    return Checked.of(text, LogFormat.DEFAULT, "f: {" + rule + "}", "f@a AND f@b");
  }
}
