package io.cutwatch.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts.Listed;
import io.cutwatch.model.WatchSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConclusionBatchesTest {
  private static final int WATCHES = 200;

  private List<Gap> runGaps = lateProcesses(10_000);
  private final LedgerState state = new LedgerState(new MemoryTable());
  private final Queue<Map.Entry<byte[], CompletableFuture<Void>>> onTheWay = new ArrayDeque<>();
  private final ConclusionBatches batches = new ConclusionBatches(state, this::send);

  @BeforeEach
  void finishARun() {
    List<WatchSpec> watches =
        IntStream.rangeClosed(1, WATCHES)
            .mapToObj(i -> new WatchSpec("w" + i, "up@a", null))
            .toList();
    apply(new Command.StartRun("r", null, List.of(), watches, 1));
    apply(new Command.FinishRun("r", null, List.of(), 2));
  }

  @Test
  void theGapsThatWatchesShareAreSentAndSavedAboutOnce() {
    int one = Codec.encode(conclude(1)).length;
    List<CompletableFuture<Void>> done = concludeAll();
    assertThat(commitAll()).isLessThan(3L * one);
    assertThat(done).allMatch(future -> future.isDone() && !future.isCompletedExceptionally());

    byte[] saved = state.saveCatalog();
    assertThat(saved.length).isLessThan(2 * one);
    var restored = new LedgerState(new MemoryTable());
    restored.restore(saved, () -> {});
    for (RunWatch watch : restored.run("r").watches()) {
      assertThat(conclude((int) watch.id()).conclusion().equals(watch.conclusion())).isTrue();
    }
  }

  @Test
  void soAreMoreGapsThanFillABatchAndTheHeapHasThemOnce() {
    runGaps = lateProcesses(25_000);
    int one = Codec.encode(conclude(1)).length;
    concludeAll();

    assertThat(commitAll()).isLessThan(3L * one);
    Gap first = requireNonNull(state.run("r").watches().get(0).conclusion()).gaps().get(0);
    for (RunWatch watch : state.run("r").watches()) {
      Conclusion kept = requireNonNull(watch.conclusion());
      assertThat(kept.gaps().get(0)).isSameAs(first);
      assertThat(conclude((int) watch.id()).conclusion().equals(kept)).isTrue();
    }
  }

  private static List<Gap> lateProcesses(int count) {
    return IntStream.range(0, count).mapToObj(i -> Gap.late("p" + i, "not finished")).toList();
  }

  @Test
  void conclusionsThatWereOvertakenAreNotSent() {
    List<CompletableFuture<Void>> done = concludeAll();
    int first = onTheWay.element().getKey().length;
    apply(new Command.ListHistories("r", "h", List.of(new Listed(1, "a", 9, 0)), false));
    assertThat(commitAll()).isEqualTo(first);
    assertThat(done).allMatch(CompletableFuture::isDone);
    assertThat(state.run("r").watches()).allMatch(watch -> watch.conclusion() == null);
  }

  @Test
  void aBatchThatFailsHoldsUpNoLaterOne() {
    CompletableFuture<Void> failing = batches.submit(conclude(1));
    CompletableFuture<Void> later = batches.submit(conclude(2));
    onTheWay.remove().getValue().completeExceptionally(new IllegalStateException());
    commitAll();
    assertThat(failing).isCompletedExceptionally();
    assertThat(later).isCompleted();
  }

  private List<CompletableFuture<Void>> concludeAll() {
    return IntStream.rangeClosed(1, WATCHES).mapToObj(id -> batches.submit(conclude(id))).toList();
  }

  /** Every third watch has a gap of its own too. */
  private Command.Conclude conclude(int id) {
    List<Gap> gaps = new ArrayList<>(runGaps);
    if (id % 3 == 0) {
      gaps.add(Gap.late(Gap.WHOLE_RUN, "no flag " + id));
    }
    var conclusion = new Conclusion("w" + id, state.factsVersion("r"), gaps, List.of());
    return new Command.Conclude("r", id, conclusion);
  }

  private CompletableFuture<Void> send(Command command) {
    var committed = new CompletableFuture<Void>();
    onTheWay.add(Map.entry(Codec.encode(command), committed));
    return committed;
  }

  /** Returns the bytes that were sent. */
  private long commitAll() {
    long bytes = 0;
    while (!onTheWay.isEmpty()) {
      Map.Entry<byte[], CompletableFuture<Void>> next = onTheWay.remove();
      bytes += next.getKey().length;
      apply(Codec.decode(next.getKey(), Command.class));
      next.getValue().complete(null);
    }
    return bytes;
  }

  private void apply(Command command) {
    assertThat(state.apply(UUID.randomUUID(), command)).isEmpty();
  }
}
