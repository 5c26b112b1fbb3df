package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class CheckCommandTest {
  /** a hands over to b through an unwatched relay, and c leads on its own much later. */
  static final String HANDOVER =
      """
      {"p":"a","op":"set","flag":"leader[17]","value":true,"t":1}
      {"p":"a","op":"set","flag":"leader[17]","value":false,"t":2}
      {"p":"a","op":"send","msg":"m1"}
      {"p":"relay","op":"recv","msg":"m1"}
      {"p":"relay","op":"send","msg":"m2"}
      {"p":"b","op":"recv","msg":"m2"}
      {"p":"b","op":"set","flag":"leader[17]","value":true,"t":3,"note":"term 2"}
      {"p":"b","op":"send","msg":"lost","t":60}
      {"p":"c","op":"set","flag":"leader[17]","value":true,"t":100}
      {"p":"a","op":"end"}
      {"p":"b","op":"end"}
      {"p":"c","op":"end"}
      {"p":"relay","op":"end"}
      """;

  private static final String ORDERED = "ordered: leader[17]@a AND leader[17]@b\n";
  private static final String PAIRS = "pairs: leader[$s]@$x AND leader[$s]@$y\n";

  @TempDir Path directory;

  /** There are enough keys for several threads to have found them in any order. */
  @Test
  void eachCheckOfATraceNumbersItsDetectionsAlike() throws IOException {
    var trace = new StringBuilder();
    for (int key = 0; key < 3_000; key++) {
      for (String process : List.of("a", "b")) {
        trace.append(
            "{\"p\":\"%s\",\"op\":\"set\",\"flag\":\"leader[%d]\",\"value\":true}\n"
                .formatted(process, key));
      }
    }

    JsonNode first = check(trace.toString(), PAIRS, "--json").expect(1).json();
    JsonNode second = check(trace.toString(), PAIRS, "--json").expect(1).json();

    assertThat(second.findValuesAsText("instance"))
        .hasSize(3_000)
        .isEqualTo(first.findValuesAsText("instance"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"vector", "direct"})
  void reportsEachInstanceWithAProof(String stamps) throws IOException {
    JsonNode report =
        check(HANDOVER, ORDERED + PAIRS, "--json", "--stamps", stamps).expect(1).json();

    assertThat(report.at("/watches/0/verdict").asText()).isEqualTo("never-held");
    assertThat(report.at("/watches/1/verdict").asText()).isEqualTo("detected");
    JsonNode detections = report.at("/watches/1/detections");
    assertThat(detections)
        .extracting(detection -> Set.copyOf(detection.get("cut").findValuesAsText("process")))
        .containsExactlyInAnyOrder(Set.of("a", "c"), Set.of("b", "c"));
    for (JsonNode detection : detections) {
      assertThat(detection.at("/bindings/s").textValue()).isEqualTo("17");
      for (JsonNode i : detection.get("cut")) {
        for (JsonNode j : detection.get("cut")) {
          assertThat(j.get("clock").path(i.get("process").asText()).asLong())
              .isLessThan(i.get("until").asLong());
        }
      }
    }
  }

  @Test
  void anEmptyTraceProvesNothing() throws IOException {
    assertRefused(check("\n", "w: up@$p"), "trace.jsonl:1: the trace is empty");
  }

  @Test
  void neverHeldNeedsTheEndOfEveryProcess() throws IOException {
    check(HANDOVER, ORDERED).expect(0);
    String unfinished = HANDOVER.replace("{\"p\":\"relay\",\"op\":\"end\"}", "");
    JsonNode watch = check(unfinished, ORDERED, "--json").expect(3).json().at("/watches/0");
    assertThat(watch.get("gaps").findValuesAsText("process")).containsExactly("relay");
    assertThat(watch.get("detections")).isEmpty();
  }

  @Test
  void anOpenIntervalLastsToItsProcessesLatestTime() throws IOException {
    check(HANDOVER, "w: leader[17]@b AND leader[17]@c WITHIN 40ms").expect(1);
    check(HANDOVER, "w: leader[17]@b AND leader[17]@c WITHIN 39999us").expect(0);
  }

  @Test
  void sinceLeavesOutWhatHadEnded() throws IOException {
    String watch = "w: leader[17]@a AND leader[17]@c";
    check(HANDOVER, watch, "--since", "1.5").expect(1);
    check(HANDOVER, watch, "--since", "2.5").expect(0);
  }

  @Test
  void sinceRefusesAWatchedProcessThatHasNoTime() throws IOException {
    String untimedC = HANDOVER.replace(",\"t\":100", "");
    assertThat(check(untimedC, "w: leader[17]@b AND leader[17]@c", "--since", "0").expect(2).err())
        .contains(":12: ", "--since", "a line of c");
    check(untimedC, "w: leader[17]@b AND NOT busy@relay", "--since", "0").expect(2);
    check(untimedC, "w: leader[17]@b", "--since", "0").expect(1);
    check(HANDOVER, PAIRS, "--since", "0").expect(1);
  }

  @Test
  void aFlagThatNoLineSetsIsFalseAndGetsAHint() throws IOException {
    assertThat(check(HANDOVER, "w: laeder[17]@a").expect(0).out()).contains("did you mean leader?");
    check(HANDOVER, "w: NOT absent@a").expect(1);
  }

  @Test
  void pagesThroughDetections() throws IOException {
    assertThat(check(HANDOVER, PAIRS, "--limit", "1").out())
        .contains("Detection 1", "Showing 1 of 2 detections", "--after 1")
        .doesNotContain("Detection 2");
    assertThat(check(HANDOVER, PAIRS, "--after", "1").out())
        .contains("Detection 2")
        .doesNotContain("Detection 1");
  }

  @Test
  void writesFilesForCiBesideCleanJson() throws IOException {
    Path xml = directory.resolve("out.xml");
    Path html = directory.resolve("out.html");
    check(HANDOVER, ORDERED + PAIRS, "--json", "--junit", xml, "--html", html).expect(1).json();
    assertThat(xml).content().contains("tests=\"2\" failures=\"1\"", "term 2");
    assertThat(html).content().contains("never-held", "term 2");
  }

  @Test
  void badInputExitsWithTheFileTheLineAndNoStackTrace() throws IOException {
    assertRefused(check(HANDOVER, ORDERED + "w: x@a OR x@b"), "watches.yaml:2: ");
    assertRefused(check(HANDOVER, ORDERED + "w: x@nobody"), "watches.yaml:2: ");
    assertRefused(check(HANDOVER + "{", ORDERED, "--json"), "trace.jsonl:14: ");
    assertRefused(check(HANDOVER, ORDERED, "--junit", directory.resolve("no/x")), "be written");
    assertRefused(check(HANDOVER, ORDERED, "--stamps", "rubber"), "--stamps");
    assertRefused(check(HANDOVER, ORDERED, "--cluster", "nonsense"), "HOST:PORT");
    assertRefused(check(HANDOVER, "\"\\e[2J\": x"), "\\u001b[2J");
    assertRefused(Outcome.of("chekc"), "check");
    assertRefused(Outcome.of(), "a command is missing");
  }

  @Test
  void aGaugeHasNoValueOnceItsProcessHasExited() throws IOException {
    String trace =
        """
        {"p":"a","op":"set","flag":"lease","value":1,"t":0}
        {"p":"a","op":"send","msg":1,"t":1}
        {"p":"a","op":"end","t":2}
        {"p":"b","op":"recv","msg":1,"t":3}
        {"p":"b","op":"set","flag":"writing","value":true,"t":10}
        {"p":"b","op":"end","t":100}
        """;

    check(trace, "w: NOT lease@a > 0 AND writing@b").expect(1);
  }

  @Test
  void everyCommandHasHelpAndCompletion() {
    String completion = Outcome.of("completion").expect(0).out();
    for (String command : Commands.parserFor().getSubcommands().keySet()) {
      assertThat(Outcome.of(command, "--help").expect(0).out()).contains("cutwatch " + command);
      assertThat(completion).contains(command);
    }
  }

  private static void assertRefused(Outcome outcome, String cause) {
    assertThat(outcome.expect(2).err()).contains(cause).doesNotContain("\tat ");
    assertThat(outcome.out()).isEmpty();
  }

  private Outcome check(String trace, String watches, Object... options) throws IOException {
    List<Object> arguments = new ArrayList<>();
    arguments.add("check");
    arguments.add(Files.writeString(directory.resolve("trace.jsonl"), trace));
    arguments.add("--watches");
    arguments.add(Files.writeString(directory.resolve("watches.yaml"), watches));
    arguments.addAll(List.of(options));
    return Outcome.of(arguments.toArray());
  }
}
