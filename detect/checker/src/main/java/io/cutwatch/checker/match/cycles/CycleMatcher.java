package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.changes.ChangeQueue;
import io.cutwatch.checker.match.changes.EventOrder;
import io.cutwatch.checker.match.changes.MergedEvents;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Balance;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.retention.DormantMatcher;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks a watch with CYCLE. It takes changes as they are read, since it needs no causal order, and
 * sweeps whenever none is left.
 */
public final class CycleMatcher implements Matcher {
  private static final int CHANGE_EFFORT = 10;

  private final WatchContext watch;
  private final Pattern pattern;
  private final Effort effort;
  private final RingReport report;
  private ChangeQueue changes;
  private Balance balance;
  private RingFinder finder;
  private boolean isPrepared;

  public CycleMatcher(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    this.pattern = pattern;
    effort = watch.shard().effort();
    report = new RingReport(watch);
    start();
  }

  private void start() {
    Shard shard = watch.shard();
    var share = new Share(watch, pattern);
    var events =
        new MergedEvents(
            shard,
            pattern.interests(),
            pattern.interestInSplits(),
            share,
            EventOrder.asRead(shard));
    changes = new ChangeQueue(shard, events);
    balance = new Balance(watch.run(), pattern.interests(), share);
    finder = watch.limits().hasSlack() ? new LastingRings(watch) : new RememberedRings(watch);
  }

  @Override
  public boolean step(long nowNanos, Watermark watermark) {
    changes.poll();
    isPrepared = finder.prepare();
    if (!isPrepared || !takeChanges()) {
      return true;
    }
    // However long the changes took, the sweep gets on.
    for (boolean first = true; hasWork() && (first || !effort.exhausted()); first = false) {
      if (finder.isRefuted()) {
        changes.close();
        start();
        return true;
      } else if (report.isDone()) {
        report.begin(finder.sweep());
      } else if (watch.hasRoom()) {
        report.advance(finder);
      } else {
        return false;
      }
    }
    return hasWork();
  }

  /** Returns whether none is left. */
  private boolean takeChanges() {
    while (!effort.exhausted() && (changes.hasDrawn() || changes.draw())) {
      while (changes.hasDrawn()) {
        Change change = changes.take();
        effort.spend(CHANGE_EFFORT);
        balance.count(change);
        finder.take(change);
      }
    }
    return changes.isDrained();
  }

  private boolean hasWork() {
    return report.isDone() ? finder.hasWork() : !report.awaitsHistory();
  }

  @Override
  public boolean isSettled() {
    return isPrepared && changes.isDrained() && !hasWork();
  }

  @Override
  public boolean maySleep() {
    return isPrepared && changes.isDrained() && report.isDone() && finder.isIdle();
  }

  @Override
  public boolean need(TrimBounds bounds) {
    changes.poll();
    return isPrepared && changes.isDrained() && report.isDone() && finder.need(bounds);
  }

  @Override
  public @Nullable DormantMatcher dormant() {
    return maySleep() && finder.horizon.seenMicros() > watch.origin().latestStart()
        ? new DormantMatcher(watch, pattern)
        : null;
  }

  @Override
  public void rebased() {
    finder.rebased();
  }

  @Override
  public boolean hasPassed(Base base) {
    return changes.hasPassed(base);
  }

  @Override
  public @Nullable Balance balance() {
    return changes.isDrained() ? balance : null;
  }

  @Override
  public long eventsBehind() {
    return changes.eventsBehind();
  }

  @Override
  public String waitingFor() {
    return report.isDone() ? finder.waitingFor() : report.waitingFor();
  }

  @Override
  public List<KeptInterval> recentIntervals() {
    return List.of();
  }

  @Override
  public void close() {
    changes.close();
  }

  @Override
  public void save(Saver out) {
    changes.save(out);
    balance.save(out);
    finder.save(out);
    report.save(out);
  }

  @Override
  public void load(Loader in) {
    changes.load(in);
    balance.load(in);
    finder.load(in);
    report.load(in);
  }
}
