package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.causality.Absentees;
import io.cutwatch.checker.causality.CommonCauses;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.DoubtGaps;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The rise of a flag that a matcher is looking at, and what it rules out. */
public final class Newcomer {
  private final RunIndex run;
  private final WallLimits limits;
  private final Tracks tracks;
  private final LastMiss lastMiss;
  private final Handoffs handoffs;
  private final CommonCauses causes;
  private final DoubtGaps doubts;
  private final @Nullable Absentees absentees;
  private int process;
  private long start;
  private long wall;

  /** What the unread records of any {@code absentees} may have carried counts as heard. */
  public Newcomer(
      WatchContext watch, Tracks tracks, LastMiss lastMiss, @Nullable Absentees absentees) {
    this.lastMiss = lastMiss;
    this.tracks = tracks;
    run = watch.run();
    limits = watch.limits();
    handoffs = watch.handoffs();
    causes = new CommonCauses(run, watch.shard().effort(), handoffs);
    doubts = watch.doubtGaps();
    this.absentees = absentees;
  }

  public void arrive(Timeline timeline, long time) {
    arrive(timeline, time, limits.wallAt(timeline, time));
  }

  public void arrive(Timeline timeline, long time, long leastWall) {
    process = timeline.number();
    start = time;
    wall = leastWall;
  }

  public void arrive(Change change) {
    process = change.timeline();
    start = change.time();
    wall =
        limits.setDeadlines() && !limits.findsOutages()
            ? change.wall()
            : limits.wallAt(change.process(), start);
  }

  boolean follows(Timeline timeline, long time) {
    return follows(timeline.number(), time);
  }

  /**
   * A doubt counts as a message from all before it, once the watch may skip what doubts hide. A
   * long search says no, which only proposes an instance: deciding that can take turns.
   */
  boolean follows(int timeline, long time) {
    return isHidden(timeline, time) || handoffs.followsInTime(process, start, timeline, time);
  }

  /** As {@link Handoffs#isKnown}. */
  boolean isKnownToFollow(int timeline, long time) {
    return timeline == process
        || (time < start && handoffs.isKnown(process, start, timeline, time));
  }

  public boolean isHidden(long point) {
    return isHidden(PackedPoint.timeline(point), PackedPoint.time(point));
  }

  private boolean isHidden(int timeline, long time) {
    return mayHaveHeardOf(timeline, time)
        || (doubts.mayHideAny() && doubts.hides(process(), start, run.numbered(timeline), time));
  }

  /** For a scout, what its absentees may have carried counts as heard. */
  private boolean mayHaveHeardOf(int timeline, long time) {
    return absentees != null && absentees.mayCarry(timeline, time, process, start);
  }

  /** Whether a holder whose history is late may have let go, and said so. */
  public boolean mayHaveHeardEndOf(Timeline holder) {
    return absentees != null
        && absentees.lacks(holder.number(), start)
        && mayHaveHeardOf(holder.number(), absentees.firstLacking(holder.number()));
  }

  /** The point is a {@link PackedPoint} word, here and in the next. */
  public boolean follows(long point) {
    return follows(PackedPoint.timeline(point), PackedPoint.time(point));
  }

  /** As {@link Handoffs#plainlyFollows}. */
  public boolean plainlyFollows(long point) {
    Timeline other = run.numbered(PackedPoint.timeline(point));
    return isHidden(point)
        || handoffs.plainlyFollows(process(), start, other, PackedPoint.time(point));
  }

  /** Whoever follows the result follows all of these points, as the newcomer must. */
  long causeAfter(LongArrayList points) {
    return causes.between(points, point());
  }

  /** Whether no interval that ends with this event, or before, can be in a match with it. */
  public boolean excludes(Timeline timeline, long time) {
    return limits.excludesEnd(timeline, time, wall) || follows(timeline, time);
  }

  /** The same for an interval that began at this time, and has no known end. */
  public boolean excludesOpen(Timeline timeline, long time) {
    return isPast(limits.deadlineOfLife(timeline, time)) || mayHaveHeardEndOf(timeline);
  }

  /** False only if none of the track's intervals so far can be in a match with it. */
  public boolean mayOverlap(long track) {
    if (tracks.count(track) == 0 || tracks.isUp(track)) {
      boolean outlived = tracks.isUp(track) && isPast(deadlineOf(track));
      if (outlived) {
        missed(tracks.group(track), tracks.timeline(track).number(), tracks.lastTime(track));
      }
      return tracks.isUp(track) && !outlived && !mayHaveHeardEndOf(tracks.timeline(track));
    }
    Timeline holder = tracks.timeline(track);
    long end = tracks.lastTime(track);
    boolean excluded = isPast(deadlineOf(track)) || excludes(holder, end);
    if (excluded) {
      missed(tracks.group(track), holder.number(), end);
    }
    return !excluded;
  }

  /**
   * The newcomer came too late for this holder of a group's key, whose last change was at that
   * time.
   */
  void missed(long group, int holder, long end) {
    if (start > 0) {
      lastMiss.missed(process, start, group, holder, end);
    }
  }

  /** See {@link Deadlines}. */
  public boolean isPast(long deadline) {
    return limits.isPast(deadline, wall);
  }

  /** That of the life in which an interval began, at this {@link PackedPoint}. */
  public long deadlineOfLife(long rise) {
    return limits.deadlineOfLife(run.numbered(PackedPoint.timeline(rise)), PackedPoint.time(rise));
  }

  /** Of all of a track's intervals. It is the nearest only as far as this newcomer needs. */
  public long deadlineOf(long track) {
    if (!limits.setDeadlines()) {
      return WallLimits.UNLIMITED;
    }
    long own = tracks.deadline(track);
    return isPast(own)
        ? own
        : limits.deadlineOfLife(
            tracks.timeline(track), tracks.lastTime(track) - (tracks.isUp(track) ? 0 : 1));
  }

  public Timeline process() {
    return run.numbered(process);
  }

  int timeline() {
    return process;
  }

  /** Its start, as a {@link PackedPoint}. */
  public long point() {
    return PackedPoint.of(process, start);
  }

  public long wall() {
    return wall;
  }

  public long start() {
    return start;
  }
}
