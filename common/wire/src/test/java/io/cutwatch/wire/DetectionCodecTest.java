package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DetectionCodecTest {
  @Test
  void entriesWithOnceAndThoseOfAGroupComeBackAsTheyWere() {
    var plain = new CutEntry("a", "1", 1, 2, 3, Map.of(), false, false, false, 5L, 6L, null, 0);
    var once =
        new CutEntry(
            "b",
            "2",
            1,
            false,
            0,
            4,
            Map.of(),
            false,
            true,
            false,
            null,
            7L,
            null,
            0,
            Map.of(),
            null,
            new CutEntry.Once("paid[7]", true),
            null);
    var found =
        new Detection(
            "w",
            "00",
            Map.of(),
            List.of(plain, plain.grouped(true), once, once.grouped(true)),
            null,
            null,
            List.of());

    assertThat(DetectionCodec.decode("00", DetectionCodec.encode(found))).isEqualTo(found);
  }

  @Test
  void valuesKeepAllTheirBits() {
    List<CutEntry> cut =
        Stream.of(Map.of("low", Long.MIN_VALUE, "high[k]", Long.MAX_VALUE), Map.<String, Long>of())
            .map(
                values ->
                    new CutEntry(
                        "p", "1", 1, false, 1, 2, Map.of(), false, true, false, null, null, null, 0,
                        values, null))
            .toList();
    var detection = new Detection("w", "0", Map.of(), cut, null, true, List.of());
    assertThat(DetectionCodec.decode("0", DetectionCodec.encode(detection))).isEqualTo(detection);
  }

  @ParameterizedTest
  @CsvSource({",,1", "true,,2", "true,true,6"})
  void onlyADetectionUnderWhileAliveNeedsALaterFormat(
      Boolean allAlive, Boolean exitsCounted, byte format) {
    var detection =
        new Detection("w", "0", Map.of(), List.of(), null, true, allAlive, exitsCounted, List.of());
    byte[] stored = DetectionCodec.encode(detection);
    assertThat(stored[0]).isEqualTo(format);
    assertThat(DetectionCodec.decode("0", stored)).isEqualTo(detection);
  }

  @Test
  void holdsComeBackBesideOtherEntries() {
    List<CutEntry> cut =
        Stream.of(new CutEntry.Hold("lock[7]", false), null, new CutEntry.Hold("paid", true))
            .map(
                hold ->
                    new CutEntry(
                        "a",
                        "000000000001",
                        2,
                        false,
                        3,
                        4,
                        Map.of("a", 3L),
                        false,
                        true,
                        false,
                        5L,
                        null,
                        null,
                        0,
                        Map.of(),
                        hold))
            .toList();
    var detection = new Detection("w", "0", Map.of(), cut, null, null, List.of());
    assertThat(DetectionCodec.decode("0", DetectionCodec.encode(detection))).isEqualTo(detection);
  }
}
