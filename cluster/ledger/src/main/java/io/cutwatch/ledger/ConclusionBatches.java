package io.cutwatch.ledger;

import io.cutwatch.ledger.Command.Conclude;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits a node's conclusions for each run one batch at a time. While hosts list their histories,
 * every watch concludes again and again. Those that were overtaken meanwhile are never sent, and
 * the rest carry the run's gaps {@linkplain SharedGaps once}. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks pass every outcome on.
public final class ConclusionBatches {
  /** In gaps and terms that are written out after its first conclusion: about a megabyte. */
  private static final int BATCH_WEIGHT = 20_000;

  private final LedgerView view;
  private final Function<Command, CompletableFuture<Void>> commit;

  /** A run is here while one of its batches is on its way. */
  private final Map<String, Queue<Waiting>> waitingByRun = new HashMap<>();

  private record Waiting(Conclude command, CompletableFuture<Void> done) {}

  public ConclusionBatches(LedgerView view, Function<Command, CompletableFuture<Void>> commit) {
    this.view = view;
    this.commit = commit;
  }

  /** As {@link Ledger#submit}. */
  public CompletableFuture<Void> submit(Conclude command) {
    var waiting = new Waiting(command, new CompletableFuture<>());
    boolean idle;
    synchronized (this) {
      idle = !waitingByRun.containsKey(command.run());
      waitingByRun.computeIfAbsent(command.run(), run -> new ArrayDeque<>()).add(waiting);
    }
    if (idle) {
      sendAll(command.run());
    }
    return waiting.done;
  }

  private void sendAll(String run) {
    while (true) {
      long factsVersion = view.factsVersion(run);
      List<Waiting> batch = nextBatch(run, factsVersion);
      if (batch.isEmpty()) {
        return;
      }
      List<Conclude> current =
          batch.stream()
              .filter(each -> isWanted(each, factsVersion))
              .map(Waiting::command)
              .toList();
      CompletableFuture<Void> sent =
          current.isEmpty()
              ? CompletableFuture.completedFuture(null)
              : commit.apply(new Command.ConcludeAll(run, current));
      sent.whenComplete((ignored, failure) -> finish(batch, failure));
      if (!sent.isDone()) {
        sent.whenComplete((ignored, failure) -> sendAll(run));
        return;
      }
    }
  }

  private static boolean isWanted(Waiting waiting, long factsVersion) {
    return !waiting.done.isDone() && waiting.command.conclusion().factsVersion() >= factsVersion;
  }

  private synchronized List<Waiting> nextBatch(String run, long factsVersion) {
    Queue<Waiting> queue = waitingByRun.getOrDefault(run, new ArrayDeque<>());
    List<Waiting> batch = new ArrayList<>();
    List<Gap> previous = null;
    for (int weight = 0; !queue.isEmpty(); batch.add(queue.remove())) {
      if (isWanted(queue.element(), factsVersion)) {
        Conclusion next = queue.element().command.conclusion();
        if (previous != null) {
          int ownGaps = next.gaps().size() - GapList.commonStart(previous, next.gaps());
          weight += 1 + ownGaps + next.terms().size();
        }
        if (weight > BATCH_WEIGHT) {
          break;
        }
        previous = next.gaps();
      }
    }
    if (batch.isEmpty()) {
      waitingByRun.remove(run);
    }
    return batch;
  }

  private static void finish(List<Waiting> batch, @Nullable Throwable failure) {
    for (Waiting waiting : batch) {
      if (failure == null) {
        waiting.done.complete(null);
      } else {
        waiting.done.completeExceptionally(failure);
      }
    }
  }
}
