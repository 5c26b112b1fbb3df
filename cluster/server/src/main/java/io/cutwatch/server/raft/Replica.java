package io.cutwatch.server.raft;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerState;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.server.rocksdb.DiskTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * This node's copy of the state, and how much of the log it shows. It outlives the Raft servers
 * that come and go on the node. Ratis and the {@link Observer} may both feed it, even at once: both
 * give it only committed entries, and it takes each index once.
 */
final class Replica implements AutoCloseable {
  private static final String CATALOG = "catalog";

  private final DiskTable table;
  private final LedgerState state;
  private final Submitter submitter;
  private volatile long applied = -1;

  Replica(Path scratch, Submitter submitter) {
    this.table = new DiskTable(scratch);
    this.state = new LedgerState(table);
    this.submitter = submitter;
  }

  LedgerState state() {
    return state;
  }

  long applied() {
    return applied;
  }

  /** The table has failed, perhaps in the middle of a command. Only {@link #clear} helps. */
  boolean isDamaged() {
    return table.hasFailed();
  }

  /** The last snapshot and the log hold much that has been deleted since. */
  boolean hasShrunk() {
    return table.hasShrunk();
  }

  /** Applies a committed entry; an empty one is Raft's own. */
  synchronized void apply(long index, byte[] bytes) {
    if (index <= applied) {
      return;
    }
    if (isDamaged() || index != applied + 1) {
      throw new IllegalStateException("entry " + index + " cannot be applied after " + applied);
    }
    if (bytes.length == 0) {
      applied = index;
      return;
    }
    LogEntry entry = LogEntry.decode(bytes);
    Command command = entry.command();
    Optional<String> refusal =
        command == null ? Optional.empty() : state.apply(entry.request(), command);
    applied = index;
    submitter.applied(entry.request(), refusal);
  }

  /** Saves the state into a new directory, provided that it is at just this index. */
  synchronized boolean save(long index, Path directory) throws IOException {
    if (isDamaged() || index != applied) {
      return false;
    }
    table.save(directory);
    CheckedFile.write(directory.resolve(CATALOG), state.saveCatalog());
    return true;
  }

  /** Takes over a saved state, unless this one is as new. Throws if it is damaged. */
  synchronized void restore(long index, Path directory) throws IOException {
    if (index <= applied) {
      return;
    }
    byte[] catalog = CheckedFile.read(directory.resolve(CATALOG));
    try {
      state.restore(catalog, () -> table.restore(directory));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    applied = index;
    submitter.resendAll(); // Their entries may be among those that were skipped.
  }

  synchronized void clear() {
    state.clear(() -> table.restore(null));
    applied = -1;
  }

  @Override
  public synchronized void close() {
    table.close();
  }
}
