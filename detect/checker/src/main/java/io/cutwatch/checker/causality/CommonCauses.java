package io.cutwatch.checker.causality;

import static io.cutwatch.checker.index.PackedPoint.time;
import static io.cutwatch.checker.index.PackedPoint.timeline;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import org.agrona.collections.LongArrayList;

/**
 * Finds where the news of many points came together on its way to a later one, as at a coordinator
 * that had waited for all. Whoever else hears from there follows them all too. Every point here is
 * a {@link PackedPoint} word.
 */
public final class CommonCauses {
  private static final int MAX_HOPS = 4;
  private static final int POINTS_PER_HOP = 4;
  private static final int RECEIVES_PER_HOP = 8;
  private static final int HOP_EFFORT = 50;

  private final RunIndex run;
  private final Effort effort;
  private final Handoffs handoffs;
  private final Receives receives;

  /** Each is in the past of the one before. */
  private final long[] causes = new long[1 + MAX_HOPS];

  public CommonCauses(RunIndex run, Effort effort, Handoffs handoffs) {
    this.run = run;
    this.effort = effort;
    this.handoffs = handoffs;
    receives = new Receives(run);
  }

  /** An early point from which messages are shown to go back to all of these; or else the later. */
  public long between(LongArrayList points, long later) {
    long latest = points.getLong(0);
    for (int i = 1; i < points.size(); i++) {
      latest = time(points.getLong(i)) > time(latest) ? points.getLong(i) : latest;
    }
    int next = 0;
    while (next < points.size() && follows(latest, points.getLong(next))) {
      next++;
    }
    if (next == points.size()) {
      return latest;
    }
    causes[0] = later;
    int hops = traceBack(Math.min(MAX_HOPS, 1 + points.size() / POINTS_PER_HOP), time(latest));
    for (hops = firstToFollow(hops, latest); next < points.size(); next++) {
      hops = firstToFollow(hops, points.getLong(next));
    }
    return causes[hops];
  }

  private int firstToFollow(int mostHops, long point) {
    int hops = mostHops;
    while (hops > 0 && !follows(causes[hops], point)) {
      hops--;
    }
    return hops;
  }

  private int traceBack(int mostHops, long floor) {
    int hops = 0;
    for (long cause; hops < mostHops && (cause = lastCause(causes[hops], floor)) != 0; ) {
      causes[++hops] = cause;
    }
    return hops;
  }

  /** What it last heard of that is no earlier than the floor, or 0. */
  private long lastCause(long point, long floor) {
    if (time(point) <= floor || !run.frontier().isDirect(timeline(point))) {
      return 0;
    }
    effort.spend(HOP_EFFORT);
    receives.read(timeline(point), floor, time(point), RECEIVES_PER_HOP);
    for (int i = 0; i < receives.size(); i++) {
      long heard = receives.heard(i);
      if (time(heard) >= floor && time(heard) <= run.frontier().known(timeline(heard))) {
        return heard;
      }
    }
    return 0;
  }

  private boolean follows(long later, long earlier) {
    return handoffs.plainlyFollows(
        run.numbered(timeline(later)), time(later), run.numbered(timeline(earlier)), time(earlier));
  }
}
