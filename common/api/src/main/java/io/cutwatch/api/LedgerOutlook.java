package io.cutwatch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the voters' logs, and so what would be given up if it were forced to go on
 * from its own.
 *
 * @param hasMajority the ledger commits, so nothing needs to be forced
 * @param waitingFor in plain words; empty if all is well
 * @param log null if the node has no voter's disk
 * @param knownCommitted the last entry that any node that answers has seen committed, or -1
 * @param otherVoters as this node last knew them
 */
public record LedgerOutlook(
    boolean hasMajority,
    String waitingFor,
    @Nullable Log log,
    long knownCommitted,
    List<Voter> otherVoters) {
  /**
   * The last entry of a log.
   *
   * @param index -1 if the log is empty or damaged
   */
  public record Log(long term, long index) {
    /** Whether Raft prefers it to the other. */
    public boolean isAheadOf(Log other) {
      return term != other.term ? term > other.term : index > other.index;
    }
  }

  /** Another voter. Its {@code log} is null if it is silent, or has lost it. */
  public record Voter(String address, boolean answers, @Nullable Log log) {}
}
