package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DetectionCodecTest {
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
}
