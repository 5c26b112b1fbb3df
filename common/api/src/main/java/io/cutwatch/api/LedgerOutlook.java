package io.cutwatch.api;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the voters' logs, and so what would be given up if it were forced to go on
 * from its own.
 *
 * @param address the name by which the other nodes reach this one
 * @param hasMajority the ledger commits, so nothing needs to be forced
 * @param waitingFor in plain words; empty if all is well
 * @param log null if the node has no voter's disk
 * @param knownCommitted the last entry that any node that answers has seen committed, or -1
 * @param nextEra later than any era that it or a node that answers knows of
 * @param otherVoters as this node last knew them
 */
public record LedgerOutlook(
    String address,
    boolean hasMajority,
    String waitingFor,
    @Nullable Log log,
    long knownCommitted,
    long nextEra,
    List<Voter> otherVoters) {
  /** In place of an era: the forced node chooses one. */
  public static final long ANY_ERA = 0;

  /** The era in which these nodes go on if they are forced together. */
  public static long eraOf(Collection<LedgerOutlook> nodes) {
    return nodes.stream().mapToLong(LedgerOutlook::nextEra).max().orElse(ANY_ERA);
  }

  /** The node from whose log these nodes go on if they are forced together, if any has a log. */
  public static Optional<LedgerOutlook> best(Collection<LedgerOutlook> nodes) {
    return nodes.stream()
        .filter(node -> node.log != null)
        .min(
            Comparator.comparing(LedgerOutlook::log, Log.ORDER.reversed())
                .thenComparing(LedgerOutlook::address));
  }

  /**
   * The last entry of a log.
   *
   * @param index -1 if the log is empty or damaged
   */
  public record Log(long term, long index) {
    private static final Comparator<Log> ORDER =
        Comparator.comparingLong(Log::term).thenComparingLong(Log::index);

    /** Whether Raft prefers it to the other. */
    public boolean isAheadOf(Log other) {
      return ORDER.compare(this, other) > 0;
    }
  }

  /** Another voter. Its {@code log} is null if it is silent, or has lost it. */
  public record Voter(String address, boolean answers, @Nullable Log log) {}
}
