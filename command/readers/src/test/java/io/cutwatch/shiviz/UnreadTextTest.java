package io.cutwatch.shiviz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.probe.StampKind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that was visibly not read ends never-held, and other text does not stop that verdict. */
class UnreadTextTest {
  private static final String FLAGS = "f: {raise: 'took (?<key>\\S+)', lower: 'left (?<key>\\S+)'}";
  private static final String TWO = "f[$k]@$a AND f[$k]@$b";
  private static final String ONE_LINE = "(?<clock>{.+}) INFO (?<host>\\w+) (?<event>.+)||";
  private static final String TEXT_FIRST = "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})||";
  private static final String A_HOLDS = "a {'a':1}|took door|b {'b':1}|up|";

  private static String log(String lines) {
    return lines.replace('|', '\n').replace('\'', '"');
  }

  private static Checked check(String lines) {
    return Checked.of(log(lines), LogFormat.DEFAULT, FLAGS, TWO);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        ONE_LINE + "{'a':1} INFO a took door|{'n-b':1} INFO n-b took door|; log:4: this line has",
        ONE_LINE + "{'n-b':1} INFO n-b took door|{'a':1} INFO a took door|; log:3: this line has",
        ONE_LINE + "{'a':1} INFO a up|{'a':2} WARN took door|; log:4: this line has",
        ONE_LINE + "{'a':1} INFO a up|{'a':1} WARN a took door|; log:4: this line has",
        ONE_LINE + "{'a':1} INFO a up|{'a':2} WARN a x|{'a':3} INFO a x|; log:4: this line has",
        ONE_LINE + "{'a':1} INFO a up|host=c|clock={\\'c\\' : 1}|; log:5: this line has",
        A_HOLDS + "b\t{'b':2}|took door|; log:5: this line has",
        A_HOLDS + "b {'b':2} took door|; log:5: this line has",
        A_HOLDS + "b {'b':2}|b {'b':3}|took door|; log:6: this line has",
        A_HOLDS + "1: b {'b':2}|2: c {'c':1}|2: took door|1: up|; log:6: this line has",
        A_HOLDS + "1: b {'b':2}|2: c {'c':1}|3: d {'d':1}|2: x|1: x|3: x|; log:6: this line has",
        A_HOLDS + "\u001b[32mc {'c':1}\u001b[0m|took door|; log:5: this line has",
        A_HOLDS + "b {'b':2}|\u001b[1mc {'c':1}\u001b[m|took door|up|; log:6: this line has",
        A_HOLDS + "b {'b':2}|upc {'c':1}|took door|; log:6: this line has",
        A_HOLDS + "b {'b':2}|all is upc {'c':1}|took door|; log:6: this line has",
        A_HOLDS + "b {'a':1, 'b|a {'a':2}|x|; log:5: this line is cut off",
        A_HOLDS + "c {'c|; log:5: this line is cut off",
        A_HOLDS + "b {|; log:5: this line is cut off",
        A_HOLDS + "b {'b':2}|; log:5: the log is cut off after this clock",
        A_HOLDS + "b {'b':2}|took do; log:5: the file seems cut off",
        A_HOLDS + "b {'b':2}|bye; log:5: the file seems cut off",
        A_HOLDS + "b {'b':2}||took door|; log:7: this text is",
        A_HOLDS + "b {'b':2}| ||took door||a {'a':2}|up|; log:8: this text is",
        TEXT_FIRST + "took door|a {'a':1}|took door||b {'b':1}|; log:5: this text is",
        A_HOLDS + "b {'b':2}|WARNING: slow disk|took door|; log:7: this text is",
        TEXT_FIRST + "took door|a {'a':1}|took door|slow disk|b {'b':1}|; log:5: this text is",
        A_HOLDS + "b {'b':2}|so|took key|b {'b':3}|again took key|; log:7: this text is",
        A_HOLDS + "b {'b':2}|so|took key|b {'a':1,'b':3}|took key|; log:7: this text is",
        A_HOLDS + "b {'b':2}|so|took door and b {'b':3}|up|; log:7: this text is",
        "1: a {'a':1}|took door|2: b {'b':1}|up|took door 3: b {'b':2}|up|; log:5: this text is",
        "a {'a':1}|took door|Wait... b {'b':1}|up|took door b {'b':2}|up|; log:5: this text is",
        A_HOLDS + "b; log:5: the file seems cut off",
        TEXT_FIRST + "up|b {'b':1}|took door|a {'a':1}|took door|; log:7: the log is cut off"
      })
  void anEventThatWasNotReadIsAGap(String text, String sentence) {
    Checked checked = check(text);
    assertThat(checked.verdict()).isEqualTo("incomplete");
    assertThat(checked.log.gaps().get(0)).startsWith(sentence);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        A_HOLDS + "b {'b':2}|bye|",
        A_HOLDS + "b {'b':2}||",
        A_HOLDS + "left door|",
        "1: [main] a {'a':1}|took door|2: [pool 1] b {'b':1}|up|",
        A_HOLDS + "b {'b':2}||bye|",
        A_HOLDS + "b {'b':2}||a {'a':2}|took door|",
        TEXT_FIRST + "took door|a {'a':1}||b {'b':1}|took key|a {'a':2}|",
        A_HOLDS + "a={'a':0, 'b':0}|",
        A_HOLDS + "sizes={'rows':3}|sizes={'rows':4}|config {|  'rows': 1|}|",
        A_HOLDS + "b {'b':2}|put x {'x':9}|",
        A_HOLDS + "1: b {'b':2}|1: put x {'x':9}|1: b {'b':3}|1: up|",
        A_HOLDS + "b {'b':2}|got a message|with vc={'a':1}|",
        A_HOLDS + "\uFEFFb {'b':2}|x|done|",
        TEXT_FIRST + "up|b {'b':1}  |took door|a {'a':1}|done|"
      })
  void otherTextIsNoGap(String text) {
    assertThat(check(text).verdict()).isEqualTo("never-held");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        A_HOLDS + "b {'a':1, 'b':2}|took door|",
        TEXT_FIRST + "took door|a {'a':1}|up|b {'b':1}|took door|b {'b':2}|",
        ONE_LINE + "{'a':1} INFO a took door|{'b':1} INFO b up|{'b':2} INFO b took door|"
      })
  void aLogCutInsideALineOfItsLastEventNeverEndsNeverHeld(String lines) {
    String whole = log(lines);
    assertThat(check(whole).verdict()).isEqualTo("detected");
    int lastEvent = whole.lastIndexOf('\n', whole.length() - 2) + 1;
    if (!lines.startsWith(ONE_LINE)) {
      lastEvent = whole.lastIndexOf('\n', lastEvent - 2) + 1;
    }
    for (int end = lastEvent + 1; end < whole.length() - 1; end++) {
      assertThat(check(whole.substring(0, end)).verdict())
          .as("cut at %d", end)
          .isEqualTo("incomplete");
    }
  }

  @Test
  void anEventWhoseTextIsLostRaisesNoFalseAlarm() {
    String text = A_HOLDS + "a {'a':2}|a {'a':3}|idle|b {'a':2,'b':2}|took door|";
    assertThat(check(text).verdict()).isEqualTo("incomplete");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " "})
  void theEndOfAClocksLineIsNotTheNextEventsText(String end) {
    var format = Checked.format(TEXT_FIRST.replace("||", ""), null, null, null);
    Checked lost = Checked.of(log("took door|a {'a':1}" + end + "|b {'b':1}|"), format, FLAGS, TWO);
    assertThat(lost.verdict()).isEqualTo("incomplete");
    assertThat(lost.log.gaps().get(0)).startsWith("log:3: this clock has no line of text");

    String empty = log("took door|a {'a':1}" + end + "||b {'b':1}|");
    assertThat(Checked.of(empty, format, FLAGS, TWO).verdict()).isEqualTo("never-held");
  }

  @Test
  void anExpressionMayStartWithALineBreakThoughAnEventIsEmpty() {
    var format = Checked.format("\\n(?<host>\\w+) (?<clock>{.*}) ?(?<event>.*)", null, null, null);
    String text = log("start|a {'a':1} took door|b {'b':1}|");
    assertThat(Checked.of(text, format, FLAGS, TWO).verdict()).isEqualTo("never-held");
  }

  @Test
  void aStrayLineIsFoundThoughTheExpressionStartsWithItsLineBreak() {
    var format = Checked.format("\\n(?<host>\\w+) (?<clock>{.*}) (?<event>.*)", null, null, null);
    String text = log("start|a {'a':1} took door|b {'b':1} up|took door|b {'b':2} up|");
    assertThat(Checked.of(text, format, FLAGS, TWO).verdict()).isEqualTo("incomplete");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(?<event>.*)\\n+", "(?<event>.*)\\s+", "(?<event>[^]*?)\\n"})
  void anEmptyTextThatHasItsLineIsNotLost(String start) {
    assertThat(withTextFirst(start, "took door|a {'a':1}||b {'b':1}|")).isEqualTo("never-held");
    assertThat(withTextFirst(start, "took door|a {'a':1}|b {'b':1}|")).isEqualTo("incomplete");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " "})
  void anEmptyTextIsNotLostIfTheExpressionKeepsItOnItsClocksLine(String space) {
    String text = "took door a {'a':1}|" + space + "b {'b':1}|";
    assertThat(withTextFirst("(?<event>.*?) *", text)).isEqualTo("never-held");
  }

  @Test
  void aLostLineIsAGapThoughTheExpressionNeedsNoLineBreak() {
    assertThat(withTextFirst("(?<event>.*?)\\s*", "took door|a {'a':1}|b {'b':1}|"))
        .isEqualTo("incomplete");
  }

  private static String withTextFirst(String start, String lines) {
    var format = Checked.format(start + "(?<host>\\S+) (?<clock>{.*})", null, null, null);
    return Checked.of(log(lines), format, FLAGS, TWO).verdict();
  }

  @Test
  void textBeforeAPrefixThatStartsLikeItIsAGap() {
    String text = "INFO a {'a':1}|took door|INFO b {'b':1}|up|took door INFO b {'b':2}|up|";
    assertThat(check(text).verdict()).isEqualTo("incomplete");
  }

  @Test
  void aLongLineIsNoGapIfOnlyALeadingWildcardMakesThePatternSlow() {
    String flags = "f: {raise: '.*took.*'}";
    String classpath = "/lib/x.jar ".repeat(2000);
    String text = log(A_HOLDS + classpath + "|");
    assertThat(Checked.of(text, LogFormat.DEFAULT, flags, "f@a AND f@b").verdict())
        .isEqualTo("never-held");
    text = log(A_HOLDS + classpath + "\u2028took|");
    assertThat(Checked.of(text, LogFormat.DEFAULT, flags, "f@a AND f@b").verdict())
        .isEqualTo("incomplete");
  }

  @Test
  void anUnreadLineIsFoundFarFromAnyEvent() {
    String noise = ("x".repeat(99) + "\n").repeat(LogText.BLOCK_CHARS / 40);
    String text = ONE_LINE + "{'a':1} INFO a up|" + noise + "{'a':2} WARN a x|" + noise + noise;
    assertThat(check(text + "{'b':1} INFO b up|").log.gaps())
        .singleElement()
        .asString()
        .startsWith("log:" + (4 + noise.lines().count()) + ": this line has a clock");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?<host>\\w+) (?<clock>{.*}) (?<event>.*?)||a {'a':1} took door|b {'b':1} took door|",
        LogFormat.GOVECTOR + "|a {'a':1}|took door|b {'b':1}|took door|",
        LogFormat.GOVECTOR + "||17 a {'a':1}|took door|not b {'x':1}|18 b {'b':1}|took door|",
        A_HOLDS + "b {'b':2}|took door|b {'b':3}|up|console: took key|",
        A_HOLDS + "b {'b':2}|took door|b {'b"
      })
  void findsTheOverlap(String text) {
    assertThat(check(text).verdict()).isEqualTo("detected");
  }

  @Test
  void readsGoVectorsTimes() {
    String text =
        log("1000000 1 {'1':1}|took x|2000000 1 {'1':2}|left x|4000000 b {'b':1}|took x|");
    LogFormat timed = Checked.format(null, null, null, "ns");
    assertThat(Checked.of(text, timed, FLAGS, TWO + " WITHIN 2ms").verdict()).isEqualTo("detected");
    assertThat(Checked.of(text, timed, FLAGS, TWO + " WITHIN 1ms").verdict())
        .isEqualTo("never-held");
    assertThatThrownBy(() -> Checked.of(log(A_HOLDS), timed, FLAGS, TWO))
        .hasMessageContainingAll("log:1:", "(?<timestamp>");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "``; log:1: the file is empty,",
        ONE_LINE + "; log:1: the file is empty but for its header",
        ONE_LINE + "|> {'a':1} INFO a up|; log:4: no event matches the expression on line 1",
        "a {'a; log:1: no event matches, as the file is cut off",
        "a\0 \0{\0; log:1: the file is not text",
        "a {'a':1}|x|a {'a':1}|y|; two processes have the same name",
        "(?<host>\\w+) (?<clock>{.*}) (?<event>.*)|--|a {'a':1} x|--|n-b {'n-b':1} x|; it has 2"
      })
  void aRefusalNamesItsCause(String text, String cause) {
    assertThatThrownBy(() -> check(text))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "raise: \"\\btook\"; backspace",
        "raise: /took/g; slashes",
        "raise: ‘took’; quotes",
        "raise: took\u00A0door; space",
        "raise: to\u200Bok; invisible",
        "raise: 'took\\\\sdoor'; doubled",
        "raise: ! took; leading !",
        "{raise: took, lower: /up/}; slashes"
      })
  void refusesAMistypedPattern(String rule, String cause) {
    assertThatThrownBy(() -> Checked.of(log(A_HOLDS), LogFormat.DEFAULT, "f:\n  " + rule, "f@$p"))
        .hasMessageStartingWith("flags:2: ")
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?<host>\\w+) (?<clock>{.*}) (?<event>.*?); a {'a':1} took door|",
        "(?<host>\\w+) (?<clock>{.*}) (?<event>\\w+); a {'a':1} took door|",
        "(?<event>\\w+) (?<host>\\w+) (?<clock>{.*}); took door a {'a':1}|"
      })
  void anExpressionThatTakesOnlyAPartOfWhatAPatternNeedsIsAGap(String regexAndLines) {
    String[] parts = regexAndLines.split("; ", 2);
    var format = Checked.format(parts[0], null, null, null);
    Checked checked = Checked.of(log(parts[1]), format, FLAGS, "f[door]@a");
    assertThat(checked.verdict()).isEqualTo("incomplete");
    assertThat(checked.log.gaps()).singleElement().asString().startsWith("log:1: this text is");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/api/", "tok"})
  void aPatternThatMatchesNothingIsNamedAndIsAGap(String pattern) {
    String flags = "f: {raise: " + pattern + "}";
    Checked checked = Checked.of(log(A_HOLDS), LogFormat.DEFAULT, flags, "f@$p");
    assertThat(checked.verdict()).isEqualTo("incomplete");
    assertThat(checked.log.unmatched()).singleElement().asString().startsWith("flags:1: ");
  }

  @Test
  void aLineOfNoEventThatWouldSetAFlagIsAGapUntilTheExpressionTakesIt() {
    String text = log("a {'a':1}|request 7:|  took door|b {'b':1}|request 8:|  took door|");
    assertThat(check(text).verdict()).isEqualTo("incomplete");
    LogFormat longer =
        Checked.format(LogFormat.GOVECTOR.replace(".*)", ".*\\n.*)"), null, null, null);
    assertThat(Checked.of(text, longer, FLAGS, TWO).verdict()).isEqualTo("detected");
  }

  @Test
  void aReleaseOnALineOfNoEventRaisesNoFalseAlarm() {
    String text = A_HOLDS + "a {'a':2}|slow disk|left door|b {'a':2,'b':2}|took door|";
    assertThat(check(text).verdict()).isEqualTo("incomplete");
  }

  @Test
  void aStrayByteIsRefusedOnlyWhereItMatters() throws IOException {
    assertThat(inLatin1("café|" + A_HOLDS + "b {'b':2}|took door é|", FLAGS).verdict())
        .isEqualTo("detected");
    assertThatThrownBy(() -> inLatin1("a {'a':1}|took é|", FLAGS))
        .hasMessage("log:1: a key is not valid UTF-8");
    assertThatThrownBy(() -> inLatin1("é {'é':1}|up|", FLAGS))
        .hasMessage("log:1: a host's name is not valid UTF-8");
    assertThatThrownBy(() -> inLatin1("a {'a':1}|é 1|", "f: {raise: é (?<key>.)}"))
        .hasMessageStartingWith("log:1: not valid UTF-8");
  }

  private static Checked inLatin1(String lines, String flags) throws IOException {
    LogText text = LogText.read(new ByteArrayInputStream(log(lines).getBytes(ISO_8859_1)), "log");
    return new Checked(List.of(text), LogFormat.DEFAULT, flags, TWO, StampKind.DIRECT);
  }
}
