package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.RecordingProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaisedTwiceTest {
  private static final int ENOUGH_KEYS_TO_GROW = 100;

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aSecondThreadIsCountedOnceInAnInterval(boolean keyed, boolean racing) throws IOException {
    try (Probe probe = Shipment.probe(root, "a", StampKind.DIRECT).open()) {
      if (racing) {
        ((RecordingProbe) probe).startRacing();
      }
      Consumer<Boolean> lock =
          keyed ? value -> probe.keyedFlag("lock").set(7, value) : probe.flag("lock")::set;
      lock.accept(true);
      lock.accept(true);
      onAnotherThread(() -> lock.accept(false));
      onAnotherThread(() -> lock.accept(false));

      for (int interval = 0; interval < 3; interval++) {
        lock.accept(true);
        onAnotherThread(() -> lock.accept(true));
        onAnotherThread(() -> lock.accept(true));
        lock.accept(false);
      }
    }

    DecodedHistory history = history();
    assertThat(history.records)
        .filteredOn(record -> record.startsWith("twice"))
        .hasSize(3)
        .containsOnly("twice lock");
    assertThat(history.position).isEqualTo(8);
  }

  @Test
  void aKeyKeepsItsThreadWhileAnotherGrowsTheTable() throws IOException {
    try (Probe probe = Shipment.probe(root, "a", StampKind.DIRECT).open()) {
      KeyedFlag lock = probe.keyedFlag("lock");
      lock.set("mine", true);
      onAnotherThread(
          () -> {
            for (int key = 0; key < ENOUGH_KEYS_TO_GROW; key++) {
              lock.set(key, true);
            }
          });
      lock.set("mine", true);
    }

    assertThat(history().count("twice")).isZero();
  }

  private DecodedHistory history() throws IOException {
    try (Shipment shipment = new Shipment(root, "a")) {
      return shipment.shipAll();
    }
  }

  private static void onAnotherThread(Runnable work) {
    CompletableFuture.runAsync(work, task -> new Thread(task).start()).join();
  }
}
