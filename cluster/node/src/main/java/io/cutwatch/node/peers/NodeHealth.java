package io.cutwatch.node.peers;

import io.cutwatch.model.Holdup;
import io.cutwatch.store.StoreStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's account of itself to its peers. */
public record NodeHealth(
    Quorum quorum,
    long diskFreeBytes,
    long heapUsedBytes,
    Store store,
    List<Checking> checkers,
    List<Kept> kept,
    Cores cores) {

  /**
   * The node's part in the ledger.
   *
   * @param inTouch it has caught up since it started, and knows a leader
   * @param voters how many there are, as far as it knows
   * @param waitingFor in plain words; empty if all is well
   */
  public record Quorum(
      boolean inTouch, boolean leader, boolean voter, int voters, String waitingFor) {}

  /**
   * As in {@link StoreStatus}.
   *
   * @param unfillable no store that it hears from has the bytes of some missing copy
   */
  public record Store(
      long diskBytes, int missingCopies, boolean unfillable, @Nullable String problem) {}

  /**
   * How a checker is getting on.
   *
   * @param lagBytes the history that it has yet to go through, as of about a second ago
   * @param matchingPercent how much of the time it lately spent on work that shares divide, less
   *     its waits for the stores
   * @param saved it has a snapshot of its own, and so depends on no other node's
   * @param holdup null unless it has been behind for some seconds
   */
  public record Pace(long lagBytes, int matchingPercent, boolean saved, @Nullable Holdup holdup) {
    public static final Pace UNKNOWN = new Pace(Long.MAX_VALUE, 0, false, null);
  }

  /**
   * How many cores it has lately had.
   *
   * @param own those that it used
   * @param idle those that it could have used too
   */
  public record Cores(double own, double idle) {
    public static final Cores UNKNOWN = new Cores(0, 0);

    /** Whether a further thread would get a core, as far as that is known. */
    public boolean hasSpare() {
      return idle >= Math.max(1, available() / 4);
    }

    public double available() {
      return own + idle;
    }
  }

  /** A snapshot that it keeps of a job that others do, and how long ago that was stored here. */
  public record Kept(Job job, long ageMillis) {}

  /**
   * One of its checkers.
   *
   * @param behind it has not been through all of its input for some seconds
   * @param borrowing it is copying another node's snapshot, and starts over if that node fails
   * @param failures how often it has failed since it last got through its input, or {@link
   *     #FOR_GOOD}
   */
  public record Checking(
      Job job,
      boolean behind,
      boolean borrowing,
      @Nullable String problem,
      int failures,
      Pace pace) {
    /** It will never get through on this node. */
    public static final int FOR_GOOD = Integer.MAX_VALUE;
  }

  /** Why its checker of the job is behind, given what its cores do. */
  public @Nullable Holdup holdup(Job job) {
    Checking checking = checking(job);
    Holdup seen = checking == null ? null : checking.pace().holdup();
    if (seen == null || seen.cause() == Holdup.Cause.HOST || seen.cause() == Holdup.Cause.WATCH) {
      return seen;
    }
    Holdup.Cause ifIdle = seen.cause() == Holdup.Cause.CPU ? Holdup.Cause.THREAD : seen.cause();
    return new Holdup(cores.hasSpare() ? ifIdle : Holdup.Cause.CPU, seen.names(), seen.millis());
  }

  public @Nullable Checking checking(Job job) {
    return checkers.stream().filter(checker -> checker.job().equals(job)).findFirst().orElse(null);
  }
}
