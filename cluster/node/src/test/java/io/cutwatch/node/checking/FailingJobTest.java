package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What keeps failing ends incomplete, and holds up nothing else. The failures are planted. */
@Timeout(120)
class FailingJobTest {
  private static final long HEAP_BYTES = 1L << 30;

  private final LocalLedger real = LocalLedger.inMemory();
  private final ScriptedHistories histories = new ScriptedHistories();
  private final List<RunChecker> jobs = new ArrayList<>();
  private ManualScheduler time = new ManualScheduler();
  private MemoryAccount memory = new MemoryAccount(32 << 20);
  private Path root;

  /** Sees each question that a checker asks of the ledger, by its name and its arguments. */
  private BiConsumer<String, Object[]> fault = (method, arguments) -> {};

  @BeforeEach
  void finishRuns(@TempDir Path root) {
    this.root = root;
    for (String run : List.of("r", "other")) {
      var watches =
          List.of(new WatchSpec("bad", "up@a", null), new WatchSpec("good", "on@a", null));
      real.submit(new Command.StartRun(run, List.of("a"), List.of(), watches, 0)).join();
      ScriptedProbe script = ScriptedProbe.open(run, "a", 1, StampKind.DIRECT);
      script.probe().flag("up").set(true);
      script.probe().flag("on").set(true);
      histories.append(run, 1, "a", ByteBuffer.wrap(script.bytes()), 0);
      real.submit(new Command.FinishRun(run, null, List.of(), 1)).join();
    }
  }

  @Test
  void aWatchThatKeepsThrowingEndsIncompleteAndTheOthersGoOn() {
    failInTheTurnOf("bad", new IllegalStateException("a planted bug"));
    open("r");
    time.pass(Duration.ofSeconds(5));

    assertThat(uncheckedGaps("r", "bad")).singleElement().asString().contains("a planted bug");
    assertThat(uncheckedGaps("r", "good")).isEmpty();
    assertThat(watch("r", "good").detections()).isEqualTo(1);
    assertThat(jobs.get(0).health().problem()).startsWith("1 of its watches could not be checked");
    assertThat(jobs.get(0).health().failures()).isZero();
  }

  @Test
  void aCheckerThatGetsThroughReplacesTheGap() {
    failInTheTurnOf("bad", new IllegalStateException("a planted bug"));
    open("r");
    time.pass(Duration.ofSeconds(5));
    assertThat(uncheckedGaps("r", "bad")).isNotEmpty();

    fault = (method, arguments) -> {};
    restart(memory.heapBytes, HeapInquest.none(), "r");

    assertThat(uncheckedGaps("r", "bad")).isEmpty();
    assertThat(watch("r", "bad").detections()).isEqualTo(1);
  }

  @Test
  void aFaultOfTheDiskNeverBecomesAGap() {
    failInTheTurnOf("bad", new UncheckedIOException(new IOException("No space left on device")));
    open("r");
    time.pass(Duration.ofMinutes(3));
    assertThat(watch("r", "bad").conclusion()).isNull();

    fault = (method, arguments) -> {};
    time.pass(Duration.ofSeconds(30));

    assertThat(uncheckedGaps("r", "bad")).isEmpty();
    assertThat(watch("r", "bad").detections()).isEqualTo(1);
  }

  @Test
  void aJobThatKeepsFailingOutsideItsWatchesEndsIncomplete() {
    fault =
        (method, arguments) -> {
          if (method.equals("lengthsOfLost") && arguments[0].equals("r")) {
            throw new IllegalStateException("a planted bug");
          }
        };
    open("r");
    open("other");
    time.pass(Duration.ofSeconds(10));
    assertThat(watch("r", "good").conclusion()).as("while another node may succeed").isNull();
    assertThat(jobs.get(0).progress(Duration.ZERO).join().toString()).contains("a planted bug");

    time.pass(Duration.ofSeconds(30));

    assertThat(uncheckedGaps("r", "good")).singleElement().asString().contains("a planted bug");
    assertThat(uncheckedGaps("other", "good")).isEmpty();
  }

