package io.cutwatch.probe.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.StampKind;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LockedWriterTest {
  @Test
  @ExpectedToFail(
      value = "Vector stamps always take the lock",
      withExceptions = AssertionError.class)
  void aStalledThreadHoldsUpNoVectorStamp() throws InterruptedException {
    CompletableFuture<Void> stalled = new CompletableFuture<>();
    CompletableFuture<Long> wall = new CompletableFuture<>();
    RecordingProbe probe =
        RecordingProbe.create(
            "run",
            StampKind.VECTOR,
            1,
            new MemorySink(),
            new WriterState(),
            () -> {
              stalled.complete(null);
              return wall.join();
            });
    new Thread(() -> probe.flag("x").set(true)).start();
    stalled.join();
    Thread sender = new Thread(probe::stamp);
    sender.start();
    try {
      boolean sleeps = false;
      while (sender.isAlive() && !sleeps) {
        sender.join(1);
        sleeps = sender.getState() == Thread.State.TIMED_WAITING;
      }
      assertThat(sleeps).isFalse();
    } finally {
      wall.complete(0L);
    }
  }
}
