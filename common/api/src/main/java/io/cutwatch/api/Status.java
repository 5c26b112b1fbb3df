package io.cutwatch.api;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.Holdup;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cluster's health as one node sees it. It is advice for people, and decides no verdict. */
public record Status(List<Node> nodes, List<Host> hosts, List<Run> runs, Placement placement) {
  /** Empty if all is well. The most pressing come first. */
  public List<Concern> concerns() {
    return Concern.allOf(this);
  }

  /**
   * Where the copies are.
   *
   * @param zones the nodes of each zone that is named
   * @param absent nodes that have been silent for so long that others hold their copies
   * @param groups those that have history
   * @param survivesZoneLoss null if no node names a zone
   * @param zoneRisks why it would not, in plain words
   */
  public record Placement(
      Map<String, List<String>> zones,
      List<String> absent,
      List<Group> groups,
      @Nullable Boolean survivesZoneLoss,
      List<String> zoneRisks) {}

  /**
   * Histories that are kept together.
   *
   * @param holders the nodes on which they belong
   * @param standIns other nodes that have some of their bytes, until the holders have taken those
   */
  public record Group(int group, List<String> holders, List<String> standIns) {}

  /**
   * A member of the cluster. One that is not {@code up} has 0 for every figure.
   *
   * @param commit that of its code, as {@code --version} gives it; null if it has not answered
   * @param voter it answers, and counts toward the ledger's majority
   * @param slow it syncs far more slowly than most voters, or is far from them
   * @param diskUsedBytes by histories
   * @param checkerDiskBytes by its checkers' scratch files and snapshots
   * @param diskFullSeconds until its disk is full at the present rate; null if it is not filling
   * @param missingCopies histories of which it should hold more than it does
   * @param problems what is wrong with it, in plain words
   */
  public record Node(
      String address,
      @Nullable String commit,
      boolean up,
      boolean leader,
      boolean voter,
      boolean slow,
      long diskUsedBytes,
      long checkerDiskBytes,
      long diskFreeBytes,
      @Nullable Long diskFullSeconds,
      long heapUsedBytes,
      long missingCopies,
      List<Job> jobs,
      List<String> problems) {}

  /**
   * What a node does for a run.
   *
   * @param part {@code whole}, or for a spread run a share, such as {@code share-2/8}
   * @param behind it has not been through all of its input for some seconds
   */
  public record Job(String run, String part, boolean behind) {}

  /**
   * An application host.
   *
   * @param connected every spool under its name has a shipper that is connected
   * @param spoolBytes what waits in its spools to be confirmed, as far as connected shippers say
   * @param problem why some spools are not shipped
   * @param clock null while it is not measured
   */
  public record Host(
      String name,
      @Nullable String project,
      boolean connected,
      long spoolBytes,
      @Nullable String problem,
      @Nullable Clock clock) {}

  /**
   * How far a host's wall clock is ahead of a node's, give or take the error. Only the differences
   * between hosts matter.
   */
  public record Clock(String node, long offsetMicros, long errorMicros) {}

  /**
   * A run that is being checked.
   *
   * @param spread 1 if each of its checkers has all of it; else its number of shares
   * @param offRoster processes that have a history, though the roster lacks them
   * @param retention null if the run is never trimmed
   * @param behind null if its checking keeps up
   */
  public record Run(
      String name,
      boolean finished,
      int spread,
      List<Share> shares,
      List<Watch> watches,
      List<Process> processes,
      List<String> offRoster,
      @Nullable Retention retention,
      Clocks clocks,
      @Nullable Behind behind) {}

  /** As in {@link Holdup}. */
  public record Behind(Holdup.Cause cause, List<String> names, long millis, String advice) {}

  /**
   * Where a share of a run is checked.
   *
   * @param part as in {@link Job}
   * @param donor the share that still checks all of this one too, while this is split from it
   * @param racers the nodes that should check it, the first racer first
   * @param checkers those that do, with any that have stepped in or are handing it over
   * @param keeper the node that has a snapshot from which to step in; null if none has
   * @param snapshotAgeMillis how long ago the keeper got that
   */
  public record Share(
      String part,
      @Nullable String donor,
      List<String> racers,
      List<String> checkers,
      @Nullable String keeper,
      @Nullable Long snapshotAgeMillis) {}

  /**
   * How the trimming of a run stands.
   *
   * @param trimmedMicros the latest wall time in the trimmed history; null if there is none
   * @param holds what keeps history that would otherwise be on its way out, oldest first
   * @param cost null unless there is a hold
   */
  public record Retention(
      long retainMillis,
      long trimmedBytes,
      @Nullable Long trimmedMicros,
      List<Hold> holds,
      @Nullable HoldCost cost) {}

  /**
   * What it costs that a run is not trimmed. The bytes are of one copy.
   *
   * @param bytesPerSecond the run's mean so far
   * @param diskFullSeconds the least of any node; null if no disk is seen to fill
   */
  public record HoldCost(long keptBytes, long bytesPerSecond, @Nullable Long diskFullSeconds) {}

  /** Something that needs all history since this wall time, in plain words. */
  public record Hold(String reason, long sinceMicros) {}

  /**
   * A watch, on the checker that is furthest along with it.
   *
   * @param checkers the nodes that are checking it
   * @param lagBytes confirmed history that it has yet to be checked against
   * @param waitingFor in plain words; empty if nothing in particular
   */
  public record Watch(
      String name, List<String> checkers, long lagBytes, String waitingFor, long detections) {}

  /**
   * A history of a process.
   *
   * @param lagMillis how long ago the process was last known to have no more history than is
   *     confirmed; null if that is not known
   */
  @SuppressWarnings("JavaLangClash") // Always written Status.Process.
  public record Process(
      String name, String history, int group, long confirmedBytes, @Nullable Long lagMillis) {}
}
