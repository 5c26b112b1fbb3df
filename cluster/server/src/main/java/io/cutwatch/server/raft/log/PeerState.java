package io.cutwatch.server.raft.log;

import io.cutwatch.wire.Address;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the others about itself.
 *
 * @param group the cluster that it belongs to, if it knows one
 * @param id empty if it has no identity
 * @param last the end of its log, which an observer has only if its disk was found to be old
 * @param durable a committed entry that is safely on its disk
 * @param seen by id, the highest {@code durable} that it has heard from each voter
 * @param acknowledged by id, how much of the log each voter has confirmed to it; null unless it
 *     leads
 */
public record PeerState(
    Address address,
    @Nullable UUID group,
    String id,
    Standing standing,
    long term,
    Position last,
    Sighting durable,
    Voters voters,
    Map<String, Sighting> seen,
    @Nullable Map<String, Long> acknowledged) {

  public enum Standing {
    /** Has an empty disk, and waits for the other founders. */
    FOUNDING,
    /** Has restarted with a disk that may be good, and does not vote yet. */
    RETURNING,
    VOTING,
    /** Has no disk with which it could vote. */
    OBSERVING
  }

  public boolean leads() {
    return acknowledged != null;
  }

  /** Of its term, and of all that it has seen. */
  public long latestEra() {
    return seen.values().stream().mapToLong(Sighting::era).reduce(Eras.of(term), Math::max);
  }

  /** It has a log with which it does not vote, and which it has not given up. */
  public boolean hasUnjudgedLog() {
    return standing != Standing.VOTING && !last.equals(Position.NONE);
  }

  public boolean hasUsableDisk() {
    return standing == Standing.RETURNING || standing == Standing.VOTING;
  }
}
