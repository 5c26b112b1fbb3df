package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.wire.DetectionCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DetectionTableTest {
  @Test
  void everyFieldSurvivesEncoding() {
    Map<String, Long> clock = Map.of("\u00e9", Long.MAX_VALUE, "other", 128L);
    List<CutEntry> cut =
        List.of(
            new CutEntry("\u00e9", "h", 1, 2, 3, clock, true, false, false, -5L, null, "", 4),
            new CutEntry("b", "i", 0, 0, 1, Map.of(), false, true, false, null, 0L, null, 0),
            new CutEntry("c", "j", 5, 6, 7, clock, false, false, true, 8L, 9L, "a\nnote", 0));
    List<Gap> gaps = List.of(Gap.late("*", "why"), new Gap("b", "disk", true, "i", -1L, 2L));
    for (Detection detection :
        List.of(
            new Detection("w", "x", Map.of("k", "", "a", "b"), cut, null, null, gaps),
            new Detection("w", "y", Map.of(), cut, clock, false, List.of()))) {
      byte[] bytes = DetectionCodec.encode(detection);
      Detection decoded = DetectionCodec.decode(detection.instance(), bytes);
      assertThat(decoded).isEqualTo(detection);
      assertThat(DetectionCodec.encode(decoded)).as("from clocks in arrays").isEqualTo(bytes);
    }
  }

  @Test
  void pagesStartAndEndAnywhereInTheHeap() {
    DetectionPages.check(new MemoryTable());
  }
}
