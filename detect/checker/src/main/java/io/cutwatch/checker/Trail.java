package io.cutwatch.checker;

import io.cutwatch.checker.index.Recall;
import io.cutwatch.checker.index.RunIndex;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides when the shards that another checker leads have their turns: in long <em>rounds</em>,
 * which cost less, and only in time that is left over. By then the other has committed their
 * matches, so none is proved twice. They sit a burst out for as long as the index can keep its
 * pages. See journal/leading-half.md.
 */
final class Trail {
  /** Every second tick. A failure of the other checker adds about this much to the delay. */
  private static final long ROUND_NANOS = 80_000_000;

  /** A round waits so long after the latest history, for the other's matches to be committed. */
  private static final long LAG_NANOS = 15_000_000;

  /** By now those matches are old, so any pause will do. */
  private static final long OVERDUE_NANOS = 2 * ROUND_NANOS;

  /** A longer backlog is no burst. */
  private static final long LONGEST_NANOS = 3_000_000_000L;

  private final RunIndex run;
  private final List<ShardTask> shards;
  private Lead lead = Lead.ALL;
  private BooleanSupplier inputIsDue = () -> false;

  /** The trailing shards have yet to go through some history. */
  private boolean isBehind;

  private long behindSinceNanos;
  private long pageBytesWhenLevel;
  private long roundEndNanos;

  /** When the leading shards last had work. */
  private long ledNanos;

  private long version = -1;

  /** The trailing shards got too far behind, and go with the others until all are level. */
  private boolean isOverrun;

  private boolean isOverdue;
  private boolean inRound;

  Trail(RunIndex run, List<ShardTask> shards) {
    this.run = run;
    this.shards = shards;
  }

  void lead(Lead latest, BooleanSupplier interruption) {
    lead = latest;
    inputIsDue = interruption;
  }

  /** Call after a step's reading. Tells each shard what part it has in the step. */
  void beforeTurns(long nowNanos) {
    boolean leads = version != run.version() || hasLeadingWork();
    ledNanos = leads ? nowNanos : ledNanos;
    behindSinceNanos = isBehind ? behindSinceNanos : nowNanos;
    isBehind |= version != run.version();
    version = run.version();

    long behindNanos = nowNanos - behindSinceNanos;
    boolean leadsAll = lead == Lead.ALL || run.facts().finished();
    isOverrun |= !leadsAll && (behindNanos > LONGEST_NANOS || !run.keepPages(pageBytesWhenLevel));
    isOverdue = behindNanos >= OVERDUE_NANOS;
    boolean isDue =
        Math.abs(nowNanos - roundEndNanos) >= ROUND_NANOS && nowNanos - ledNanos >= LAG_NANOS;
    inRound = !leadsAll && !isOverrun && !leads && (!isBehind || isDue || isOverdue);
    for (int i = 0; i < shards.size(); i++) {
      shards.get(i).prepare(nowNanos, leadsAll || isOverrun || lead.includes(i), inRound);
    }
  }

  void interruptBy(Recall recall) {
    if (inRound) {
      recall.soundWhile(inputIsDue);
    }
  }

  /** Returns whether there is more to do at once. */
  boolean afterTurns(long nowNanos) {
    boolean wasBehind = isBehind;
    isBehind = shards.stream().anyMatch(shard -> shard.trails() && shard.isBusy());
    if (!isBehind) {
      roundEndNanos = wasBehind ? nowNanos : roundEndNanos;
      pageBytesWhenLevel = run.pageBytesWritten();
      isOverrun &= hasLeadingWork();
    }
    return hasLeadingWork() || (isBehind && (inRound || isOverdue));
  }

  boolean hasLeadingWork() {
    return run.hasBacklog() || shards.stream().anyMatch(shard -> !shard.trails() && shard.isBusy());
  }

  boolean hasTime() {
    return inRound && !isOverdue;
  }
}
