package io.cutwatch.server.raft;

import io.cutwatch.wire.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one node's ledger stands, for people.
 *
 * @param memberId the identity under which it votes, which is new after the loss of a disk
 * @param leader null while this node knows of none
 * @param applied the index of the last entry of the log that its view shows
 * @param stalled it has a leader, but has long applied none of its commits
 * @param waitingFor in plain words; empty if all is well
 */
public record LedgerStatus(
    Role role,
    @Nullable String memberId,
    @Nullable Address leader,
    List<Address> voters,
    long applied,
    boolean stalled,
    String waitingFor) {

  /** The part that a node plays. */
  public enum Role {
    LEADER,
    VOTER,
    /** Copies what the voters commit, and counts toward no quorum. */
    OBSERVER
  }
}
