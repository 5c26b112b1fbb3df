package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that was captured from a terminal gives the clean log's result, or names a gap. */
class TerminalLogTest {
  private static final String FLAGS =
      "f: {raise: '^took (?<key>\\S+)$', lower: '^left (?<key>.+)'}";
  private static final String TWO = "f[$k]@a AND f[$k]@b";
  private static final String TEXT_FIRST = "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})||";
  private static final String ONE_LINE = "(?<host>\\S+) (?<clock>{.*}) (?<event>.*)||";

  static Stream<String> asATerminalGotIt() {
    return Stream.of(
        "10%\rtook door",
        "\rtook door",
        "took door\r10%",
        "\r10%\r\r20%\r\033[Ktook door\r",
        "10%\033[2K\033[1Gtook door",
        "10%\b\b\btook door",
        "took d\bdo\boo\bor\br",
        "so far\u2028took door",
        "took \033]8;;https://locks.example/door\033\\door\033]8;;\033\\",
        "took \033]8;id=1;file:///left\007door\033]8;;\007",
        "\033]0;a title\007took door\007",
        "\0337took\0338 \033=door\033M",
        "\033Pq#0\033\\took door",
        "took\033[1Cdoor",
        "took \033[2 qdoor",
        "took \u009b1mdoor\u009b0m");
  }

  @ParameterizedTest
  @MethodSource("asATerminalGotIt")
  void anEventSetsItsFlagInEveryLayout(String text) {
    for (String layout :
        new String[] {
          "a {'a':1}|took door|b {'b':1}|@|",
          "b {'b':1}|@|a {'a':1}|took door|",
          TEXT_FIRST + "took door|a {'a':1}|@|b {'b':1}|",
          TEXT_FIRST + "@|b {'b':1}|took door|a {'a':1}|",
          ONE_LINE + "b {'b':1} @|a {'a':1} took door|"
        }) {
      Checked checked = check(layout.replace("@", text));
      assertThat(checked.verdict()).as(layout).isEqualTo("detected");
      assertThat(checked.gaps).as(layout).isEmpty();
    }
  }

  @Test
  void aReleaseAfterAProgressBarRaisesNoFalseAlarm() {
    assertThat(check("a {'a':1}|took x|a {'a':2}|9%\rleft x|b {'a':2,'b':1}|took x|").verdict())
        .isEqualTo("never-held");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a {'a':1}|took x|10%\rb {'b':1}|up|",
        "b {'b':1}|up\ra {'a':1}|took x|",
        "a {'a':1}|\rtook x|\rb {'b':1}|\rup|\r",
        "a {'a':1}|took x|b {'b':1}|up|10%\r20%|",
        "a {'a':1}|took x|\033[0mb {'b':1}|up|\033[0m"
      })
  void otherLinesStayApart(String lines) {
    assertThat(check(lines).verdict()).isEqualTo("never-held");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a {'a':1}|took x|b {'b':1}|\033[0m|took x|",
        "a {'a':1}|took x|b {'b':1}||\033[0m|took x|",
        TEXT_FIRST + "took x|a {'a':1}|took x|\033[0m|\033[K|b {'b':1}|"
      })
  void aLineOfCodesIsABlankLine(String lines) {
    Checked checked = check(lines);
    assertThat(checked.verdict()).isEqualTo("incomplete");
    assertThat(checked.log.gaps().get(0)).contains("no part of an event");
  }

  @Test
  void inAFileWithNoLineFeedAReturnEndsALine() {
    Checked checked = check("a {'a':1}\rtook x\rb {'b':1}\rup\rtook x\r");
    assertThat(checked.log.gaps()).singleElement().asString().startsWith("log:5: this text is");
  }

  @Test
  void aBackspaceInAPayloadHidesNothing() {
    String log = "a {\"a\":1}\nsent \bA\nb {\"b\":1}\nsent \b\001\n";
    assertThat(Checked.of(log, LogFormat.DEFAULT, "f: {raise: 'sent '}", "f@a AND f@b").verdict())
        .isEqualTo("detected");
  }

  @Test
  void textAfterAnEndlessProgressBarIsNotPassedOver() {
    String bar = ("50% ".repeat(25) + "\r").repeat(LogText.BLOCK_CHARS / 45);
    assertThatThrownBy(() -> check("a {'a':1}|took x|b {'b':1}|" + bar + "took x|"))
        .hasMessageContaining("carriage returns");
    assertThatThrownBy(() -> check(TEXT_FIRST + "took x|a {'a':1}|took x\r" + bar + "9|b {'b':1}|"))
        .hasMessageContaining("carriage returns");
    assertThat(check("a {'a':1}|took x|" + bar + "b {'b':1}|took x|").verdict())
        .isEqualTo("detected");
  }

  private static Checked check(String lines) {
    return Checked.of(lines.replace('|', '\n').replace('\'', '"'), LogFormat.DEFAULT, FLAGS, TWO);
  }
}
