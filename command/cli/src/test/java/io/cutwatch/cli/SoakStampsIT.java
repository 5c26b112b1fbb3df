package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The standard load with each kind of stamp. */
@Tag("slow")
class SoakStampsIT extends SoakFixture {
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
}