  @Test
  void aJobThatHasTwiceExhaustedTheHeapWaitsForALargerOneAndABystanderDoesNot() {
    exhaustTheHeapTwice();
    real.submit(new Command.AddWatches("r", List.of(new WatchSpec("new", "up@a", null)))).join();

    restart(HEAP_BYTES, HeapInquest.none(), "r", "other");
    time.pass(Duration.ofSeconds(35));
    assertThat(uncheckedGaps("r", "new")).singleElement().asString().contains("exhausted the heap");
    assertThat(jobs.get(1).health().problem()).isNull();

    restart(2 * HEAP_BYTES, HeapInquest.none(), "r");
    assertThat(uncheckedGaps("r", "new")).isEmpty();
    assertThat(watch("r", "new").detections()).isEqualTo(1);
  }

  @Test
  void aJobThatExhaustedTheHeapIsTriedAgainWithoutOneOfItsWatches() {
    exhaustTheHeapTwice();
    restart(HEAP_BYTES, HeapInquest.none(), "r");
    assertThat(jobs.get(0).health().problem()).contains("exhausted the heap");

    real.submit(new Command.RemoveWatches("r", List.of("bad"))).join();
    jobs.get(0).runIsNow(real.view().run("r"), Lead.ALL);
    time.pass(Duration.ofSeconds(1));

    assertThat(jobs.get(0).health().problem()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "A job is weighed only once the heap is exhausted, and that takes heap too",
      withExceptions = AssertionError.class)
  void aJobIsBlamedThoughTheHeapStaysCompletelyFull() {
    for (int life = 0; life < 2; life++) {
      var liveMebibytes = new ArrayDeque<>(List.of(1_000L, 50L));
      var isFull = new AtomicBoolean();
      LongSupplier liveBytes =
          () -> {
            if (isFull.get()) {
              throw new OutOfMemoryError("Java heap space");
            }
            return liveMebibytes.remove() << 20;
          };
      restart(HEAP_BYTES, new HeapInquest(HEAP_BYTES, liveBytes), "r");
      isFull.set(true);
      catchThrowable(
          () -> jobs.get(0).failed(new OutOfMemoryError("Java heap space"), time.nanoTime()));
    }

    restart(HEAP_BYTES, HeapInquest.none(), "r");

    assertThat(jobs.get(0).health().problem()).contains("exhausted the heap");
  }

  /** The bystander is weighed first. It frees much, but no more than its caches may hold. */
  private void exhaustTheHeapTwice() {
    for (int life = 0; life < 2; life++) {
      var liveMebibytes = new ArrayDeque<>(List.of(1_000L, 800L, 800L, 50L));
      restart(
          HEAP_BYTES,
          new HeapInquest(HEAP_BYTES, () -> liveMebibytes.remove() << 20),
          "other",
          "r");
      assertThat(jobs).allMatch(job -> job.health().problem() == null);
      jobs.forEach(job -> job.failed(new OutOfMemoryError("Java heap space"), time.nanoTime()));
    }
  }

  private void failInTheTurnOf(String watch, RuntimeException failure) {
    Long id = watch("r", watch).id();
    fault =
        (method, arguments) -> {
          if (method.equals("isSettled") && arguments[1].equals(id)) {
            throw failure;
          }
        };
  }

  private RunWatch watch(String run, String name) {
    return real.view().run(run).watch(name);
  }

  private List<Gap> uncheckedGaps(String run, String name) {
    return Objects.requireNonNull(watch(run, name).conclusion(), "it has no verdict")
        .gaps()
        .stream()
        .filter(gap -> gap.reason().startsWith(Gap.UNCHECKED))
        .toList();
  }

  private void restart(long heapBytes, HeapInquest inquest, String... runs) {
    time = new ManualScheduler();
    memory = new MemoryAccount(heapBytes / 2, heapBytes, inquest);
    jobs.clear();
    Arrays.stream(runs).forEach(this::open);
    time.pass(Duration.ofSeconds(1));
  }

  private void open(String run) {
    LedgerView view =
        proxy(
            LedgerView.class,
            (self, method, arguments) -> {
              fault.accept(method.getName(), arguments);
              return method.invoke(real.view(), arguments);
            });
    Ledger ledger =
        proxy(
            Ledger.class,
            (self, method, arguments) ->
                method.getName().equals("view") ? view : method.invoke(real, arguments));
    var saved =
        new JobSnapshots(
            new JobSnapshots.Config(
                real, histories, root, Lenders.NONE, time, Runnable::run, true));
    var job =
        new RunChecker(Job.whole(run), new NodeContext(time, ledger, histories, saved, memory));
    job.runIsNow(real.view().run(run), Lead.ALL);
    jobs.add(job);
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
