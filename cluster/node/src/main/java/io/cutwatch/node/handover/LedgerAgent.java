package io.cutwatch.node.handover;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.checking.Agent;
import io.cutwatch.store.StoreAccount;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** An agent that works out commands, and has them committed one at a time and in order. */
abstract class LedgerAgent implements Agent, AutoCloseable {
  private static final long LOOK_NANOS = Duration.ofMillis(200).toNanos();
  private static final long COMMIT_NANOS = Duration.ofMillis(20).toNanos();

  final String node;
  final LedgerView view;
  final StoreAccount account;
  private final Ledger ledger;
  private final Queue<Command> queue = new ArrayDeque<>();
  private CompletableFuture<Void> commit = CompletableFuture.completedFuture(null);
  private boolean failed;
  private volatile boolean closed;

  LedgerAgent(String node, Ledger ledger, StoreAccount account) {
    this.node = node;
    this.ledger = ledger;
    this.account = account;
    view = ledger.view();
  }

  /** What to commit now. It is asked only once all earlier commands are in, or are forgotten. */
  abstract List<Command> look(StoreAccount.Standing standing, long nowNanos);

  /** Some commands may not have been committed. */
  abstract void forget();

  @Override
  public final long step(long nowNanos) {
    if (closed) {
      return UNTIL_WOKEN;
    }
    if (!commit.isDone()) {
      return COMMIT_NANOS;
    }
    if (failed || commit.isCompletedExceptionally()) {
      failed = false;
      commit = CompletableFuture.completedFuture(null);
      queue.clear();
      forget();
      return LOOK_NANOS;
    }
    StoreAccount.Standing standing = account.standing();
    if (queue.isEmpty() && standing != null) {
      queue.addAll(look(standing, nowNanos));
    }
    if (queue.isEmpty()) {
      return LOOK_NANOS;
    }
    commit = ledger.submit(queue.remove());
    return queue.isEmpty() ? LOOK_NANOS : COMMIT_NANOS;
  }

  @Override
  public final void failed(Throwable cause, long nowNanos) {
    System.getLogger(getClass().getName())
        .log(
            closed ? Level.DEBUG : Level.ERROR, "Cannot tell the ledger what the store has", cause);
    failed = true;
  }

  @Override
  public final void close() {
    closed = true;
  }
}
