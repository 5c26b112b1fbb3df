package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expected watches, known detections and baselines. In the trace, c clashes with a and with b. */
@Timeout(60)
class ResultsTest {
  private static final String WHOLE = CheckCommandTest.HANDOVER;
  private static final String UNFINISHED = WHOLE.replace("{\"p\":\"relay\",\"op\":\"end\"}", "");
  private static final String PAIRS = "w:\n  when: leader[$s]@$x AND leader[$s]@$y\n";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          leader[17]@a => expect: detected => true => detected => 0
          leader[17]@a => expect: detected => false => detected => 0
          leader[18]@a => expect: detected => true => never-held => 1
          leader[18]@a => expect: detected => false => incomplete => 3
          leader[17]@a => expect: never-held => true => detected => 1
          leader[$s]@$x AND leader[$s]@$y => known: [{x: c}] => true => detected => 0
          leader[$s]@$x AND leader[$s]@$y => known: [{x: c}] => false => detected => 3
          leader[$s]@$x AND leader[$s]@$y => known: [{x: a}] => false => detected => 1
          leader[18]@$x => known: [{x: a}] => true => never-held => 0
          """)
  void theStatusFollowsTheResultAndTheVerdictStays(
      String when, String field, boolean whole, String verdict, int status) throws IOException {
    Path junit = directory.resolve("junit.xml");

    JsonNode watch =
        check(
                whole ? WHOLE : UNFINISHED,
                "w:\n  when: " + when + "\n  " + field,
                "--json",
                "--junit",
                junit)
            .expect(status)
            .json()
            .at("/watches/0");

    assertThat(watch.get("verdict").asText()).isEqualTo(verdict);
    assertThat(watch.get("result").asText())
        .isEqualTo(Map.of(0, "passed", 1, "failed", 3, "incomplete").get(status));
    assertThat(junit)
        .content()
        .contains(
            "failures=\"%d\" errors=\"%d\"".formatted(status == 1 ? 1 : 0, status == 3 ? 1 : 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void knownDetectionsAreReportedButHideNoOther(String known) throws IOException {
    String watches = PAIRS + "  known: [{y: " + known + "}]";

    JsonNode watch = check(WHOLE, watches, "--json").expect(1).json().at("/watches/0");

    assertThat(watch.get("known_count").asInt()).isEqualTo(1);
    assertThat(watch.get("detections"))
        .hasSize(2)
        .allMatch(each -> each.has("known") == each.findValuesAsText("process").contains(known));
    assertThat(check(WHOLE, watches, "--limit", 1).out())
        .contains("failed: 1 of 2 detections not known", "Detection ", "Failed: w.")
        .doesNotContain("(known)");
    assertThat(check(WHOLE, watches).out()).containsOnlyOnce("(known)");
  }

  @Test
  void anIncompleteNightCallsNothingGone() throws IOException {
    Path baseline = directory.resolve("last.json");
    Files.writeString(baseline, check(WHOLE, PAIRS, "--json").out());
    String next = UNFINISHED.replace("\"b\"", "\"d\"");

    JsonNode counts =
        check(next, PAIRS, "--json", "--baseline", baseline).json().at("/baseline/watches/0");

    assertThat(counts.path("gone_count").asInt()).isZero();
    assertThat(counts.path("unseen_count").asInt()).isEqualTo(1);
    assertThat(check(next, PAIRS, "--baseline", baseline).out()).contains("not seen");
  }

  @ParameterizedTest
  @CsvSource({"17, passed\">detected", "18, failed\">never-held"})
  void aBadgeHasTheColourOfItsResult(int key, String badge) throws IOException {
    Path html = directory.resolve("report.html");

    check(WHOLE, "w: {when: 'leader[" + key + "]@a', expect: detected}", "--html", html);

    assertThat(Files.readString(html).split(badge, -1)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void theShivizLogIsOfADetectionThatIsNotKnown(String known, String other) throws IOException {
    Path log = directory.resolve("cut.log");

    check(WHOLE, PAIRS + "  known: [{y: " + known + "}]", "--shiviz", log).expect(1);

    assertThat(log).content().contains("[cut] leader[17]@" + other);
  }

  @Test
  void aBaselineTellsNewFromRepeatedAndGone() throws IOException {
    Path baseline = directory.resolve("last.json");
    Path html = directory.resolve("report.html");
    Files.writeString(baseline, check(WHOLE, PAIRS, "--json", "--run", "monday").out());
    // A further process comes first, so that every history has another id.
    String next = "{\"p\":\"0\",\"op\":\"end\"}\n" + WHOLE.replace("\"b\"", "\"d\"");

    JsonNode report =
        check(next, PAIRS, "--json", "--baseline", baseline, "--html", html).expect(1).json();

    assertThat(report.get("baseline").toString())
        .isEqualTo(
            "{\"run\":\"monday\",\"watches\":[{\"name\":\"w\",\"new_count\":1,\"repeated_count\":1,\"gone_count\":1}]}");
    assertThat(report.at("/watches/0/detections"))
        .hasSize(2)
        .allMatch(
            each -> each.get("new").asBoolean() == each.findValuesAsText("process").contains("d"));
    assertThat(html).content().contains("Since monday: 1 new detection");
    assertThat(check(next, PAIRS, "--baseline", baseline, "--limit", 1).out())
        .contains("(new)", "Since monday: 1 new detection");
    assertThat(check(WHOLE, PAIRS, "--baseline", baseline).expect(1).out())
        .contains("0 new detections")
        .doesNotContain("(new)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{}",
        "w: DETECTED",
        "{'run':'r','watches':[{}]}",
        "{'run':'r','watches':[{'name':'w','detections':[",
        "{'run':'r','watches':[{'name':'w','detections':[{}]}]}",
        "{'run':'r','watches':[{'name':'w','detections':[null]}]}",
        "{'run':'r','watches':[{'name':'w','detections':[{'id':'x'}]}]}"
      })
  void aBaselineThatIsNoWholeReportIsRefused(String text) throws IOException {
    Path baseline = Files.writeString(directory.resolve("last.json"), text.replace('\'', '"'));

    assertThat(check(WHOLE, PAIRS, "--baseline", baseline).expect(2).err())
        .contains("last.json:1: a baseline must be a whole report");
  }

  private Outcome check(String trace, String watches, Object... options) throws IOException {
    Stream<Object> command =
        Stream.of(
            "check",
            Files.writeString(directory.resolve("t.jsonl"), trace),
            "--watches",
            Files.writeString(directory.resolve("w.yaml"), watches));
    return Outcome.of(Stream.concat(command, Stream.of(options)).toArray());
  }
}
