package io.cutwatch.node.checking;

import io.cutwatch.checker.StoredLengths;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.node.histories.Histories;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * All that a node's checking knows of the world outside it.
 *
 * @param census asks the cluster how much it holds of a run's histories
 */
public record NodeContext(
    Scheduler scheduler,
    Ledger ledger,
    Histories histories,
    Resumption.Keeper saved,
    MemoryAccount memory,
    Function<String, CompletableFuture<StoredLengths>> census) {

  /** The census of a node that is alone, whose store has already told its checkers everything. */
  public static CompletableFuture<StoredLengths> noCensus(String run) {
    return CompletableFuture.completedFuture(StoredLengths.NO_MORE);
  }
}
