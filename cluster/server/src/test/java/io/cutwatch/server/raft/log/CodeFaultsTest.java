package io.cutwatch.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class CodeFaultsTest {
  private long nanos;
  private final CodeFaults faults = new CodeFaults("a step", () -> nanos);

  @Test
  void aFaultIsShownWhileItLasts() {
    failForLong(new IllegalStateException("a bug"));
    assertThat(faults.waitingFor()).contains("a step", "a bug");

    nanos += CodeFaults.OVER.toNanos();
    assertThat(faults.waitingFor()).isEmpty();

    faults.note(new IllegalStateException("for a moment"));
    assertThat(faults.waitingFor()).isEmpty();
  }

  @Test
  void aFailureOfADiskOrTheNetworkIsNone() {
    failForLong(new UncheckedIOException(new IOException()));

    assertThat(faults.waitingFor()).isEmpty();
  }

  private void failForLong(RuntimeException failure) {
    for (int tries = 0; tries <= 3; tries++) {
      nanos += CodeFaults.LASTING.toNanos() / 3;
      faults.note(failure);
    }
  }
}
