package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GaugesTest {
  private final ScriptedProbe script = ScriptedProbe.open("run", "a", 1, StampKind.DIRECT, 0);
  private final KeyedGauge gauge = script.probe().keyedGauge("g");

  @Test
  void aNumberAndItsTextAreOneKeyAndNoKeyIsAnother() {
    for (long key : new long[] {0, -1, Long.MIN_VALUE, Long.MAX_VALUE}) {
      gauge.set(key, 5);
      gauge.set(Long.toString(key), 5);
    }
    script.probe().gauge("g").set(5);
    gauge.clear(Long.MIN_VALUE);

    assertThat(DecodedHistory.of(script).last(8))
        .containsExactly(
            "flag g (gauge)",
            "set g (gauge)[0] 5",
            "set g (gauge)[-1] 5",
            "set g (gauge)[-9223372036854775808] 5",
            "set g (gauge)[9223372036854775807] 5",
            "flag g (gauge)",
            "set g (gauge) 5",
            "lower g (gauge)[-9223372036854775808]");
  }

  @Test
  void keysBeyondItsMemoryAreStillRecordedAndAGapOwnsUpToThem() {
    IntStream.range(0, 60_000).forEach(key -> gauge.set(key, 1));
    gauge.clear(59_999);
    assertThat(DecodedHistory.of(script).trueFlags).hasSize(59_999);

    script.beginGap();
    script.endGap();
    assertThat(DecodedHistory.of(script).last(1)).containsExactly("keys missing");
  }

  @Test
  void onlyAChangeAfterTheCloseLosesTheClock() {
    gauge.set(1, 5);
    script.probe().close();
    gauge.set(1, 5);
    assertThat(script.probe().stamp()).hasSize(16);
    gauge.set(1, 6);
    assertThat(script.probe().stamp()).containsExactly(0xff);
  }

  @Test
  void threadsSetGaugesBesideRacingFlags(@TempDir Path root) throws IOException {
    try (Probe probe = Shipment.probe(root, "a", StampKind.DIRECT).open()) {
      ((RecordingProbe) probe).startRacing();
      IntStream.range(0, 20_000)
          .parallel()
          .forEach(
              each -> {
                probe.gauge("g").set(each);
                probe.keyedFlag("f").set(each, true);
              });
    }

    try (Shipment shipment = new Shipment(root, "a")) {
      DecodedHistory history = shipment.shipAll();
      assertThat(history.records.stream().filter(each -> each.startsWith("set")).distinct())
          .hasSize(20_000);
      assertThat(history.position).isEqualTo(40_000);
    }
  }
}
