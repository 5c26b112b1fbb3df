package io.cutwatch.wire;

import java.util.List;

/**
 * What stores and shippers need to know of the ledger.
 *
 * @param cluster the same on every node of one cluster, and different between clusters
 * @param version of two views, the one with the higher version is the newer
 * @param runs deleted runs included; a run that is not listed has not started yet
 */
public record ClusterView(String cluster, long version, List<Member> members, List<Run> runs) {
  /**
   * A node, and where its store listens.
   *
   * @param leaving no group belongs on it any more, but the others still fetch from it
   */
  public record Member(String id, Address store, boolean leaving) {
    public Member(String id, Address store) {
      this(id, store, false);
    }
  }

  /** A run, and the hosts that have yet to list their histories since it finished. */
  public record Run(String name, RunState state, List<String> awaitedHosts) {}

  /** The stages of a run. Their order is part of the protocol. */
  public enum RunState {
    RUNNING,
    FINISHED,
    DELETED
  }
}
