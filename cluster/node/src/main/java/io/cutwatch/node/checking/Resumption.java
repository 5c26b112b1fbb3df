package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Watch;
import io.cutwatch.model.Detection;
import io.cutwatch.node.peers.Job;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Where the checker of one job and one base starts, and what it leaves for the next. It has one
 * checker open at a time. Only what concerns the base is called on any thread but that checker's.
 */
public interface Resumption {
  /** The saved state of all of a node's jobs. Thread-safe. */
  interface Keeper {
    /** The number of the base for a job that has no checker yet; 0 without a retention. */
    long firstBase(Run run);

    /** {@code wake} has the job take a step, even from a rest. */
    Resumption of(Job job, long base, Runnable wake);

    /** False if a checker that is closed would have to read its run again. */
    boolean saves();

    boolean hasSaved(Job job);

    /** The job's checker from this base has ended. */
    void release(Job job, long base);

    /** The run has been deleted, and all of its jobs released. */
    void erase(String run) throws IOException;
  }

  /**
   * What a checker is made with. Its findings go to the outbox.
   *
   * @param isSuccessor another checker on this node does the job meanwhile
   */
  record Supplies(
      HistorySource source,
      long memoryBytes,
      TaskRunner runner,
      Outbox outbox,
      boolean isSuccessor) {}

  /**
   * Makes the checker, and opens in the outbox any watches that it already has. Returns null if it
   * must wait, and wakes the job when that is over.
   */
  @Nullable Checker open(Supplies supplies, long nowNanos) throws IOException;

  /** Whether the open checker may check this watch. */
  boolean admits(Run run, Watch watch);

  /**
   * Called after each step of the checker. Returns whether there is more to do at once.
   *
   * @param busy the checker has more to do at once
   * @param asked questions are waiting
   */
  boolean step(Run run, boolean busy, boolean asked, long nowNanos) throws IOException;

  /** The base at which the job's checker should by now have started. */
  long wantedBase(Run run);

  /** Whether history that this checker may need has been trimmed. */
  boolean hasLostBase(Run run);

  /** Whether nothing is asked of the checker, so that it may rest. */
  boolean isIdle();

  /** Saves the checker as it stands, which takes no more steps. Called until it returns true. */
  boolean leave(long nowNanos) throws IOException;

  /** The checker whose index has the history of this detection. */
  Checker indexFor(Run run, Detection detection);

  /** The number of the base at which the checker started; 0 without a retention. */
  long baseNumber();

  /** Called after each {@link #open} that made a checker or threw. */
  void close() throws IOException;

  /** The checker was closed because of this. */
  void failed(Throwable cause);
}
