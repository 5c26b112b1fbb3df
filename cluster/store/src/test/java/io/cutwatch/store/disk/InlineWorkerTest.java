package io.cutwatch.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class InlineWorkerTest implements Worker {
  private final InlineWorker worker = new InlineWorker(Runnable::run, this, () -> this.nowMillis);
  private long nowMillis;
  private int handedOver;

  @Test
  void aQuickDiskWakesNoOtherThread() {
    sync(100, 2);

    assertThat(handedOver).isZero();
  }

  @Test
  void aSlowDiskHoldsUpTheStoreOnceAndIsTriedAgainWhenItHasRecovered() {
    sync(100, 400);
    assertThat(handedOver).isEqualTo(99);

    sync(500, 1);
    handedOver = 0;
    sync(100, 1);
    assertThat(handedOver).isZero();
  }

  @Test
  void aFaultOfTheDiskIsReported() {
    List<IOException> failures = new ArrayList<>();
    var full = new IOException("no space");

    worker.submit(
        () -> {
          throw full;
        },
        result -> {},
        failures::add);
    worker.submit(
        () -> {
          throw new UncheckedIOException(full);
        },
        result -> {},
        failures::add);

    assertThat(failures).containsExactly(full, full);
  }

  private void sync(int times, long millis) {
    for (int i = 0; i < times; i++) {
      worker.submit(() -> nowMillis += millis, result -> nowMillis += 10, failure -> {});
    }
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    handedOver++;
    try {
      done.accept(job.run());
    } catch (IOException e) {
      failed.accept(e);
    }
  }
}
