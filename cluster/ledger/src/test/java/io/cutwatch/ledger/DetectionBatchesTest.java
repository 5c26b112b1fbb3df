package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command.RecordDetections;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.DetectionCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DetectionBatchesTest implements DetectionBatches.Timer {
  private static final long MILLISECOND = 1_000_000;

  private final Queue<Map.Entry<Long, Runnable>> tasks =
      new PriorityQueue<>(Map.Entry.comparingByKey());
  private final Ledger ledger = LocalLedger.inMemory();
  private final DetectionBatches batches = new DetectionBatches(ledger::submit, this);
  private long nowNanos;

  @BeforeEach
  void startRun() {
    List<WatchSpec> watches =
        IntStream.range(0, 20).mapToObj(i -> new WatchSpec("w" + i, "up[$k]@a", null)).toList();
    ledger.submit(new Command.StartRun("r", null, List.of(), watches, 1)).join();
  }

  @Test
  void detectionsThatAreRareWaitForNothing() {
    for (int i = 0; i < 100; i++) {
      CompletableFuture<Void> done = batches.submit(part(0, Findings.range("w0", i, i + 1)));
      pass(0);
      assertThat(done).isCompleted();
      pass(i % 10 == 9 ? 10 * DetectionBatches.INTERVAL_NANOS : 0);
    }
  }

  /** Each watch has one piece on its way at a time, as a checker's has. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void aThousandASecondTakeFewCommitsAndWaitAboutAnInterval(int watches) {
    List<List<Detection>> kept = new ArrayList<>();
    List<CompletableFuture<Void>> pieces = new ArrayList<>();
    for (int watch = 0; watch < watches; watch++) {
      kept.add(new ArrayList<>());
      pieces.add(CompletableFuture.completedFuture(null));
    }
    for (int found = 1; found <= 2_000; found++) {
      kept.get(found % watches).add(Findings.of("w" + found % watches, found, 2, true));
      for (int watch = 0; watch < watches; watch++) {
        if (pieces.get(watch).isDone() && !kept.get(watch).isEmpty()) {
          pieces.set(watch, batches.submit(part(watch, kept.set(watch, new ArrayList<>()))));
        }
      }
      pass(MILLISECOND);
      assertThat(found - ledger.view().extent("r").count()).isLessThanOrEqualTo(22);
    }
    assertThat(ledger.view().version()).isLessThanOrEqualTo(2 + 100 + DetectionBatches.BURST);
  }

  @Test
  void aFloodIsNotPaced() {
    for (int i = 0; i < 100; i++) {
      assertThat(batches.submit(part(0, Findings.range("w0", 500L * i, 500L * i + 500))))
          .isCompleted();
    }
    assertThat(ledger.view().extent("r").count()).isEqualTo(50_000);
  }

  @Test
  void aBatchIsGivenUpOnlyWithAllOfItsParts() {
    var sent = new CompletableFuture<Void>();
    var stalled = new DetectionBatches(command -> sent, this);
    CompletableFuture<Void> one = stalled.submit(part(0, Findings.range("w0", 0, 1)));
    CompletableFuture<Void> two = stalled.submit(part(1, Findings.range("w1", 1, 2)));
    pass(0);
    one.cancel(false);
    assertThat(sent).isNotDone();
    two.cancel(false);
    assertThat(sent).isCancelled();
  }

  private static RecordDetections part(int watch, List<Detection> found) {
    return new RecordDetections(
        "r",
        watch + 1L,
        found.stream().map(d -> new Encoded(d.instance(), DetectionCodec.encode(d))).toList());
  }

  private void pass(long nanos) {
    nowNanos += nanos;
    while (!tasks.isEmpty() && tasks.element().getKey() <= nowNanos) {
      tasks.remove().getValue().run();
    }
  }

  @Override
  public long nowNanos() {
    return nowNanos;
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    tasks.add(Map.entry(nowNanos + delayNanos, task));
  }
}
