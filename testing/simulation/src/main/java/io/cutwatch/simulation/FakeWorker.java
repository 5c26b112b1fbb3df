package io.cutwatch.simulation;

import io.cutwatch.store.disk.Worker;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Runs each job some time after it is submitted, and reports back some time after that. */
final class FakeWorker implements Worker {
  private final Life life;
  private final Timeline time;
  private final LongSupplier delayMillis;
  private long freeAtMillis;

  FakeWorker(Life life, Timeline time, LongSupplier delayMillis) {
    this.life = life;
    this.time = time;
    this.delayMillis = delayMillis;
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    long startMillis = Math.max(freeAtMillis, time.millis()) + delayMillis.getAsLong();
    long durationMillis = delayMillis.getAsLong();
    freeAtMillis = startMillis + durationMillis;
    life.after(
        startMillis - time.millis(),
        () -> {
          try {
            T result = job.run();
            life.after(durationMillis, () -> done.accept(result));
          } catch (IOException e) {
            life.after(durationMillis, () -> failed.accept(e));
          }
        });
  }
}
