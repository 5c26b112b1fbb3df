package io.cutwatch.node.checking;

import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.node.peers.Job;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of a job's watches have heap. A request for too many is refused, but a run that is stored
 * may have more: an earlier release took it, or the heap was larger then. Those that do not fit
 * wait until others have concluded or been removed. For the checker's thread alone.
 */
final class WatchAdmission {
  private final Job job;
  private final MemoryAccount.Grant memory;

  /** By the watch's id. */
  private final Map<Long, Long> sizes = new HashMap<>();

  private final Set<Long> admitted = new HashSet<>();
  private @Nullable List<String> roster;
  private WatchSizes sizer = new WatchSizes(null);
  private int processes;
  private int waiting;

  WatchAdmission(Job job, MemoryAccount.Grant memory) {
    this.job = job;
    this.memory = memory;
  }

  /** Admits the watches that need checking, oldest first, and then those that have concluded. */
  void review(Run run, int histories) {
    List<String> given = run.facts().roster();
    int count = given == null ? Integer.highestOneBit(histories) : given.size();
    if (count != processes || (given == null) != (roster == null)) {
      roster = given;
      processes = count;
      sizer = new WatchSizes(given);
      sizes.clear();
    }
    List<RunWatch> watches =
        run.watches().stream()
            .sorted(Comparator.comparing(watch -> !JobPlacement.needsChecking(watch)))
            .toList();
    BitSet fitting = memory.reserveTerms(watches.stream().mapToLong(this::sizeOf).toArray());
    admitted.clear();
    waiting = 0;
    for (int i = 0; i < watches.size(); i++) {
      if (fitting.get(i)) {
        admitted.add(watches.get(i).id());
      } else if (JobPlacement.needsChecking(watches.get(i))) {
        waiting++;
      }
    }
    if (sizes.size() > 2 * run.watches().size()) {
      sizes.clear();
    }
  }

  private long sizeOf(RunWatch watch) {
    return sizes.computeIfAbsent(
        watch.id(),
        id ->
            Split.sharesOf(job, watch).isEmpty()
                ? 0
                : sizer.of(watch.spec(), processes)
                    + ArmingSizes.of(watch.earlier().size(), watch.spec(), sizer, processes));
  }

  boolean admits(RunWatch watch) {
    return admitted.contains(watch.id());
  }

  /** Whether a snapshot with these armings has none of a watch that must wait. */
  boolean admitsAll(Run run, Collection<Long> armingIds) {
    Set<Long> saved = Set.copyOf(armingIds);
    return run.watches().stream().allMatch(watch -> admits(watch) || !saved.contains(watch.id()));
  }

  /** For {@code status}; null if no watch waits. */
  @Nullable String problem() {
    return waiting == 0
        ? null
        : waiting + " of its watches wait for memory: remove some, or raise CUTWATCH_NODE_HEAP";
  }
}
