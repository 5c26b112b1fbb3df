package io.cutwatch.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.probe.StampKind;
import io.cutwatch.watch.WatchesFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TraceTest {
  private static final String CLEAN =
      """
      {"p":"é","op":"set","flag":"up[17]","value":true,"t":12.5}
      {"p":"é","op":"send","msg":"m1","to":"nobody"}
      {"p":"b","op":"recv","msg":"m1"}
      {"p":"é","op":"recv","msg":"m1"}
      {"p":"é","op":"end"}
      {"p":"é","op":"restart","t":20}
      {"p":"b","op":"recv","msg":"m1"}
      """;

  @Test
  void theRosterIsTheProcessesThatHaveALine() throws IOException {
    assertThat(read(CLEAN).roster()).containsExactly("é", "b");
  }

  @ParameterizedTest
  @EnumSource(StampKind.class)
  void aTraceAsPeopleSaveItPlaysLikeACleanOne(StampKind kind) throws IOException {
    String saved =
        "\uFEFF\r\n"
            + CLEAN
                .replaceFirst("é", "e\u0301")
                .replace("up[17]", "\\\"up\\\"[\\\"17\\\"]")
                .replace("12.5", "1.25e1, \"extra\": {\"t\": [1]}")
                .replace("\n", " \r\n\r\n")
                .strip();
    assertThat(play(saved, kind)).usingRecursiveComparison().isEqualTo(play(CLEAN, kind));
  }

  @Test
  void keepsTheMicrosecondsOfLargeTimes() throws IOException {
    assertThat(read(json("{'p':'a','op':'end','t':999999999999999.123}")).steps().micros(0))
        .isEqualTo(999_999_999_999_999_123L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          {'p':'a','op':'recv','msg':'x'}|{'p':'a','op':'send','msg':'x'} => 3 => no earlier line sends
          {'p':'b','op':'send','msg':'m'} => 3 => already sent on line 1
          {'p':'a','op':'end'}|{'p':'a','op':'send','msg':'x'} => 4 => ended on line 3
          {'p':'a','op':'end'}|{'p':'a','op':'end'} => 4 => only a restart
          {'p':'a','op':'end'|{'p':'b','op':'end'} => 3 => not closed
          {'p':'a',|'op':'end'} => 3 => not closed
          {'p':'a','op':'en => 3 => not closed
          {'p':'a','op':'en|{'p':'b','op':'end'} => 3 => not valid JSON
          {'p':'a','op':'end'} {'p':'b','op':'end'} => 3 => exactly one JSON object
          {'p':'a','op':'end'},|{'p':'b','op':'end'} => 3 => not valid JSON
          ['a'] => 3 => exactly one JSON object
          12|{'p':'b','op':'end'} => 3 => exactly one JSON object
          oops|{'p':'b','op':'end'} => 3 => not valid JSON
          {'p':'a','p':'b','op':'end'} => 3 => is given twice
          {'op':'end'} => 3 => "p" is missing
          {'p':'','op':'end'} => 3 => is empty
          {'p':'\\ud800','op':'end'} => 3 => surrogate
          {'p':7,'op':'end'} => 3 => "p" must be a string, not 7
          {'p':'a','op':'send','msg':1.0} => 3 => "msg" must be a string or an integer, not 1.0
          {'p':'a','op':'stop'} => 3 => unknown op "stop"
          {'p':'a','op':'set','flag':'f'} => 3 => "value" is missing
          {'p':'a','op':'set','flag':'f','value':'true'} => 3 => must be true or false
          {'p':'a','op':'set','flag':'f','value':1.5} => 3 => a whole number or null, not 1.5
          {'p':'a','op':'set','flag':'f','value':9223372036854775808} => 3 => fits in 64 bits
          {'p':'a','op':'set','flag':'f','value':true}|{'p':'b','op':'set','flag':'f[1]','value':null} => 4 => f is used as a gauge, but line 3
          {'p':'a','op':'set','flag':'f','value':1}|{'p':'a','op':'set','flag':'f','value':false} => 4 => f is used as a flag, but line 3
          {'p':'a','op':'set','flag':'f[1','value':true} => 3 => name[key]
          {'p':'a','op':'send'} => 3 => "msg" is missing
          {'p':'a','op':'end','t':'5'} => 3 => must be a number
          {'p':'a','op':'end','t':1e999} => 3 => out of range
          {'p':'a','op':'end','t':NaN} => 3 => not valid JSON
          """)
  void refusesWithTheLineAndTheCause(String lines, int line, String cause) {
    assertThatThrownBy(() -> read(json("{'p':'a','op':'send','msg':'m'}||" + lines)))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("t:" + line + ": ")
        .hasMessageContaining(cause);
  }

  @Test
  void aWatchMustHaveEachNameAsTheKindThatTheTraceHas() throws IOException {
    Trace trace =
        read(
            json(
                "{'p':'a','op':'set','flag':'n','value':1,'t':1}|"
                    + "{'p':'a','op':'set','flag':'n','value':1}|"
                    + "{'p':'b','op':'set','flag':'f','value':true}|"
                    + "{'p':'b','op':'set','flag':'n','value':2}"));
    assertThatCode(() -> check(trace, "n@a > 0 FOR 1s")).doesNotThrowAnyException();
    assertThatThrownBy(() -> check(trace, "n@a > n@b WITHIN 1s")).hasMessageStartingWith("t:4: ");
    assertThatThrownBy(() -> check(trace, "n@a")).hasMessageContaining("n is used as a flag");
    assertThatThrownBy(() -> check(trace, "n@a > f@b"))
        .hasMessageContaining("f is used as a gauge");
  }

  @Test
  void withinNeedsATimeOnlyWhereAWatchedFlagChanges() throws IOException {
    Trace trace =
        read(
            json(
                "{'p':'a','op':'set','flag':'f','value':true,'t':1}|"
                    + "{'p':'a','op':'set','flag':'f','value':true}|"
                    + "{'p':'a','op':'set','flag':'f[1]','value':true}|"
                    + "{'p':'b','op':'set','flag':'f','value':true}|"
                    + "{'p':'a','op':'end'}"));
    assertThatCode(() -> check(trace, "f@a AND g@b WITHIN 1s")).doesNotThrowAnyException();
    assertThatCode(() -> check(trace, "f@a AND f@b")).doesNotThrowAnyException();
    assertThatThrownBy(() -> check(trace, "f[$k]@a WITHIN 1s")).hasMessageStartingWith("t:3: ");
    assertThatThrownBy(() -> check(trace, "f@$x AND f@$y WITHIN 1s"))
        .hasMessageStartingWith("t:4: ")
        .hasMessageContaining("(w:1) uses WITHIN");
    assertThatThrownBy(() -> check(trace, "f@a AND NOT g@b WITHIN 1s"))
        .hasMessageContaining("a line of b");
    assertThatThrownBy(() -> check(trace, "AT LEAST 2 f@* WHILE ALIVE"))
        .hasMessageContaining("uses WHILE ALIVE");
    assertThatThrownBy(() -> check(trace, "ALL NOT g@* FOR 1s"))
        .hasMessageContaining("uses FOR, so the first line of b");
    assertThatCode(() -> check(trace, "f@$x AND $x IN a FOR 1s")).doesNotThrowAnyException();
  }

  @Test
  void damagedTracesArePlayedOrRefusedCleanly() throws IOException {
    byte[] clean = CLEAN.getBytes(UTF_8);
    byte[] syntax = "{}[]\":,\\u0e-.\n\r \0ab".getBytes(UTF_8);
    Random random = new Random(3);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = Arrays.copyOf(clean, clean.length - (round % 4 == 0 ? random.nextInt(99) : 0));
      for (int edits = random.nextInt(3); edits >= 0; edits--) {
        bytes[random.nextInt(bytes.length)] =
            random.nextInt(4) == 0
                ? (byte) random.nextInt()
                : syntax[random.nextInt(syntax.length)];
      }
      try {
        Trace trace = Trace.read(new ByteArrayInputStream(bytes), "t", line -> {});
        assertThat(TracePlayer.play(trace, List.of(), "r", StampKind.DIRECT, percent -> {}))
            .hasSameSizeAs(trace.roster());
      } catch (BadInputException e) {
        assertThat(e).hasMessageFindingMatch("^t:\\d+: ");
        refused++;
      }
    }
    assertThat(refused).isBetween(1_000, 19_900);
  }

  private static String json(String lines) {
    return lines.replace('\'', '"').replace('|', '\n');
  }

  private static Trace read(String text) throws IOException {
    return Trace.read(new ByteArrayInputStream(text.getBytes(UTF_8)), "t", line -> {});
  }

  private static List<PlayedHistory> play(String text, StampKind kind) throws IOException {
    return TracePlayer.play(read(text), List.of(), "r", kind, percent -> {});
  }

  private static void check(Trace trace, String condition) {
    trace.checkWatches(WatchesFile.parse("x: " + condition, "w"));
  }
}
