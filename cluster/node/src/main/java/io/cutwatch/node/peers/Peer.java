package io.cutwatch.node.peers;

import io.cutwatch.api.Timing;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.model.Insight;
import io.cutwatch.model.Share;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Extent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one node can say from its own state, without asking any other. It throws if it cannot. */
public interface Peer {
  /**
   * A history as far as this node has it. A stand-in has only bytes behind a hole, and no name.
   *
   * @param checkedLength how far the node's checkers may have read it, wherever it is stored
   */
  record Held(
      long history,
      String process,
      long length,
      long aliveMicros,
      List<Extent> behindHoles,
      long checkedLength) {
    public Held(long history, String process, long length, long aliveMicros) {
      this(history, process, length, aliveMicros, List.of(), 0);
    }

    public static Map<Long, Long> lengthsOf(List<Held> histories) {
      return histories.stream().collect(Collectors.toMap(Held::history, Held::length));
    }
  }

  /**
   * What only a status needs, and costs too much for {@link #health}.
   *
   * @param hosts the shippers that are connected to it
   * @param blindSpots what its store has not been able to look at
   * @param missingCopies as in its health, and those that only the ledger's lengths show
   * @param unfillable some of them, with a hole that no other store has offered to fill
   * @param storedGroups those of which its store has bytes
   * @param wholeGroups those of which it has all that the ledger has recorded
   * @param checkerDiskBytes its checkers' scratch files and snapshots
   * @param diskFullSeconds when its disk will be full at the present rate; null if not for long
   * @param commit that of the code which it runs
   */
  record Inventory(
      List<StoreStatus.Host> hosts,
      StoreStatus.BlindSpots blindSpots,
      int missingCopies,
      List<StoreStatus.Lack> unfillable,
      Set<Integer> storedGroups,
      Set<Integer> wholeGroups,
      long checkerDiskBytes,
      @Nullable Long diskFullSeconds,
      String commit) {}

  /**
   * What a {@link Survey} is to go by.
   *
   * @param base the number of the newest one
   * @param lastWatchId later armings are left out
   * @param goneAfterMicros nothing is kept for a process that the checker has known to be dead for
   *     so long
   * @param leastForgotten fewer processes are not worth forgetting
   */
  record SurveyTerms(long base, long lastWatchId, long goneAfterMicros, int leastForgotten) {}

  /**
   * What a checker with this share of these watches still needs. All that this rests on is
   * committed.
   */
  record Survey(Share share, Map<String, Long> watchIds, Needs needs) {
    public static final Duration PATIENCE = Duration.ofSeconds(60);
  }

  /**
   * What a node does about a run's retention.
   *
   * @param holds what holds trimming back, if it made the last try at a base
   * @param working it is making a base or taking evidence, and has lately got further
   */
  record Upkeep(List<Needs.Hold> holds, boolean working) {
    public static final Upkeep NONE = new Upkeep(List.of(), false);
  }

  /** What the node has of a job's checker, from the most to the least ready for a question. */
  enum Index {
    OPEN,
    BEHIND,
    /** Behind, and with no snapshot yet. */
    STARTING,
    SAVED,
    NONE
  }

  /** Small, whatever the cluster's size, since nodes keep asking each other for it. */
  NodeHealth health();

  Inventory inventory();

  Index index(Job job);

  /** Opens the job's checker if it must: from its snapshot or, with none, from nothing. */
  Insight explain(Job job, Question question);

  /** {@code insight} is null if the detection's history has been trimmed. */
  record Explained(long detection, @Nullable Insight insight) {}

  /**
   * As {@link #explain}, for each of these detections in turn. It answers for as many as it has
   * time for, waits longer for the first, and throws if that is none.
   */
  List<Explained> explainAll(Job job, List<Long> detections);

  /** A fresh snapshot of the job's checker, if the node has that open. */
  Offer offer(Job job);

  SnapshotSource snapshots();

  /** Null unless the node has a checker of the job that goes by the base, and can say in time. */
  @Nullable Survey survey(Job job, SurveyTerms terms);

  /** Empty if the node is not checking the run. */
  List<WatchProgress> progress(String run);

  List<Timing> timings(String run);

  List<Held> histories(String run);

  List<Copy> copies(String run);

  Upkeep upkeep(String run);

  byte[] read(String run, long history, long offset, int length);
}
