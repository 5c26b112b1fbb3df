package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.causality.Absentees;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where a scout set out. It passes over the pairs that late history leaves open, so an instance
 * that it proposes may have an earlier match that it did not. The elimination must go back to here.
 */
public final class Outset {
  private final WatchContext watch;

  /** By timeline: every match whose starts are all by these times had been proposed. */
  private long[] through = {};

  Outset(WatchContext watch) {
    this.watch = watch;
  }

  /** False for a watch itself, which passes over nothing. */
  public boolean isOfAScout() {
    return watch.shard().absentees() != null;
  }

  /** Whether a scout leaves an instance that waits for this history to its watch. */
  public boolean leavesToWatch(@Nullable Timeline awaited) {
    Absentees absentees = watch.shard().absentees();
    return absentees != null && awaited != null && absentees.includes(awaited);
  }

  /** The same for a proof, which each step of the history's return would otherwise try again. */
  boolean leavesProofToWatch(@Nullable Timeline awaited) {
    Absentees absentees = watch.shard().absentees();
    return absentees != null && absentees.haveChanged() && leavesToWatch(awaited);
  }

  /** For each part, a time by which no interval had ended that matches a start since the outset. */
  long[] placesOf(List<TrackedIntervals> parts) {
    long[] places = parts.stream().mapToLong(this::timeOf).toArray();
    for (TrackedIntervals first : parts) {
      first.moveTo(timeOf(first));
      Timeline process = first.timeline();
      long start = first.findHead() ? first.start() : timeOf(first);
      long wall = watch.limits().wallAt(process, start);
      for (int i = 0; i < places.length; i++) {
        Timeline other = parts.get(i).timeline();
        LongPredicate excluded =
            end ->
                watch.limits().excludesEnd(other, end, wall)
                    || watch.handoffs().follows(process, start, other, end);
        places[i] = Math.min(places[i], parts.get(i).lastChange(excluded));
      }
    }
    return places;
  }

  public long timeOf(Intervals part) {
    int timeline = part.timeline().number();
    return timeline < through.length ? through[timeline] : 0;
  }

  void save(Saver out) {
    out.put(through, through.length);
  }

  /** A scout that is given its watch's state sets out from there. */
  void load(Loader in, ToLongFunction<Timeline> indexedThrough) {
    through = in.nextLongs();
    if (through.length == 0 && isOfAScout()) {
      through = watch.run().all().stream().mapToLong(indexedThrough).toArray();
    }
  }
}
