package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.Job;
import java.io.IOException;
import java.util.Collection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where the checker of one job starts, and what it leaves for the next. It has one checker open at
 * a time. Only {@link #bases} and {@link #isBorrowing} are called on any thread but that checker's.
 */
public interface Resumption {
  /** The saved state of all of a node's jobs. Thread-safe. */
  interface SavedJobs {
    /** {@code wake} has the job take a step, even from a rest. */
    Resumption of(Job job, Runnable wake);

    /** False if a checker that is closed would have to read its run again. */
    boolean saves();

    boolean hasSaved(Job job);

    default Exhaustions exhaustionsOf(Job job) {
      return new Exhaustions(null);
    }

    /** The job's checker has ended. */
    void release(Job job);

    /** The run has been deleted, and all of its jobs released. */
    void erase(String run) throws IOException;
  }

  /**
   * What a checker is made with. Its findings go to the outbox.
   *
   * @param fits whether there is heap for the armings with these ids, as a snapshot may have them
   */
  record Supplies(
      HistorySource source,
      long memoryBytes,
      TaskRunner runner,
      Outbox outbox,
      Predicate<Collection<Long>> fits) {}

  /**
   * Makes the checker, and opens in the outbox any watches that it already has. Returns null if it
   * must wait, and wakes the job when that is over.
   */
  @Nullable Checker open(Supplies supplies, long nowNanos) throws IOException;

  /** The run's bases as this node's ledger has them now. */
  KeptBases bases();

  /**
   * Called after each step of the checker. Returns whether there is more to do at once.
   *
   * @param busy the checker has more to do at once
   */
  boolean step(Run run, boolean busy, long nowNanos) throws IOException;

  /** Whether this node has stored a snapshot of the open checker, or the one that it opened. */
  boolean isSaved();

  /** Whether the checker rests on another node's snapshot, and has yet to store one of its own. */
  boolean isBorrowing();

  /** Whether nothing is asked of the checker, so that it may rest. */
  boolean isIdle();

  /** Saves the checker as it stands, which takes no more steps. Called until it returns true. */
  boolean leave(long nowNanos) throws IOException;

  /** Called after each {@link #open} that made a checker or threw. */
  void close() throws IOException;

  /** The checker was closed because of this. */
  void failed(Throwable cause);
}
