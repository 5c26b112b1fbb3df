package io.cutwatch.ledger;

import io.cutwatch.model.BadInputException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The little that the nodes must agree on. Thread-safe, and no call waits for the network.
 *
 * <p>While there is no quorum, futures stay open and the ledger keeps trying. Completing one from
 * outside, as {@link CompletableFuture#orTimeout} does, stops that; the command may then have taken
 * effect or not. Commands that are open at the same time take effect in any order. Futures and
 * listeners run on the ledger's threads, and must not block.
 */
public interface Ledger extends AutoCloseable {
  /**
   * Commits a command. The future completes once {@link #view} shows its effect, or fails with a
   * {@link BadInputException} if it was refused, in which case nothing changed.
   *
   * @param request a retry with the same id, on any node, gets the first outcome and does nothing
   */
  CompletableFuture<Void> submit(UUID request, Command command);

  default CompletableFuture<Void> submit(Command command) {
    return submit(UUID.randomUUID(), command);
  }

  /**
   * As {@link #submit}. The answer to detections may be put off, so {@code onCommit} runs as soon
   * as the view has them.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets any failure.
  default CompletableFuture<Void> record(Command.RecordDetections found, Runnable onCommit) {
    CompletableFuture<Void> outcome = submit(found);
    outcome.thenRun(onCommit);
    return outcome;
  }

  /** Completes once {@link #view} has everything that any node had shown when this was called. */
  CompletableFuture<Void> barrier();

  /** This node's copy. It holds only what is committed, but may be behind: see {@link #barrier}. */
  LedgerView view();

  void addListener(LedgerListener listener);

  void removeListener(LedgerListener listener);

  @Override
  void close();
}
