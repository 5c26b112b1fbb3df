package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.quotas.Selection.Candidate;
import io.cutwatch.checker.match.variables.Join;
import org.jspecify.annotations.Nullable;

/** Goes through the intervals of one source that may join those that a {@link Scope} forces. */
final class CandidateCursor {
  private final LastStartSearch.Goal goal;
  private final Scope scope;
  private final CandidateSources.Source source;
  private final SeekableIntervals part;
  private boolean done;

  CandidateCursor(LastStartSearch.Goal goal, Scope scope, CandidateSources.Source source) {
    this.goal = goal;
    this.scope = scope;
    this.source = source;
    part = goal.sources().intervals(source);
    part.paceBy(goal.tools().watch.shard().effort());
    Newcomer member = goal.tools().member;
    for (Candidate each : scope.forced()) {
      member.arrive(each.span().timeline, each.span().start, each.span().startWall);
      part.moveTo(Math.max(part.from(), part.lastExcluded(member)));
    }
  }

  /** Passes over the intervals that end by this time. */
  void skipThrough(long time) {
    if (time > part.from()) {
      part.moveTo(Math.min(time, source.through()));
    }
  }

  boolean isDone() {
    return done;
  }

  /** Looks at one interval, and returns it with this {@link Span} number if it is a candidate. */
  @Nullable Candidate next(int number) {
    WatchContext watch = goal.tools().watch;
    watch.shard().effort().spend((long) Join.LOOKUP_EFFORT * scope.forced().size());
    part.resume();
    if (!part.findHead() && part.isPaused()) {
      return null;
    }
    done = !part.findHead() || Sweep.Start.of(source, part).compareTo(goal.last()) >= 0;
    if (done) {
      return null;
    }
    Span span = goal.sources().span(number, part);
    Handoffs handoffs = watch.handoffs();
    handoffs.patience().begin();
    boolean tooLate =
        scope.isTooLate(source.demand(), span)
            || scope.forced().stream().anyMatch(each -> each.span().precedes(span, handoffs))
            || !goal.isNoLater(part);
    boolean fits =
        !tooLate
            && span.startWall <= span.deadline
            && !goal.isOutOfScope(span)
            && !scope.isTooEarly(source.demand(), span)
            && scope.forced().stream().allMatch(each -> span.mayOverlap(each.span(), handoffs));
    if (handoffs.patience().ranOut()) {
      return null;
    }
    done = tooLate;
    if (!done) {
      CandidateSources.pass(part);
    }
    return fits ? new Candidate(source.demand(), span) : null;
  }
}
