package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LifetimeTest {
  @Test
  void aProcessWhoseHeapStaysFullStillSaysWhyItEnds(@TempDir Path directory) throws Exception {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx16m",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            Hoarder.class.getName());
    try (Running hoarder = new Running(command, directory)) {
      assertThat(hoarder.outcome().expect(4).err()).contains("-Xmx");
    }
  }

  /** Fills the heap, and lets go of nothing as its thread dies. */
  static final class Hoarder {
    static Object[] held = {};

    private Hoarder() {}

    public static void main(String[] arguments) {
      Lifetime.begin();
      Lifetime.onSignal(() -> {});
      while (true) {
        held = new Object[] {held};
      }
    }
  }
}
