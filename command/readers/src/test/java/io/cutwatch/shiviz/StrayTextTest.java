package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unread text that would change a flag makes that flag unknown, unless the user excuses it. */
class StrayTextTest {
  private static final String BOTH = "f@a AND f@b";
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
            gap -> assertThat(gap).startsWith("log:7: ").contains("would change f"));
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
  void aSecondLineThatRepeatsTheNextEventHidesNoMatch() {
    String text = "a {\"a\":1}\nslow disk\ntook door\na {\"a\":2}\ntook door\n";
    String flags = "{f: {raise: took}, g: {while: slow}}";
    Checked checked = Checked.of(text, LogFormat.DEFAULT, flags, "f@a AND g@a");
    assertThat(checked.verdict()).isEqualTo("incomplete");
  }

  @Test
  void norDoesItRaiseAFalseAlarm() {
    String text = "a {'a':1}|took|a {'a':2}|sent|left|a {'a':3}|left|b {'a':2,'b':1}|took|";
    assertThat(check(text, "raise: took, lower: left").verdict()).isEqualTo("incomplete");
  }

  @Test
  void norDoesARaiseUnderNot() {
    String text = "a {'a':1}|up|took|a {'a':2}|sent|b {'a':2,'b':1}|took|";
    String flags = "f: {raise: took, lower: left}";
    assertThat(check(text, List.of(), flags, "NOT f@a AND f@b").verdict()).isEqualTo("incomplete");
    assertThat(check(text + "a {'a':3}|left|", List.of(), flags, "NOT f@a AND f@b").verdict())
        .isEqualTo("detected");
  }

  @Test
  void otherFlagsAndKeysStayKnown() {
    String text = "a {'a':1}|took 1, took 2|a {'a':2}|sent|left 1|b {'a':2,'b':1}|took 1, took 2|";
    String flags = "f: {raise: 'took (?<key>\\d)', lower: 'left (?<key>\\d)|$.'}";
    assertThat(check(text, List.of(), flags, "f[$k]@a AND f[$k]@b").detections)
        .extracting(Detection::bindings)
        .containsExactly(Map.of("k", "2"));
  }

  @Test
  void aLaterMatchWithAnIntervalThatEndedLongBeforeIsFoundAndNamesTheGap() {
    StringBuilder text = new StringBuilder("a {'a':1}|took|a {'a':2}|left|");
    for (int i = 1; i < 20; i++) {
      text.append("c {'c':%d}|sent|b {'b':%d,'c':%d}|up|".formatted(i, i, i));
    }
    text.append("took|b {'b':20,'c':19}|took|");
    assertThat(check(text.toString(), "raise: took, lower: left").detections)
        .singleElement()
        .satisfies(detection -> assertThat(detection.afterGaps()).isNotEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "console: took|b {'b':2}|took|; ^console:",
        "con\033[1msole:\033[m took|; ^console:",
        "1: [who took it] b {'b':2}|up|; ^\\d+: \\[.*\\] $",
        "took 2s b {'b':2}|up|; ^took \\ds $",
        "sent b {'b':1} again|; again$"
      })
  void onlyTheUserCanExcuseText(String rest, String excuse) {
    String text = "a {'a':1}|took|a {'a':2}|left|b {'a':2,'b':1}|up|" + rest;
    text = text.replace("{'b'", "{'a':2,'b'");
    String flags = "f: {raise: took, lower: left}";
    assertThat(check(text, List.of("other"), flags, BOTH).verdict()).isEqualTo("incomplete");
    assertThat(check(text, List.of("other", excuse), flags, BOTH).verdict())
        .isEqualTo("never-held");
  }

  @Test
  void anExcuseLeavesEventsAlone() {
    String text = "a {'a':1}|took|b {'b':1}|took|";
    assertThat(check(text, List.of("took"), "f: {raise: took}", BOTH).verdict())
        .isEqualTo("detected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\\n", "\\s*", "\\s+", "\\n\\s*"})
  void whiteSpaceThatTheExpressionTakesHidesNothing(String end) {
    String clockFirst = LogFormat.GOVECTOR + end;
    String textFirst = TEXT_FIRST.replace("||", end);
    Map.of(
            "a {'a':1}|took|b {'b':1}|up|  took|a {'a':2}|up|", clockFirst,
            "a {'a':1}|took|b {'b':1}|up|  too", clockFirst,
            "a {'a':1}|took|b {'b':1}|up|  c\t{'c':1}|up|", clockFirst,
            "a {'a':1}|took|b {'b':1}|c {'c':1}|up|", clockFirst,
            "a {'a':1}|took|b {'b':1}|upc {'c':1}|up|", clockFirst,
            "took|a {'a':1}|up|b {'b':1}|c {'c':1}|b {'b':2}|", textFirst,
            "up|b {'b':1}|took|a {'a':1}||  took|", textFirst)
        .forEach(
            (lines, regex) -> {
              var format = Checked.format(regex, null, null, null);
              assertThat(Checked.of(log(lines), format, "f: {raise: took}", BOTH).verdict())
                  .as(lines)
                  .isEqualTo("incomplete");
            });
  }

  @Test
  void aBannerShowsNoSlip() {
    Checked checked = check("admin console|a {'a':1}|GET /index|b {'b':1}|up|", "raise: /admin/");
    assertThat(checked.gaps)
        .extracting(Gap::reason)
        .containsExactly("no event matches the pattern that would raise f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"while: {level: '^(?!INFO)|$.'}", "while: '^(?!up)|$.'", "raise: '^(?!up)|$.'"})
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
  @ValueSource(
      strings = {
        "raise: {level: INFO|$., event: took|$.}",
        "raise: {event: took|$., level: INFO|$.}"
      })
  void aLineIsTriedWithItsNeighboursGroups(String rule) {
    String text = LEVELS + "a {'a':1} INFO|up|b {'b':1} INFO|slow disk|took|";
    Checked checked = check(text, rule);
    assertThat(checked.verdict()).isEqualTo("incomplete");
    assertThat(check(text, rule.replace("|$.", "")).log.unmatched())
        .singleElement()
        .asString()
        .contains("took");
    assertThat(check(text.replace("INFO", "DEBUG"), rule).verdict()).isEqualTo("never-held");
  }

  private static Checked check(String lines, String rule) {
    return check(lines, List.of(), "f: {" + rule + "}", BOTH);
  }

  private static Checked check(String lines, List<String> ignore, String flags, String condition) {
    return Checked.of(log(lines), new LogFormat(null, null, null, null, ignore), flags, condition);
  }

  private static String log(String lines) {
    return lines.replace('|', '\n').replace('\'', '"');
  }
}
