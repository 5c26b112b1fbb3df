package io.cutwatch.node.checking;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.waiting.UnavailableException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The ledger as checkers see it. It turns detections away for now if it has no room for them. */
public final class DetectionGate implements Ledger {
  private final Ledger ledger;
  private final BooleanSupplier hasRoom;

  public DetectionGate(Ledger ledger, BooleanSupplier hasRoom) {
    this.ledger = ledger;
    this.hasRoom = hasRoom;
  }

  @Override
  public CompletableFuture<Void> submit(UUID request, Command command) {
    return isHeld(command) ? refusal() : ledger.submit(request, command);
  }

  @Override
  public CompletableFuture<Void> submit(Command command) {
    return isHeld(command) ? refusal() : ledger.submit(command);
  }

  @Override
  public CompletableFuture<Void> record(Command.RecordDetections found, Runnable onCommit) {
    return isHeld(found) ? refusal() : ledger.record(found, onCommit);
  }

  private boolean isHeld(Command command) {
    return command instanceof Command.RecordDetections && !hasRoom.getAsBoolean();
  }

  private static CompletableFuture<Void> refusal() {
    return CompletableFuture.failedFuture(new UnavailableException("the voters' disks are full"));
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return ledger.barrier();
  }

  @Override
  public LedgerView view() {
    return ledger.view();
  }

  @Override
  public void addListener(LedgerListener listener) {
    ledger.addListener(listener);
  }

  @Override
  public void removeListener(LedgerListener listener) {
    ledger.removeListener(listener);
  }

  /** The ledger is its node's to close. */
  @Override
  public void close() {}
}
