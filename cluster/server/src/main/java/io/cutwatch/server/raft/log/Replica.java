package io.cutwatch.server.raft.log;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerState;
import io.cutwatch.ledger.RowCounts;
import io.cutwatch.ledger.TableFailure;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.server.rocksdb.DiskTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the state, and how much of the log it shows. It outlives the Raft servers
 * that come and go on the node. Ratis and the {@code Observer} may both feed it, even at once: both
 * give it only committed entries, and it takes each index once.
 */
public final class Replica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  public static final String CATALOG = "catalog";

  /** Enough for the table to open on a disk that is otherwise full. */
  private static final int RESERVE_BYTES = 2 << 20;

  private final Path reserve;
  private final DiskTable table;
  private final LedgerState state;
  private final Submitter submitter;
  private final Lag lag = new Lag(this::applied, System::nanoTime);
  private volatile long applied = -1;
  private volatile String codeFault = "";
  private volatile @Nullable EntryPrint lastEntry;
  private volatile Eras eras = Eras.NONE;
  private long eraBeforeRefill = Long.MAX_VALUE;

  public Replica(Path scratch, Submitter submitter) {
    this.table = DiskTable.unopened(scratch);
    this.reserve = scratch.resolve("reserve");
    this.state = new LedgerState(table);
    this.submitter = submitter;
    try {
      emptyTable();
    } catch (UncheckedIOException e) {
      LOG.warn("The ledger cannot open its table yet: {}", e.getMessage());
    }
  }

  private void emptyTable() {
    try {
      table.restore(null);
    } catch (UncheckedIOException e) {
      if (!reserve.toFile().delete()) {
        throw e;
      }
      table.restore(null);
    }
  }

  /** Sets space aside again, once there is plenty. */
  public void keepReserve() {
    try {
      if (reserve.toFile().length() < RESERVE_BYTES
          && reserve.resolveSibling(".").toFile().getUsableSpace() > 8L * RESERVE_BYTES) {
        Files.write(reserve, new byte[RESERVE_BYTES]);
      }
    } catch (IOException e) {
      LOG.debug("No space was set aside", e);
    }
  }

  public LedgerState state() {
    return state;
  }

  public long applied() {
    return applied;
  }

  public Lag lag() {
    return lag;
  }

  /** Empty unless the next entry has failed with no fault of the disk. */
  public String codeFault() {
    return codeFault;
  }

  /** The last applied entry that was not Raft's own. Null if there was none since a snapshot. */
  public @Nullable EntryPrint lastEntry() {
    return lastEntry;
  }

  public Eras eras() {
    return eras;
  }

  public long eraAt(long index) {
    return index > applied ? Eras.UNKNOWN : eras.at(index);
  }

  /** The table has failed, perhaps in the middle of a command. Only clearing helps. */
  public boolean isDamaged() {
    return table.hasFailed();
  }

  /** The last snapshot and the log hold much that has been deleted since. */
  public boolean hasShrunk() {
    return table.hasShrunk();
  }

  /** Applies a committed entry; an empty one is Raft's own. */
  public synchronized void apply(Position position, byte[] bytes) {
    long index = position.index();
    if (index <= applied) {
      return;
    }
    if (isDamaged() || index != applied + 1) {
      throw new IllegalStateException("entry " + index + " cannot be applied after " + applied);
    }
    eras = eras.with(position, bytes);
    noteEraAt(index);
    if (bytes.length == 0) {
      applied = index;
      return;
    }
    try {
      applyRequest(index, bytes);
      codeFault = "";
    } catch (RuntimeException | Error e) {
      codeFault =
          isDamaged() || e instanceof TableFailure ? "" : CodeFaults.describe("entry " + index, e);
      throw e;
    }
  }

  private void applyRequest(long index, byte[] bytes) {
    LogEntry entry = decode(index, bytes);
    Command command = entry.command();
    Optional<String> refusal =
        command == null ? Optional.empty() : state.apply(entry.request(), command);
    applied = index;
    lastEntry = EntryPrint.of(index, ByteBuffer.wrap(bytes));
    submitter.applied(entry.request(), refusal);
  }

  /**
   * Every node fails alike on a malformed entry, so stopping would end the ledger there for good.
   */
  private static LogEntry decode(long index, byte[] bytes) {
    try {
      return LogEntry.decode(bytes);
    } catch (RuntimeException e) {
      if (!LogEntry.hasKnownForm(bytes)) {
        throw e;
      }
      LOG.error("Entry {} of the ledger is malformed, and changes nothing", index, e);
      return new LogEntry(new UUID(0, 0), null);
    }
  }

  /** Saves the state into a new directory, provided that it is at just this index. */
  public synchronized boolean save(long index, Path directory) throws IOException {
    if (isDamaged() || index != applied) {
      return false;
    }
    table.save(directory);
    CheckedFile.write(directory.resolve(CATALOG), state.saveCatalog());
    eras.write(directory);
    return true;
  }

  /** Reads all of a saved state. Throws if it is damaged. */
  static void verify(Path directory) throws IOException {
    try {
      Inventory.verify(directory);
      Eras.read(directory);
      DiskTable.verify(directory, RowCounts.of(CheckedFile.read(directory.resolve(CATALOG))));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Takes over a saved state, unless this one is as new. Throws if it is damaged, or does not go on
   * from this one: the {@code Observer} then finds the {@code Divergence}.
   */
  public synchronized void restore(long index, Path directory) throws IOException {
    verify(directory);
    if (index <= applied) {
      return;
    }
    Eras saved = Eras.read(directory);
    if (Eras.differ(saved.at(applied), eraAt(applied))) {
      throw new IOException("the snapshot lacks entries that this node has applied");
    }
    byte[] catalog = CheckedFile.read(directory.resolve(CATALOG));
    try {
      state.restore(catalog, () -> table.restore(directory));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    eras = saved;
    noteEraAt(index);
    applied = index;
    lastEntry = null;
    codeFault = "";
    submitter.resendAll(); // Their entries may be among those that were skipped.
  }

  /** In a later era, the refill has either passed what was shown, or follows a restored log. */
  private void noteEraAt(long index) {
    if (eras.at(index) > eraBeforeRefill) {
      eraBeforeRefill = Long.MAX_VALUE;
      state.showRefillAsItIs();
    }
  }

  public void clearIfDamaged() {
    if (isDamaged()) {
      clearForRefill();
    }
  }

  synchronized void clearForRefill() {
    if (eraAt(applied) != Eras.UNKNOWN) {
      long earlier = eraBeforeRefill == Long.MAX_VALUE ? 0 : eraBeforeRefill;
      eraBeforeRefill = Math.max(earlier, eraAt(applied));
    }
    state.clearForRefill(this::emptyTable);
    forgetLog();
  }

  public synchronized void clear() {
    state.clear(this::emptyTable);
    eraBeforeRefill = Long.MAX_VALUE;
    forgetLog();
  }

  private void forgetLog() {
    applied = -1;
    eras = Eras.NONE;
    lastEntry = null;
    codeFault = "";
  }

  @Override
  public synchronized void close() {
    table.close();
  }
}
