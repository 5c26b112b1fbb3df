package io.cutwatch.node.peers;

import io.cutwatch.store.StoreStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's account of itself to its peers. */
public record NodeHealth(
    Quorum quorum,
    int cores,
    long diskFreeBytes,
    long heapUsedBytes,
    Store store,
    List<Checking> checkers) {

  /**
   * The node's part in the ledger.
   *
   * @param inTouch it has caught up since it started, and knows a leader
   * @param waitingFor in plain words; empty if all is well
   */
  public record Quorum(boolean inTouch, boolean leader, boolean voter, String waitingFor) {}

  /** As in {@link StoreStatus}. */
  public record Store(long diskBytes, int missingCopies, @Nullable String problem) {}

  /**
   * One of its checkers.
   *
   * @param behind it has not been through all of its input for some seconds
   * @param failures how often it has failed since it last got through its input, or {@link
   *     #FOR_GOOD}
   */
  public record Checking(Job job, boolean behind, @Nullable String problem, int failures) {
    /** It will never get through on this node. */
    public static final int FOR_GOOD = Integer.MAX_VALUE;
  }

  public @Nullable Checking checking(Job job) {
    return checkers.stream().filter(checker -> checker.job().equals(job)).findFirst().orElse(null);
  }
}
