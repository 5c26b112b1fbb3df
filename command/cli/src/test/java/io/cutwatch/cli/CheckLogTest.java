package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class CheckLogTest {
  private static final String FLAGS =
      "lock: {raise: 'acquired (?<key>\\S+)', lower: 'released (?<key>\\S+)'}";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          raise: tok, lower: dropped => f@a AND f@b => 3
          while: tok => f@a AND f@b => 3
          raise: took, lower: droped => done@a AND NOT f@a => 3
          raise: took, lower: freed => done@a AND NOT f@a => 3
          raise: took, lower: dropped => done@a AND NOT f@a => 1
          raise: FATAL|$. => f@$p => 0
          raise: took|$. => f@a AND f@b => 1
          raise: took, lower: lost|$. => done@a AND NOT f@a => 0
          raise: dropped => f@b => 0
          raise: handoff => done@a AND NOT f@a => 3
          raise: handoff|$. => done@a AND NOT f@a => 1
          raise: took, lower: freed => f@a AND f@b => 1
          """)
  void aPatternThatMatchesNothingPassesOnlyIfItSaysThatItMay(String rule, String when, int status)
      throws IOException {
    String log = "a {'a':1}|took|a {'a':2}|dropped|a {'a':3}|done|b {'b':1}|took|";
    Outcome outcome = checkWith(log, rule, "w: " + when).expect(status);

    if (status == 3) {
      assertThat(outcome.err()).contains("flags.yaml:2: the pattern", "|$.");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          raise: took, lower: droped => f@a AND f@b => 3
          raise: took, lower: Dropped => f@a AND f@b => 3
          raise: took, lower: 'dorpped (teh|that) lokc' => f@a AND f@b => 3
          raise: toko, lower: dropped => done@b AND NOT f@b => 3
          raise: took, lower: dropped => f@a AND f@b => 0
          raise: took, lower: dropped => done@b AND NOT f@b => 0
          raise: took, lower: droped|$. => f@a AND f@b => 1
          raise: took, lower: droppes => f@a AND f@b => 3
          raise: took, lower: resigned => f@a AND f@b => 3
          raise: grabbed, lower: dropped => done@b AND NOT f@b => 3
          """)
  void aMisspeltPatternIsNoFalseAlarm(String rule, String when, int status) throws IOException {
    String log = "a {'a':1}|took|a {'a':2}|dropped that lock|b {'a':2,'b':1}|took, done|";
    Outcome outcome = checkWith(log, rule, "w: " + when).expect(status);

    if (status == 3) {
      assertThat(outcome.err()).contains("flags.yaml:2: the pattern", "|$.");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          raise: handoff => done@a AND NOT done@b => detected => f@a AND f@b
          raise: handoff => done@a AND done@b => never-held => f@a AND f@b
          raise: handoff => done@b AND NOT f@b => never-held => done@a AND NOT f@a
          raise: took, lower: freed => done@a AND done@b => never-held => done@a AND NOT f@a
          raise: took, lower: freed => done@b AND NOT f@b => never-held => done@$p AND NOT f@$p
          raise: took, lower: freed => done@a AND NOT f@b => detected => done@a AND f@a
          raise: took, lower: freed => f@a AND f@b => never-held => done@a AND f@a
          raise: took, lower: freed => f@a => detected => done@a AND NOT f@a
          """)
  void aPatternThatMatchesNothingCostsOnlyTheWatchThatItCouldHide(
      String rule, String when, String verdict, String hidden) throws IOException {
    String log = "a {'a':1}|took|a {'a':2}|done|b {'b':1}|idle|";
    var watches =
        checkWith(log, rule, "first: " + when + "\nsecond: " + hidden).json().get("watches");

    assertThat(watches.at("/0/verdict").asText()).isEqualTo(verdict);
    assertThat(watches.at("/1/verdict").asText()).isEqualTo("incomplete");
    assertThat(watches.at("/1/gaps/0/advice").asText()).contains("end the pattern with `|$.`");
  }

  @Test
  void aMisspeltPatternLeavesOtherFlagsWatchesTheirAnswers() throws IOException {
    String log = "a {'a':1}|done, error=nil|b {'b':1}|done|";
    String watches = "two: done@a AND done@b\nfailed: f@a";

    JsonNode report = checkWith(log, "raise: ERROR", watches).expect(1).json();

    assertThat(report.findValuesAsText("verdict")).containsExactly("detected", "incomplete");
  }

  @Test
  @ExpectedToFail(
      value = "a history has no way to say that one flag is unknown",
      withExceptions = AssertionError.class)
  void anUnknownFlagUnderNotHidesNoOtherWatchsMatch() throws IOException {
    String log = "a {'a':1}|done|a {'a':3}|took|b {'b':1}|took|";

    checkWith(log, "raise: took", "w: f@a AND f@b\nother: f@b AND NOT done@a AND done@b").expect(1);
  }

  /** The echo might swap one flag for the other, for which no order suits both watches. */
  @Test
  void unreadTextIsNoReasonToRefuseAnEvent() throws IOException {
    String log = "a {'a':1}|took|a {'a':2}|done|echo: dropped|";
    String watches = "both: f@a AND done@a\nneither: NOT f@a AND NOT done@a";

    JsonNode report = checkWith(log, "raise: took, lower: dropped|$.", watches).expect(1).json();

    assertThat(report.findValuesAsText("verdict")).containsExactly("incomplete", "detected");
  }

  @Test
  void norIsALastLineThatCannotBeTried() throws IOException {
    String log = "took 1\na {\"a\":1}\ntook " + "k".repeat(1_100) + "\n";

    Outcome.of(
            "check",
            file("run.log", log),
            "--regex=(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})",
            "--flags=" + file("flags.yaml", "f: {raise: 'took (?<key>.+)'}"),
            "--watches=" + file("watches.yaml", "w: f[2]@a"))
        .expect(3);
  }

  private Outcome checkWith(String log, String rule, String watches) throws IOException {
    return Outcome.of(
        "check",
        file("run.log", log.replace('\'', '"').replace('|', '\n')),
        "--json",
        "--flags=" + file("flags.yaml", "done: {raise: done}\nf: {" + rule + "}"),
        "--watches=" + file("watches.yaml", watches));
  }

  @Test
  void checksALogThatHasAFileForEachProcess() throws IOException {
    Outcome outcome = check("b {\"b\":1, \"a\":1}\nacquired 7\n").expect(1);

    assertThat(outcome.json().at("/watches/0/detections/0/cut/1/note").asText())
        .endsWith("b-Log.txt:1: acquired 7");
    check("b {\"b\":1, \"a\":2}\nacquired 7\n").expect(0);
  }

  @Test
  void aMissingEventMakesTheVerdictIncomplete() throws IOException {
    Outcome outcome = check("b {\"b\":1, \"a\":3}\nacquired 7\n").expect(3);

    assertThat(outcome.json().at("/watches/0/gaps/0/reason").asText())
        .isEqualTo("the log lacks events");
    assertThat(outcome.err()).contains("b-Log.txt:1: this clock shows that the log lacks event 3");
  }

  @Test
  void unreadTextIsAGapUntilItIsIgnored() throws IOException {
    String log = "b {\"b\":1, \"a\":1}\nidle\nconsole: acquired 7\n";
    assertThat(check(log).expect(3).err()).contains("b-Log.txt:3: this text", "--ignore");
    check(log, "--ignore=^debug:", "--ignore=^console:").expect(0);
  }

  @ParameterizedTest
  @CsvSource({"vector,term 2", "direct,term 2", "direct,the old [interval ends] here"})
  void anExportedDetectionReadsBackAsOne(String stamps, String note) throws IOException {
    Path export = directory.resolve("cut.log");
    Outcome.of(
            "check",
            file("trace.jsonl", CheckCommandTest.HANDOVER.replace("term 2", note)),
            "--watches=" + file("leaders.yaml", "w: leader[17]@b AND leader[17]@c"),
            "--stamps=" + stamps,
            "--shiviz=" + export)
        .expect(1);

    Outcome back =
        Outcome.of(
                "check",
                export,
                "--flags="
                    + file("flags.yaml", "in: {raise: interval starts, lower: interval ends}"),
                "--watches=" + file("watches.yaml", "w: in@b AND in@c"),
                "--json")
            .expect(1);

    assertThat(back.json().at("/watches/0/gaps")).isEmpty();
    assertThat(back.json().at("/watches/0/detections/0/cut/0/note").asText())
        .contains("leader[17]");
  }

  @Test
  void sinceGivesNoDateToTimesThatHaveNone() throws IOException {
    assertThat(checkSince("2030-01-05T11:00:00Z").expect(2).err()).contains("1970-01-01T");
    checkSince("1970-01-01T11:00:00Z").expect(1);
    checkSince("1970-01-01T13:00:00Z").expect(0);
  }

  private Outcome checkSince(String time) throws IOException {
    String log =
        """
        12:00:01 a {"a":1} acquired 7
        12:00:02 b {"b":1} acquired 7
        12:00:03 a {"a":2} released 7
        12:00:04 b {"b":2} released 7
        """;
    return Outcome.of(
        "check",
        file("both.log", log),
        "--regex=(?<time>\\S+) (?<host>\\S+) (?<clock>{.*}) (?<event>.*)",
        "--time-format=HH:mm:ss",
        "--since=" + time,
        "--flags=" + file("flags.yaml", FLAGS),
        "--watches=" + file("watches.yaml", "two: lock[$k]@$a AND lock[$k]@$b"));
  }

  private Outcome check(String logOfB, String... options) throws IOException {
    Stream<Object> arguments =
        Stream.of(
            "check",
            file("a-Log.txt", "a {\"a\":1}\nacquired 7\na {\"a\":2}\nreleased 7\n"),
            file("b-Log.txt", logOfB),
            "--flags=" + file("flags.yaml", FLAGS),
            "--watches=" + file("watches.yaml", "two: lock[$k]@$a AND lock[$k]@$b"),
            "--json");
    return Outcome.of(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
