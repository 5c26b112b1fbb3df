package io.cutwatch.ledger;

import io.cutwatch.model.BadInputException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A ledger for one process, which ends with it. It has no thread: a command is applied, and the
 * listeners are told, before {@link #submit} returns.
 */
public final class LocalLedger implements Ledger {
  private final Table table;
  private final LedgerState state;

  private LocalLedger(Table table) {
    this.table = table;
    this.state = new LedgerState(table);
  }

  /** Keeps detections in the heap. */
  public static LocalLedger inMemory() {
    return new LocalLedger(new MemoryTable());
  }

  /** Keeps detections in the heap while they are few, and then in a table on disk. */
  public static LocalLedger spillingTo(Supplier<Table> openDisk) {
    return new LocalLedger(new SpillingTable(openDisk));
  }

  /** Takes one of another ledger's {@link LedgerView#rowsOf rows}, before the catalog. */
  public void restoreRow(byte[] key, byte[] value) {
    table.putAll(List.of(Map.entry(key, value)));
  }

  /** Takes another ledger's {@link LedgerView#catalogOf catalog}, before any command. */
  public void restoreCatalog(byte[] catalog) {
    state.restore(catalog, () -> {});
  }

  @Override
  public synchronized CompletableFuture<Void> submit(UUID request, Command command) {
    Optional<String> refusal = state.apply(request, command);
    return refusal.isPresent()
        ? CompletableFuture.failedFuture(new BadInputException(refusal.get()))
        : CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public LedgerView view() {
    return state;
  }

  @Override
  public void addListener(LedgerListener listener) {
    state.addListener(listener);
  }

  @Override
  public void removeListener(LedgerListener listener) {
    state.removeListener(listener);
  }

  @Override
  public void close() {
    table.close();
  }
}
