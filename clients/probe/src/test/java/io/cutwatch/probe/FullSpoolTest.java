package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A process changes a flag while no shipper runs. */
class FullSpoolTest {
  private static final int CHANGES = 100_000;

  @TempDir Path root;

  @Test
  void aHistoryThatFitsIsWhole() throws IOException {
    assertWholeUnderALimitOf(20_000_000);
  }

  @Test
  @ExpectedToFail(
      value = "a probe with no room drops records rather than stop the application",
      withExceptions = AssertionError.class)
  void soIsOneThatFillsItsSpool() throws IOException {
    assertWholeUnderALimitOf(20_000);
  }

  private void assertWholeUnderALimitOf(int bytes) throws IOException {
    try (Probe probe = Shipment.probe(root, "a", StampKind.DIRECT).spoolLimit(bytes).open()) {
      Flag busy = probe.flag("busy");
      for (int change = 0; change < CHANGES; change++) {
        busy.set(change % 2 == 0);
      }
    }
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().count("gap")).as("gaps").isZero();
    }
  }
}
