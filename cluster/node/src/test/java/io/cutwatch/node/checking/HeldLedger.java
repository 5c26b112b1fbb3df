package io.cutwatch.node.checking;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.LocalLedger;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** A real ledger whose commands wait until the test lets them through. */
final class HeldLedger implements Ledger {
  final LocalLedger real = LocalLedger.inMemory();
  final BlockingQueue<Held> held = new LinkedBlockingQueue<>();

  record Held(Command command, CompletableFuture<Void> outcome, Runnable onCommit) {}

  Command commitNext() {
    Held next = held.remove();
    real.submit(next.command()).join();
    next.onCommit().run();
    next.outcome().complete(null);
    return next.command();
  }

  void failNext() {
    held.remove().outcome().completeExceptionally(new IOException("no quorum"));
  }

  @Override
  public CompletableFuture<Void> submit(UUID request, Command command) {
    return hold(command, () -> {});
  }

  @Override
  public CompletableFuture<Void> record(Command.RecordDetections found, Runnable onCommit) {
    return hold(found, onCommit);
  }

  private CompletableFuture<Void> hold(Command command, Runnable onCommit) {
    var outcome = new CompletableFuture<Void>();
    held.add(new Held(command, outcome, onCommit));
    return outcome;
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return real.barrier();
  }

  @Override
  public LedgerView view() {
    return real.view();
  }

  @Override
  public void addListener(LedgerListener listener) {
    real.addListener(listener);
  }

  @Override
  public void removeListener(LedgerListener listener) {
    real.removeListener(listener);
  }

  @Override
  public void close() {
    real.close();
  }
}
