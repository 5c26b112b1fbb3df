package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process changes a flag while no shipper runs. */
class FullSpoolTest {
  private static final int CHANGES = 100_000;
  private static final int LIMIT = 20_000;

  @TempDir Path root;
  private long shippedBytes;

  @Test
  void aHistoryThatFitsIsWhole() throws IOException {
    DecodedHistory history = writeUnderALimitOf(20_000_000);

    assertThat(history.count("gap")).isZero();
    assertThat(changes(history.records)).hasSize(CHANGES);
  }

  /** A probe with no room drops records, since it must not stop the application. */
  @Test
  void oneThatFillsItsSpoolKeepsAllThatFitsAndNamesTheRestAsAGap() throws IOException {
    DecodedHistory history = writeUnderALimitOf(LIMIT);

    assertThat(history.records).contains("gap").endsWith("closed");
    List<String> kept = changes(history.records.subList(0, history.records.indexOf("gap")));
    assertThat(shippedBytes).isGreaterThan(LIMIT * 3 / 4);
    assertThat(kept)
        .isNotEmpty()
        .isEqualTo(IntStream.range(0, kept.size()).mapToObj(FullSpoolTest::change).toList());
  }

  private static String change(int number) {
    return (number % 2 == 0 ? "raise" : "lower") + " busy[" + number / 2 + "]";
  }

  private static List<String> changes(List<String> records) {
    return records.stream().filter(record -> record.contains(" busy[")).toList();
  }

  private DecodedHistory writeUnderALimitOf(int bytes) throws IOException {
    try (Probe probe = Shipment.probe(root, "a", StampKind.DIRECT).spoolLimit(bytes).open()) {
      KeyedFlag busy = probe.keyedFlag("busy");
      for (int change = 0; change < CHANGES; change++) {
        busy.set(change / 2, change % 2 == 0);
      }
    }
    try (Shipment shipment = new Shipment(root, "a")) {
      shippedBytes = shipment.reader.length();
      return shipment.shipAll();
    }
  }
}
