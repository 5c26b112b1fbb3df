package io.cutwatch.probe.spool;

import io.cutwatch.probe.spool.Ownership.Owner;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of waiting for a history's turn to write.
 *
 * @param lock null unless the owner is NONE
 * @param owner who had the history: NONE, ALIVE or UNKNOWN
 */
record Acquisition(@Nullable WriterLock lock, Owner owner) {
  /** How long to wait for a sealer, which may be paused, or for an exit. */
  private static final long PATIENCE_NANOS = 5_000_000_000L;

  private static final long POLL_NANOS = 1_000_000;

  /** Waits for a sealer or a process that is exiting, but not for a living probe. */
  static Acquisition of(SpoolEntry entry, boolean showAlive) throws IOException {
    for (long start = System.nanoTime();
        System.nanoTime() - start <= PATIENCE_NANOS;
        LockSupport.parkNanos(POLL_NANOS)) {
      WriterLock lock = new WriterLock(entry);
      boolean taken = false;
      try {
        taken = lock.tryTakeTurn() && lock.isLinked() && (!showAlive || lock.tryShowAlive());
        if (taken) {
          return new Acquisition(lock, Owner.NONE);
        }
        // Asked first, since an exit that has ended by then has also freed the locks.
        boolean leaving = lock.mayBeLeaving();
        Owner owner = lock.owner();
        if ((owner == Owner.ALIVE && !leaving) || owner == Owner.UNKNOWN) {
          return new Acquisition(null, owner);
        }
      } finally {
        if (!taken) {
          lock.close();
        }
      }
    }
    return new Acquisition(null, Owner.UNKNOWN);
  }
}
