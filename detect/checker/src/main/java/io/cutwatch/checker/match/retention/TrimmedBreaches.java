package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Gap;
import java.util.List;
import java.util.Objects;

/** What the clocks ruled out before a watch's base cannot be checked again. */
public final class TrimmedBreaches {
  private TrimmedBreaches() {}

  public static List<Gap> gapsOf(WatchContext context) {
    RunIndex run = context.run();
    Origin origin = context.origin();
    Clocks clocks = run.clocks();
    WallLimits limits = context.limits();
    if ((clocks.breaches().isEmpty() && clocks.jumps().isEmpty())
        || origin.base().isEmpty()
        || !context.usesWallClock()) {
      return List.of();
    }
    boolean armed = context.hasEnded() || context.assignment().spec().sinceMicros() != null;
    boolean oneClock =
        !armed
            && origin.base().generation() == 0
            && run.opened().stream().map(Timeline::host).distinct().count() <= 1;
    long cut = origin.base().latestWall();
    long reach =
        clocks.toleranceMicros() + (limits.hasSlack() ? Math.max(0, limits.slackMicros()) : 0);
    long since =
        Objects.requireNonNullElse(context.assignment().spec().sinceMicros(), Long.MIN_VALUE);
    return (oneClock
            ? clocks.jumpsIn(since, cut + reach)
            : clocks.breachesAndJumpsIn(since, cut + reach))
        .stream()
            .map(
                breach ->
                    Gap.trimmed(
                        Gap.WHOLE_RUN, Gap.reasonOfClocks(clocks.toleranceMicros(), breach), null))
            .distinct()
            .toList();
  }
}
