package io.cutwatch.wire;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.Pause;
import io.cutwatch.model.Projects;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What stores and shippers need to know of the ledger.
 *
 * @param cluster the same on every node of one cluster, and different between clusters
 * @param version of two views, the one with the higher version is the newer, unless the cluster was
 *     restored from a backup
 * @param epoch rises whenever groups may come to belong on other members
 * @param runs deleted runs included; a run that is not listed has not started yet
 * @param hosts those that are registered
 */
public record ClusterView(
    String cluster,
    long version,
    long epoch,
    List<Member> members,
    List<Run> runs,
    List<HostId> hosts) {
  public ClusterView(String cluster, long version, List<Member> members, List<Run> runs) {
    this(cluster, version, 0, members, runs, List.of());
  }

  /** Whether they differ in nothing but the version. */
  public boolean saysTheSameAs(@Nullable ClusterView other) {
    return other != null
        && epoch == other.epoch
        && members.equals(other.members)
        && runs.equals(other.runs)
        && hosts.equals(other.hosts);
  }

  /**
   * A node, and where its store listens.
   *
   * @param leaving no group belongs on it any more, but the others still fetch from it
   * @param absent it has been silent for so long that its groups belong on others for now
   * @param zone its failure domain, or empty
   */
  public record Member(String id, Address store, boolean leaving, boolean absent, String zone) {
    public Member(String id, Address store, boolean leaving) {
      this(id, store, leaving, false, "");
    }

    public Member(String id, Address store) {
      this(id, store, false);
    }

    public Member present() {
      return new Member(id, store, leaving, false, zone);
    }
  }

  /**
   * A run, and the hosts that have yet to list their histories since it finished.
   *
   * @param startedMicros tells it from a namesake that a restore has undone
   * @param deliveringHosts have listed some history, and have yet to ship its end
   * @param rollCall the number of the latest, which each host answers once, or 0
   */
  public record Run(
      String name,
      RunState state,
      List<HostId> awaitedHosts,
      long startedMicros,
      List<HostId> deliveringHosts,
      long clockToleranceMicros,
      long rollCall,
      String project,
      int delayBudgetMillis,
      Clearance clearance,
      @Nullable Pause pause) {
    /** The ledger keeps only the name of a deleted run. */
    public static final long UNKNOWN_START = 0;

    public Run(String name, RunState state, List<HostId> awaitedHosts) {
      this(name, state, awaitedHosts, UNKNOWN_START);
    }

    public Run(String name, RunState state, List<HostId> awaitedHosts, long startedMicros) {
      this(
          name,
          state,
          awaitedHosts,
          startedMicros,
          List.of(),
          Clocks.DEFAULT_TOLERANCE_MICROS,
          0,
          Projects.NONE,
          DelayBudget.DEFAULT_MILLIS,
          Clearance.NONE,
          null);
    }

    /** Whether a later view can have this in its place, with no restore in between. */
    public boolean canBecome(@Nullable Run later) {
      return later != null
          && later.state.compareTo(state) >= 0
          && (later.state == RunState.DELETED || later.startedMicros == startedMicros);
    }
  }

  /** The stages of a run. Their order is part of the protocol. */
  public enum RunState {
    RUNNING,
    FINISHED,
    DELETED
  }
}
