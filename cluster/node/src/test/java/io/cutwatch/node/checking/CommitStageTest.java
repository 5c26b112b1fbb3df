package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Timing;
import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.DetectionBatches;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code commit} stage of a delay ends when the ledger has the detection. */
class CommitStageTest implements DetectionBatches.Timer {
  private record Task(long dueNanos, Runnable work) {}

  private final HeldLedger ledger = new HeldLedger();
  private final ScriptedHistories histories = new ScriptedHistories();
  private final ManualScheduler time = new ManualScheduler();
  private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
  private final DetectionBatches batches = new DetectionBatches(this::commit, this);
  private final Map<String, Long> committedMicros = new HashMap<>();
  private final ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
  private int shipped;

  @TempDir private Path root;

  @Test
  void itDoesForAFewDetections() {
    assertThat(overstatedMicros(10)).containsOnly(0L);
  }

  @Test
  void itDoesInAFloodToo() {
    assertThat(overstatedMicros(100)).containsOnly(0L);
  }

  /** By how much each stage reads too long, with a detection every 6 ms. */
  private List<Long> overstatedMicros(int detections) {
    RunChecker checker = open();
    for (int key = 0; key < detections; key++) {
      pass(6);
      script.setWall(time.wallMicros());
      script.probe().keyedFlag("lock").set(key, true);
      ship(checker);
    }
    pass(100);

    List<Long> overstated = new ArrayList<>();
    for (Timing timing : checker.timings()) {
      long truth = Objects.requireNonNull(committedMicros.get(timing.instance()));
      overstated.add(timing.committedMicros() - truth);
    }
    if (overstated.size() != detections) {
      throw new IllegalStateException(overstated.size() + " detections were timed");
    }
    return overstated;
  }

  private void ship(RunChecker checker) {
    byte[] bytes = script.bytes();
    int length = bytes.length - shipped;
    histories.append("r", 1, "a", ByteBuffer.wrap(bytes, shipped, length), 0);
    long[] offsets = {shipped};
    int[] starts = {shipped};
    var page =
        new Pieces(1, new long[] {1}, offsets, starts, new int[] {length}, new long[1], bytes);
    checker.offer(page, time.wallMicros(), time.wallMicros());
    shipped = bytes.length;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A detection that fails is not timed.
  private void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      time.pass(Duration.ofMillis(1));
      while (!ledger.held.isEmpty()) {
        HeldLedger.Held next = ledger.held.remove();
        batches
            .submit((Command.RecordDetections) next.command(), next.onCommit())
            .thenAccept(next.outcome()::complete);
      }
      while (!tasks.isEmpty() && tasks.element().dueNanos() <= nowNanos()) {
        tasks.remove().work().run();
      }
    }
  }

  private CompletableFuture<Void> commit(Command command) {
    ledger.real.submit(command).join();
    for (var recorded : ledger.view().detections("r", committedMicros.size(), 1_000)) {
      committedMicros.put(recorded.detection().instance(), time.wallMicros());
    }
    return CompletableFuture.completedFuture(null);
  }

  private RunChecker open() {
    var watches = List.of(new WatchSpec("w", "lock[$k]@a", null));
    ledger.real.submit(new Command.StartRun("r", List.of("a"), List.of(), watches, 0)).join();
    var saved =
        new JobSnapshots(
            new JobSnapshots.Config(
                ledger, histories, root, Lenders.NONE, time, Runnable::run, true));
    var memory = new MemoryAccount(64 << 20);
    var context = new NodeContext(time, ledger, histories, saved, memory);
    var checker = new RunChecker(Job.whole("r"), context);
    checker.runIsNow(ledger.view().run("r"), Lead.ALL);
    return checker;
  }

  @Override
  public long nowNanos() {
    return time.nanoTime();
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos() + delayNanos, task));
  }
}
