package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import org.agrona.collections.Long2LongHashMap;

/**
 * The restarts and gaps that a matcher has taken, each of which lowers all of a process's flags. An
 * interval that is not in a track learns of one when its key is next used, so nothing has to list
 * the keys that are held.
 */
public final class Clearings {
  private final RunIndex run;

  // Of each timeline's last one.
  private final Long2LongHashMap times = new Long2LongHashMap(0);
  private final Long2LongHashMap walls = new Long2LongHashMap(Long.MIN_VALUE);

  private long count;

  Clearings(RunIndex run) {
    this.run = run;
  }

  void add(int timeline, long time, long wall) {
    times.put(timeline, time);
    walls.put(timeline, wall);
    count++;
  }

  long count() {
    return count;
  }

  /** The time of the first after a {@link PackedPoint}, or 0. */
  public long firstAfter(long point) {
    long last = count == 0 ? 0 : times.get(PackedPoint.timeline(point));
    if (last <= PackedPoint.time(point)) {
      return 0;
    }
    Breaks breaks = run.numbered(PackedPoint.timeline(point)).breaks();
    long split = breaks.nextSplit(PackedPoint.time(point));
    while (split < last && !breaks.isRestart(split) && !breaks.isInGap(split)) {
      split = breaks.nextSplit(split);
    }
    return Math.min(split, last);
  }

  /** A wall time that is not before any of those on the point's timeline. */
  public long lastWall(long point) {
    return walls.get(PackedPoint.timeline(point));
  }

  void save(Saver out) {
    out.put(times.size());
    times.forEachLong((timeline, time) -> out.put(timeline).put(time).put(walls.get(timeline)));
    out.put(count);
  }

  void load(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      add(in.nextInt(), in.nextLong(), in.nextLong());
    }
    count = in.nextLong();
  }
}
