package io.cutwatch.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutwatch.cli.Main;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Claim;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Verdict;
import io.cutwatch.oracle.Watch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@code check --json} on generated files, and reads its report as any outsider would. */
class CheckAgainstOracleTest {
  /** Many watches for each trace, because starting the command takes most of the time. */
  private static final Shape SHAPE = new Shape(8, 1_500, 6, 30);

  @TempDir Path directory;

  static LongStream seeds() {
    return LongStream.concat(
        LongStream.range(0, 4 * Long.getLong("scale", 1)), LongStream.of(Scenarios.WITH_TOKENS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theReportIsTheOracles(long seed) throws IOException, InterruptedException {
    Scenario generated = Scenarios.generate(seed, SHAPE);
    // A watches file cannot give a time from which a watch applies, nor one holder's term twice.
    List<Watch> watches =
        generated.watches().stream()
            .filter(w -> w.sinceMicros() == null)
            .map(w -> w.withTerms(w.terms().stream().distinct().toList()))
            .toList();
    Scenario scenario = new Scenario(generated.steps(), watches);
    Map<String, Answer> answers = Oracle.answers(scenario);

    int status = check(scenario, seed % 2 == 0 ? "vector" : "direct");

    assertThat(status)
        .as(Files.readString(directory.resolve("err")))
        .isEqualTo(statusFor(answers.values()));
    JsonNode report = new ObjectMapper().readTree(directory.resolve("out").toFile());
    assertThat(report.get("watches"))
        .extracting(watch -> watch.get("name").asText())
        .containsExactlyElementsOf(answers.keySet());
    for (JsonNode watch : report.get("watches")) {
      Answer answer = answers.get(watch.get("name").asText());
      assertThat(watch.get("verdict").asText())
          .isEqualTo(answer.verdict().name().toLowerCase(Locale.ROOT).replace('_', '-'));
      assertThat(new TreeSet<>(watch.get("gaps").findValuesAsText("process")))
          .isEqualTo(scenario.unfinished());
      List<Match> reported = new ArrayList<>();
      watch.get("detections").forEach(detection -> reported.add(confirm(answer, detection)));
      assertThat(reported).hasSameSizeAs(answer.matches()).doesNotHaveDuplicates();
    }
  }

  private int check(Scenario scenario, String stamps) throws IOException, InterruptedException {
    Files.writeString(directory.resolve("trace.jsonl"), scenario.traceFile());
    Files.writeString(directory.resolve("watches.yaml"), scenario.watchesFile());
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(
            List.of(java, "-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(
        List.of("check", "trace.jsonl", "--watches", "watches.yaml", "--json", "--stamps", stamps));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(directory.resolve("out").toFile())
            .redirectError(directory.resolve("err").toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).as("the command ends").isTrue();
      return process.exitValue();
    } finally {
      process.destroyForcibly();
    }
  }

  private static int statusFor(Collection<Answer> answers) {
    List<Verdict> verdicts = answers.stream().map(Answer::verdict).toList();
    if (verdicts.contains(Verdict.DETECTED)) {
      return 1;
    }
    return verdicts.contains(Verdict.INCOMPLETE) ? 3 : 0;
  }

  /** Nothing is missing from a trace, so every clock must be exact. */
  private static Match confirm(Answer answer, JsonNode detection) {
    List<Claim> cut = new ArrayList<>();
    for (JsonNode entry : detection.get("cut")) {
      cut.add(
          new Claim(
              entry.get("process").asText(),
              entry.get("interval").asLong(),
              entry.get("until").asLong(),
              entry.get("open").asBoolean(),
              toMap(entry.get("clock"), JsonNode::asLong),
              false));
    }
    return answer.confirm(toMap(detection.get("bindings"), JsonNode::textValue), cut);
  }

  private static <T> Map<String, T> toMap(JsonNode object, Function<JsonNode, T> value) {
    return object.properties().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, field -> value.apply(field.getValue())));
  }
}
