package io.cutwatch.ledger;

import io.cutwatch.model.Act;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.Clearance;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.IdClaim;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads one node's copy of the ledger. Thread-safe; what it returns never changes. */
public interface LedgerView {
  /** A page of detections ends early, though never empty, once it is this large as stored. */
  int PAGE_BYTES = 4 << 20;

  /** How many commands this copy has applied. Copies of one version are alike. */
  long version();

  /**
   * Tells this cluster from every other. It is 0 until the first command, and never changes then.
   */
  long clusterId();

  /** The sum of the terms of all {@link Command.IfRoom} commands that were accepted. */
  long termsEverAdded();

  /** The sum of the bytes of all {@link Command.IfCatalogRoom} commands that were accepted. */
  long catalogBytesEverAdded();

  /** The runs that are not deleted, oldest first. */
  List<Run> runs();

  Optional<Run> findRun(String name);

  /** Throws a {@link BadInputException} if there is no such run. */
  Run run(String name);

  /** The version of the run's facts, which costs less than the run; 0 if there is no such run. */
  long factsVersion(String run);

  /** By run. */
  Map<String, Long> factsVersions();

  /** As {@link Run#retention}, without a look at every watch. Null too if there is no such run. */
  @Nullable Retention retention(String run);

  /** The first version of the run's facts that has all that hosts have said of their clocks. */
  long clocksVersion(String run);

  /** Cheaper than {@link #run}. Throws a {@link BadInputException} if there is no such run. */
  DetectionExtent extent(String run);

  /** The names of the runs that were deleted. They are never used again. */
  List<String> deletedRuns();

  /** The shippers that are registered and not retired, by name. */
  List<HostId> hosts();

  /** The ids of the credentials that have been revoked. */
  Set<String> revoked();

  /** The latest of each project, oldest first. */
  List<Act> acts();

  /** The project of a registered host, or empty. */
  String projectOfHost(String host);

  /** Null if there is no such run, and empty if it has no project. */
  @Nullable String projectOfRun(String run);

  /** The hosts whose lists the run needs and lacks so far; none if there is no such run. */
  List<HostId> awaitedHosts(String run);

  /**
   * The hosts that have vouched for their spools. Null if the run has only those that it named, or
   * is from before version 7.
   */
  @Nullable List<String> coveredHosts(String run);

  RunEnding ending(String run);

  /** That of a watch's arming. It is kept for only the latest few watches that were removed. */
  Optional<String> conditionOf(String run, long watchId);

  /** That of the watch which has an arming with this id, unless it or its run is gone. */
  Optional<WatchSpec> specOf(String run, long watchId);

  /** The hosts that have listed some history of the run, and have yet to ship its end. */
  List<HostId> deliveringHosts(String run);

  /** If a recent command had this id, its refusal, or the empty string if it was accepted. */
  Optional<String> outcome(UUID request);

  /** The nodes of the cluster, by name. */
  List<Member> members();

  /** The members that are handing their copies and their votes to the others. */
  Set<String> leaving();

  /** Whether a member of this name was taken out, and none has joined under it since. */
  boolean hasLeft(String node);

  /**
   * The nodes that are not members, and have found that this ledger lacks commits of theirs. A
   * member says that for itself.
   */
  List<String> strays();

  /** The members that sync far more slowly than most voters, or are far from them. */
  Set<String> slow();

  Presence presence(String member);

  /**
   * Whether a member stays, and three others that stay and are not absent could hold its copies.
   */
  boolean isReplaceable(String member);

  /** As {@code ClusterView.epoch}. */
  long epoch();

  /** As {@link Handover#round}, and far cheaper. */
  long round();

  /** It looks at every history. */
  Handover handover();

  /** How much of each history must exist, trimmed bytes included; none if there is no such run. */
  Map<Long, Long> confirmedLengths(String run);

  /** Whether a loss covers the rest of this history. */
  boolean isLost(String run, long history);

  /**
   * As {@link #confirmedLengths}, for the lost histories alone. Their losses count from there on.
   */
  Map<Long, Long> lengthsOfLost(String run);

  /** Those of these lengths whose recording would change something. */
  List<HistoryLength> unrecorded(String run, List<HistoryLength> lengths);

  /** The run's detections from sequence {@code after + 1} on, those of removed watches included. */
  List<RecordedDetection> detections(String run, long after, int limit);

  /** The watch's detections in the order of their commits, leaving out the first {@code skip}. */
  List<RecordedDetection> detections(String run, String watch, long skip, int limit);

  /**
   * Whether a detection of this instance would be dropped: it has one, the watch is gone, or two
   * histories of the run have one id.
   */
  boolean isSettled(String run, long watchId, String instance);

  /** The instance's detection under this arming. */
  Optional<RecordedDetection> detectionOf(String run, long watchId, String instance);

  /** The saved catalog of a ledger that has this run and nothing else. */
  byte[] catalogOf(String run);

  /** A page of the table's entries for a run, after a key or from the first. The last is empty. */
  List<Map.Entry<byte[], byte[]>> rowsOf(String run, byte @Nullable [] afterKey);

  /** The piece of a base that was put at this offset; null if the base is no longer kept. */
  byte @Nullable [] basePiece(String run, long base, long offset);

  /** The evidence of the first detection, from this sequence number on, that has some. */
  Optional<Evidence> evidenceFrom(String run, long sequence);

  /** How many of a watch's detections have at most this sequence number. */
  default long detectionsUpTo(String run, RunWatch watch, long sequence) {
    long low = 0;
    long high = Math.min(sequence, watch.detections());
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (detections(run, watch.name(), middle, 1).get(0).sequence() <= sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  Clearance clearance(String run);

  /**
   * The lengths of the ended histories whose hosts have discarded them, until they are forgotten.
   */
  Map<Long, Long> discardedHistories(String run);

  ForgottenHistories forgotten(String run);

  /** The ids of these committed claims under which their histories may ship nothing. */
  List<Long> takenIds(String run, List<IdClaim> claims);
}
