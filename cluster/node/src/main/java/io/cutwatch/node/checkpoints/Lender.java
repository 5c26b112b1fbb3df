package io.cutwatch.node.checkpoints;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Lends a running checker's checkpoint to other nodes. The pages of a stored checkpoint do not
 * change until the next is stored, so that is put off while they are being read. Thread-safe.
 */
public final class Lender {
  public static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final int CHUNK_BYTES = 1 << 20;
  private static final long LEASE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(10).toNanos();

  private final Workspace workspace;
  private final AtomicBoolean freshWanted = new AtomicBoolean();
  private volatile long lentNanos = System.nanoTime() - LEASE_NANOS;

  public Lender(Workspace workspace) {
    this.workspace = workspace;
  }

  /** For the checker's thread: whether to take a checkpoint now, given whether one is due. */
  public boolean wantsCheckpoint(boolean due) {
    return (due || freshWanted.get()) && !isLent();
  }

  public void checkpointTaken() {
    freshWanted.set(false);
  }

  private boolean isLent() {
    return System.nanoTime() - lentNanos < LEASE_NANOS;
  }

  /** Waits a little for a fresh checkpoint, since the borrower must catch up from it. */
  public Loan offer() {
    try {
      long stale = workspace.edition();
      long askedNanos = System.nanoTime();
      freshWanted.set(!isLent());
      while (!isLent()
          && workspace.edition() == stale
          && System.nanoTime() - askedNanos < PATIENCE.toNanos()) {
        LockSupport.parkNanos(POLL_NANOS);
      }
      lentNanos = System.nanoTime();
      long edition = workspace.edition();
      return new Loan(workspace.load(), edition, workspace.pageBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Some of the pages from this offset; none if that checkpoint has been replaced. */
  public byte[] pages(long edition, long offset) {
    lentNanos = System.nanoTime();
    try {
      if (workspace.edition() != edition) {
        return new byte[0];
      }
      byte[] chunk = workspace.readPages(offset, CHUNK_BYTES);
      return workspace.edition() == edition ? chunk : new byte[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
