package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Pattern;

/**
 * Says when a restart need be proposed only for the keys that it lowers, and not for all.
 *
 * <p>It also begins a new interval for each key that stays down. But if that is in a match, the one
 * before it looked like one for as long as it was open. So the instance is pending, and its next
 * sweep has the new interval. That fails if time spent dead can rule the old one out, or if it was
 * passed over as a gap. See journal/every-form.md.
 */
public final class Restarts {
  private final WatchContext watch;
  private final boolean mayBeSpared;

  public Restarts(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    WallLimits limits = watch.limits();
    mayBeSpared =
        !pattern.variables().isEmpty()
            && !pattern.hasHolds()
            && !pattern.hasGauges()
            && !watch.origin().condition().hasOnce()
            && !limits.rulesOutTheDead();
  }

  /** Whether the keys that this split lowers are to be proposed, as falls. */
  public boolean proposesFalls(Timeline process, long split) {
    Breaks breaks = process.breaks();
    return mayBeSpared
        && breaks.isRestart(split)
        && breaks.knowsAllFlags(split - 1)
        && breaks.knowsAllFlags(split);
  }

  /** Whether that is enough. */
  public boolean needsNoMore(Timeline process, long split) {
    return proposesFalls(process, split)
        && split > watch.origin().floor(process)
        && watch.run().named(process.process()).size() == 1
        && !watch.hasEnded()
        && !watch.hasLeftAnyUndecided();
  }
}
