package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each shape of load other than the standard one. */
@Tag("slow")
class SoakShapesIT extends SoakFixture {
  @ParameterizedTest
  @ValueSource(strings = {"queued", "brokered", "quorums", "churning", "buggy", "cells"})
  void shapeGivesRightAnswers(String shape) throws Exception {
    JsonNode figures = rightAnswers("--seconds 2 --lag 1 --pairs 0 --shape " + shape);
    assertThat(figures.get("transport").asText()).isEqualTo("memory");
    assertThat(figures.get("shape_parameters")).isNotEmpty();
  }
}
