package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ExplainOptionTest {
  private static final String HANDOVER = CheckCommandTest.HANDOVER;

  /** b starts on hearing that a has, by way of a relay. */
  private static final String OVERLAP =
      """
      {"p":"a","op":"set","flag":"leader","value":true,"t":1,"note":"term 1\\nforged {}"}
      {"p":"a","op":"send","msg":"m1"}
      {"p":"the \\"relay\\"","op":"recv","msg":"m1"}
      {"p":"the \\"relay\\"","op":"send","msg":"m2"}
      {"p":"constructor","op":"recv","msg":"m2"}
      {"p":"constructor","op":"send","msg":"m3"}
      {"p":"b","op":"recv","msg":"m3"}
      {"p":"b","op":"set","flag":"leader","value":true,"t":3}
      {"p":"a","op":"set","flag":"leader","value":false,"t":4}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "leader[17]@a AND leader[17]@b",
        "leader[$s]@a AND leader[$s]@b",
        "leader[17]@a AND leader[17]@b AND NOT leader[17]@c"
      })
  void aNearMissNamesEachMessageThatKeptTheIntervalsApart(String condition) throws IOException {
    assertThat(check(HANDOVER, condition, "--explain").expect(0).out())
        .containsSubsequence(
            "A recent near miss",
            "term 2",
            "a lowered leader[17]",
            "a sent a message, which relay received",
            "relay sent a message, which b received",
            "b raised leader[17] (term 2)",
            "1 ms apart");
  }

  @ParameterizedTest
  @ValueSource(strings = {"vector", "direct"})
  void aDeadProcessSendsNothing(String stamps) throws IOException {
    String trace =
        """
        {"p":"a","op":"set","flag":"up","value":true,"t":1}
        {"p":"b","op":"set","flag":"up","value":true,"t":1}
        {"p":"a","op":"send","msg":"m","t":2}
        {"p":"a","op":"end","t":3}
        {"p":"b","op":"recv","msg":"m","t":4}
        {"p":"b","op":"set","flag":"up","value":false,"t":5}
        {"p":"b","op":"end","t":9000}
        """;
    Path file = directory.resolve("cut.log");

    check(trace, "NOT up@a AND NOT up@b FOR 5s", "--shiviz", file, "--stamps", stamps).expect(1);

    assertThat(file).content().containsPattern("(?s)(sent to|heard of by) b.*went down");
  }

  @Test
  void vectorStampsKnowOnlyThatTheNewsArrived() throws IOException {
    String out =
        check(HANDOVER, "leader[17]@a AND leader[17]@b", "--explain", "--stamps", "vector").out();
    assertThat(out).contains("the news reached b").doesNotContain("relay");
  }

  @ParameterizedTest
  @ValueSource(strings = {"17", "$s"})
  void aNearMissMayBeOnTheWallClockAlone(String key) throws IOException {
    String condition = "leader[K]@a AND leader[K]@c WITHIN 10ms".replace("K", key);
    assertThat(check(HANDOVER, condition, "--explain").expect(0).out())
        .containsSubsequence("too far apart for the watch's WITHIN", "98 ms apart");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "leader[1]@a AND leader[1]@b",
        "leader[$s]@a AND leader[$s]@b",
        "leader[$s]@$x AND leader[$s]@$y",
        "leader[1]@$x AND leader[1]@$y",
        "AT LEAST 2 leader[$s]@*",
        "AT LEAST 2 leader[1]@*",
        "AT LEAST 2 HOLDS leader[$s]@*",
        "wrote[$k,$m]@$x AND wrote[$k,$n]@$y AND $m < $n",
        "term@$x = term@$y"
      })
  void aTakeoverFromADeadHolderIsANearMiss(String terms) throws IOException {
    String trace =
        """
        {"p":"a","op":"set","flag":"leader[1]","value":true,"t":1}
        {"p":"a","op":"set","flag":"term","value":4,"t":1}
        {"p":"a","op":"set","flag":"wrote[1,1]","value":true,"t":1}
        {"p":"a","op":"end","t":100}
        {"p":"b","op":"set","flag":"leader[1]","value":true,"t":400}
        {"p":"b","op":"set","flag":"term","value":4,"t":400}
        {"p":"b","op":"set","flag":"wrote[1,2]","value":true,"t":400}
        {"p":"b","op":"end","t":500}
        """;
    String withMessage =
        trace.replace(
            "{\"p\":\"a\",\"op\":\"end\"",
            """
            {"p":"a","op":"send","msg":1}
            {"p":"b","op":"recv","msg":1}
            {"p":"a","op":"end"\
            """);
    for (String each : List.of(withMessage, trace)) {
      for (String limit : List.of(" WHILE ALIVE", " WITHIN 10ms")) {
        assertThat(check(each, terms + limit, "--explain").expect(0).out())
            .as(each)
            .containsSubsequence("A recent near miss", "a exited or was killed", "300 ms apart");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lock@a AND lock@b", "lock@$x AND lock@$y", "AT LEAST 2 HOLDS lock@*"})
  void aHolderThatLetGoIsNotSaidToHaveDiedHolding(String terms) throws IOException {
    String trace =
        """
        {"p":"a","op":"set","flag":"lock","value":true,"t":1}
        {"p":"a","op":"send","msg":1}
        {"p":"b","op":"recv","msg":1}
        {"p":"a","op":"set","flag":"work","value":1}
        {"p":"a","op":"set","flag":"work","value":2}
        {"p":"a","op":"set","flag":"work","value":3}
        {"p":"a","op":"set","flag":"lock","value":false,"t":50}
        {"p":"a","op":"end","t":100}
        {"p":"b","op":"set","flag":"lock","value":true,"t":400}
        {"p":"b","op":"end","t":500}
        """;
    assertThat(check(trace, terms + " WHILE ALIVE", "--explain").expect(0).out())
        .contains("350 ms apart")
        .doesNotContain("killed");
  }

  /** The two never talk, so nothing shows that their clocks differ. */
  @ParameterizedTest
  @CsvSource({
    "200, 600, held together for at most 200 ms",
    "100, 200, held together for at most 100 ms",
    "700, 900, they were 300 ms apart"
  })
  void aNearMissOfForBlamesNoClock(int from, int until, String said) throws IOException {
    String trace =
        """
        {"p":"a","op":"set","flag":"leader","value":true,"t":1}
        {"p":"b","op":"set","flag":"leader","value":true,"t":FROM}
        {"p":"a","op":"set","flag":"leader","value":false,"t":400}
        {"p":"b","op":"set","flag":"leader","value":false,"t":UNTIL}
        {"p":"a","op":"end"}
        {"p":"b","op":"end"}
        """
            .replace("FROM", Integer.toString(from))
            .replace("UNTIL", Integer.toString(until));
    assertThat(check(trace, "leader@a AND leader@b FOR 5s", "--explain").expect(0).out())
        .contains(said)
        .doesNotContain("differ");
  }

  @Test
  void aWatchOverAllNamesItsRarestPartFirst() throws IOException {
    assertThat(check(HANDOVER, "ALL leader[17]@*", "--explain").expect(0).out())
        .containsPattern("rarest first\\s+part\\s+held\\s+leader\\[17]@relay\\s+never");
  }

  @Test
  void aDetectionSaysWhatEachHadHeard() throws IOException {
    assertThat(check(OVERLAP, "leader@a AND leader@b", "--explain").expect(1).out())
        .contains("They also overlapped on the wall clock")
        .containsPattern("a +b +none")
        .contains("which began its interval", "a -> the \"relay\" -> constructor -> b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"vector", "direct"})
  void theExportKeepsToShivizsRules(String stamps) throws IOException {
    Path file = directory.resolve("cut.log");
    check(OVERLAP, "leader@a AND leader@b", "--shiviz", file, "--stamps", stamps).expect(1);
    List<String> lines = Files.readAllLines(file);
    assertThat(lines.subList(0, 2))
        .containsExactly("(?<host>\\S+) (?<clock>{.*})\\n(?<event>.*)", "");
    Map<String, Integer> counters = new HashMap<>();
    Map<String, JsonNode> atCut = new HashMap<>();
    for (int i = 2; i < lines.size(); i += 2) {
      String[] hostAndClock = lines.get(i).split(" ", 2);
      JsonNode clock = Json.MAPPER.readTree(hostAndClock[1]);
      int own = counters.merge(hostAndClock[0], 1, Integer::sum);
      assertThat(clock.get(hostAndClock[0]).asInt()).isEqualTo(own);
      assertThat(clock.properties())
          .allMatch(entry -> entry.getValue().asInt() <= counters.get(entry.getKey()));
      if (lines.get(i + 1).startsWith("[cut]")) {
        atCut.put(hostAndClock[0], clock);
      }
    }
    assertThat(counters).doesNotContainKey("constructor");
    assertThat(atCut.get("b").get("a").asInt())
        .isPositive()
        .isLessThan(atCut.get("a").get("a").asInt());
  }

  @Test
  void explainingIsRefusedWithJson() throws IOException {
    assertThat(check(OVERLAP, "leader@a", "--explain", "--json").expect(2).err())
        .contains("--json");
  }

  private Outcome check(String trace, String condition, Object... options) throws IOException {
    Path traceFile = Files.writeString(directory.resolve("trace.jsonl"), trace);
    Path watches = Files.writeString(directory.resolve("watches.yaml"), "w: " + condition);
    return Outcome.of(
        Stream.concat(Stream.of("check", traceFile, "--watches", watches), Stream.of(options))
            .toArray());
  }
}
