package io.cutwatch.node.checking;

import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Share;
import io.cutwatch.node.checking.WatchSizes.Size;
import io.cutwatch.node.peers.Job;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which of a job's watches have heap. A request for too many is refused, but a run that is stored
 * may have more: an earlier release took it, or the heap was larger then. Those that do not fit
 * wait until others have concluded or been removed, and so do those that another run is owed the
 * heap of. Ended armings get only what no watch needs. For the checker's thread alone.
 */
final class WatchAdmission {
  private final Job job;
  private final MemoryAccount.Grant memory;
  private final Predicate<RunWatch> givenUp;

  /** By the watch's id. */
  private final Map<Long, Size> sizes = new HashMap<>();

  private final Set<Long> admitted = new HashSet<>();
  private @Nullable List<String> roster;
  private WatchSizes sizer = new WatchSizes(null);
  private Share share = Share.WHOLE;
  private int processes;
  private int waiting;
  private List<ArmingTurns.Ended> ended = List.of();

  /** A base is made with all armings at once. */
  private long termsToTrim;

  WatchAdmission(Job job, MemoryAccount.Grant memory, Predicate<RunWatch> givenUp) {
    this.givenUp = givenUp;
    this.job = job;
    this.memory = memory;
  }

  /**
   * Admits the watches with no verdict, oldest first, then those whose verdict may change, and then
   * the rest.
   */
  void review(Run run, int histories) {
    List<String> given = run.facts().roster();
    int count = given == null ? Integer.highestOneBit(histories) : given.size();
    if (count != processes
        || (given == null) != (roster == null)
        || !share.equals(job.shareIn(run))) {
      share = job.shareIn(run);
      roster = given;
      processes = count;
      sizer = new WatchSizes(given);
      sizes.clear();
    }
    List<RunWatch> watches =
        run.watches().stream()
            .filter(givenUp.negate())
            .sorted(
                Comparator.comparing((RunWatch watch) -> !JobPlacement.needsChecking(watch))
                    .thenComparing(watch -> watch.conclusion() != null))
            .toList();
    BitSet fitting =
        memory.reserve(
            watches.stream().mapToLong(watch -> sizeOf(watch).armed()).toArray(),
            watches.stream().mapToLong(watch -> sizeOf(watch).matcherBytes()).toArray(),
            (int) watches.stream().filter(JobPlacement::needsChecking).count());
    admitted.clear();
    waiting = 0;
    for (int i = 0; i < watches.size(); i++) {
      if (fitting.get(i)) {
        admitted.add(watches.get(i).id());
      } else if (JobPlacement.needsChecking(watches.get(i))) {
        waiting++;
      }
    }
    borrowForEndedArmings(run);
    if (sizes.size() > 2 * run.watches().size()) {
      sizes.clear();
    }
  }

  private void borrowForEndedArmings(Run run) {
    ended = new ArrayList<>();
    for (RunWatch watch : run.watches()) {
      if (admits(watch) && JobPlacement.needsChecking(watch)) {
        long terms = sizeOf(watch).ended();
        for (Assignment each : Split.sharesOf(share, watch)) {
          if (each.arming().untilMicros() != null) {
            ended.add(new ArmingTurns.Ended(each, terms));
          }
        }
      }
    }
    long wanted = ended.stream().mapToLong(ArmingTurns.Ended::terms).sum();
    termsToTrim = run.isTrimming() ? wanted : 0;
    memory.borrowTerms(wanted, run.isTrimming());
  }

  private Size sizeOf(RunWatch watch) {
    return sizes.computeIfAbsent(
        watch.id(),
        id ->
            Split.sharesOf(share, watch).isEmpty()
                ? new Size(0, 0, 0)
                : sizer.of(watch.spec(), processes));
  }

  /** Those of the admitted watches that need checking. */
  List<ArmingTurns.Ended> endedArmings() {
    return ended;
  }

  /** It may change at any time. */
  long roomForEndedArmings() {
    return memory.lentTerms();
  }

  boolean admits(RunWatch watch) {
    return admitted.contains(watch.id());
  }

  /**
   * Whether a snapshot with these armings fits: no watch in it must wait, and its ended armings
   * have room.
   */
  boolean admitsAll(Run run, Collection<Long> armingIds) {
    Set<Long> saved = Set.copyOf(armingIds);
    LongSummaryStatistics terms =
        ended.stream()
            .filter(each -> saved.contains(each.share().arming().id()))
            .mapToLong(ArmingTurns.Ended::terms)
            .summaryStatistics();
    return terms.getSum() - Math.max(0, terms.getMax()) <= roomForEndedArmings()
        && run.watches().stream().allMatch(watch -> admits(watch) || !saved.contains(watch.id()));
  }

  boolean hasWaitingWatch() {
    return waiting > 0;
  }

  /** For {@code status}; null if nothing waits. */
  @Nullable String problem() {
    if (waiting > 0) {
      return waiting + " of its watches wait for memory: remove some, or raise CUTWATCH_NODE_HEAP";
    }
    return ended.size() > 1 && termsToTrim > roomForEndedArmings()
        ? "trimming waits for memory for its earlier armings: remove a re-armed watch and add it"
            + " again with \"since\", or raise CUTWATCH_NODE_HEAP"
        : null;
  }
}
