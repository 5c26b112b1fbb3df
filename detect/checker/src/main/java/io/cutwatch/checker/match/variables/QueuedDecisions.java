package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.function.LongConsumer;

/** Keeps the instances that must wait as {@link PendingInstances}, in {@link RetryQueues}. */
public abstract class QueuedDecisions implements Decisions {
  protected static final int INSTANCE_EFFORT = 40;

  protected final WatchContext watch;
  protected final Effort effort;
  protected final Pattern pattern;
  protected final Share share;
  protected final Outset outset;
  protected final PendingInstances pendingInstances;
  protected final RetryQueues retries;

  /** {@code shard} is that of the index, whose tracks link to pending instances. */
  protected QueuedDecisions(WatchContext watch, Shard shard, Pattern pattern, Outset outset) {
    this.watch = watch;
    this.pattern = pattern;
    this.outset = outset;
    effort = watch.shard().effort();
    share = new Share(watch, pattern);
    pendingInstances = new PendingInstances(shard, pattern);
    retries = new RetryQueues(shard);
  }

  protected abstract void retry(long pendingInstance);

  @Override
  public final boolean retry() {
    while (!effort.exhausted() && watch.hasRoom()) {
      long pendingInstance = retries.next();
      if (pendingInstance == NULL) {
        return false;
      }
      visit(pendingInstance, this::retry);
    }
    return effort.exhausted();
  }

  /** Those that wait for a fall are left out. Returns false if the effort ran out first. */
  protected final boolean forEachQueued(LongConsumer action) {
    return retries.allQueuedMatch(
        pendingInstance -> {
          visit(pendingInstance, action);
          return !effort.exhausted();
        });
  }

  private void visit(long entry, LongConsumer action) {
    effort.spend(INSTANCE_EFFORT);
    if (pendingInstances.isPending(entry)) {
      action.accept(entry);
    }
  }

  @Override
  public final RetryQueues retries() {
    return retries;
  }

  @Override
  public final boolean isPending(Instance instance) {
    return pendingInstances.isPending(pendingInstances.find(instance));
  }

  @Override
  public final boolean isIdle() {
    return retries.allQueuedMatch(pendingInstance -> !pendingInstances.isPending(pendingInstance));
  }

  @Override
  public void save(Saver out) {
    pendingInstances.save(out);
    retries.save(out);
  }

  @Override
  public void load(Loader in) {
    pendingInstances.load(in);
    retries.load(in);
  }
}
