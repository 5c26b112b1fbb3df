package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs small soaks against real nodes. Tests assert answers, and that things were counted. */
@Timeout(600)
abstract class SoakFixture {
  @TempDir Path directory;
  Path scratch;

  @BeforeEach
  void makeScratch() throws Exception {
    scratch = Files.createDirectory(directory.resolve("scratch"));
  }

  Running soak(String options) throws Exception {
    Stream<String> words =
        Stream.of(
            ("soak --json --scale 0.01 --rate 6000 --seed 1 --warm-up 1 " + options)
                .split(" ", -1));
    return Running.cutwatch(directory, Stream.concat(words, Stream.of("--dir", scratch)).toArray());
  }

  JsonNode rightAnswers(String options) throws Exception {
    try (Running soak = soak(options)) {
      JsonNode figures = soak.outcome().expect(0).json();
      assertThat(figures.get("planted").asLong()).isPositive();
      for (String mistakes : List.of("missed", "false_alarms", "wrong_verdicts", "retracted")) {
        assertThat(figures.get(mistakes).asLong()).as(mistakes).isZero();
      }
      assertThat(scratch).isEmptyDirectory();
      return figures;
    }
  }
}
