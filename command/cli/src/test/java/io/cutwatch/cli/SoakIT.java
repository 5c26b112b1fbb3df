package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The standard load against real nodes. These assert answers and that things were counted. */
@Timeout(600)
class SoakIT {
  @TempDir Path directory;
  private Path scratch;

  @BeforeEach
  void makeScratch() throws Exception {
    scratch = Files.createDirectory(directory.resolve("scratch"));
  }

  private Running soak(String options) throws Exception {
    Stream<String> words =
        Stream.of(
            ("soak --json --scale 0.01 --rate 6000 --seed 1 --warm-up 1 " + options)
                .split(" ", -1));
    return Running.cutwatch(directory, Stream.concat(words, Stream.of("--dir", scratch)).toArray());
  }

  private JsonNode rightAnswers(String options) throws Exception {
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

  @Test
  void vectorStampsGiveRightAnswersAndEveryFigure() throws Exception {
    JsonNode figures = rightAnswers("--stamps vector --seconds 3 --pairs 1");
    for (String field :
        List.of(
            "messages_per_s",
            "messages_per_core_s",
            "delay_p50_ms",
            "delay_p99_ms",
            "stamp_bytes",
            "traffic_share",
            "node_peak_resident_bytes")) {
      assertThat(figures.get(field).asDouble()).as(field).isPositive();
    }
    assertThat(figures.at("/traffic_share_by_part/ledger").asDouble()).isPositive();
  }

  @Test
  void directStampsGiveRightAnswersWhileANodeFailsAndAProcessPauses() throws Exception {
    JsonNode figures =
        rightAnswers("--stamps direct --seconds 9 --pause 1 --pairs 0 --faults nodes");
    assertThat(figures.get("faults").asInt()).isPositive();
    assertThat(figures.get("delay_max_ms").asDouble())
        .isPositive()
        .isGreaterThanOrEqualTo(figures.get("fault_delay_max_ms").asDouble());
    assertThat(figures.get("stamp_bytes").asDouble()).isEqualTo(16);
  }

  @Test
  void inMemoryTheStandardLoadSpansHostsAndMeasuresItsRiseInPhases() throws Exception {
    JsonNode figures = rightAnswers("--transport memory --shippers 2 --seconds 3 --alternate 2");
    assertThat(figures.get("transport").asText()).isEqualTo("memory");
    assertThat(figures.get("hosts").asInt()).isEqualTo(2);
    assertThat(figures.get("os_processes").asInt()).isEqualTo(2);
    assertThat(figures.get("stamp_bytes").asDouble()).isEqualTo(16);
    assertThat(figures.get("phase_pairs").asInt()).isPositive();
    assertThat(figures.get("application_rise_cores").isNumber()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"queued", "brokered", "quorums", "churning", "buggy", "cells"})
  void shapeGivesRightAnswers(String shape) throws Exception {
    JsonNode figures = rightAnswers("--seconds 2 --lag 1 --pairs 0 --shape " + shape);
    assertThat(figures.get("transport").asText()).isEqualTo("memory");
    assertThat(figures.get("shape_parameters")).isNotEmpty();
  }

  @Test
  void killedSoakLeavesNoProcessAndNoData() throws Exception {
    try (Running soak = soak("--seconds 600 --pairs 0 --series " + directory.resolve("s.csv"))) {
      soak.awaitOutput("plants found");
      List<ProcessHandle> descendants = soak.process.descendants().toList();
      soak.process.children().forEach(ProcessHandle::destroyForcibly);
      descendants.forEach(process -> process.onExit().join());
      assertThat(scratch).isEmptyDirectory();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--scale,0,--scale must be",
    "--scale,NaN,--scale must be",
    "--seconds,0,--seconds must be",
    "--product,.,neither an unpacked release",
    "--alternate,0,--alternate must be",
    "--spread,1025,--spread must be",
    "--spread,-1,--spread must be",
    "--retain,-1,--retain must be",
    "--agents,127.0.0.1:1,needs --cluster"
  })
  void badOptionIsRefusedBeforeAnyNodeStarts(String option, String value, String cause) {
    assertThat(Outcome.of("soak", option, value).expect(2).err())
        .contains(cause)
        .doesNotContain("starting");
  }
}
