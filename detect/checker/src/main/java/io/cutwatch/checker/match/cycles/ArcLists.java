package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.match.cycles.Arcs.EARLIER;
import static io.cutwatch.checker.match.cycles.Arcs.LATER;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RadixSort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** Each process's arcs in the order of their starts, and how far the sweep has taken them. */
final class ArcLists {
  private final RunIndex run;
  private final Arcs arcs;
  private final Effort effort;

  // By timeline.
  private long[] last = {};
  private long[] firstUnswept = {};

  /** No arc that is left to sweep starts before this. */
  private long leastWall = Long.MAX_VALUE;

  ArcLists(Shard shard, Arcs arcs) {
    run = shard.run();
    effort = shard.effort();
    this.arcs = arcs;
  }

  void append(int timeline, long arc) {
    if (timeline >= last.length) {
      last = Arrays.copyOf(last, timeline + timeline / 2 + 1);
      firstUnswept = Arrays.copyOf(firstUnswept, last.length);
    }
    arcs.set(arc, EARLIER, last[timeline]);
    arcs.set(arc, LATER, NULL);
    if (last[timeline] != NULL) {
      arcs.set(last[timeline], LATER, arc);
    }
    last[timeline] = arc;
    if (firstUnswept[timeline] == NULL) {
      sweepFrom(timeline, arc);
    }
  }

  private void sweepFrom(int timeline, long arc) {
    firstUnswept[timeline] = arc;
    leastWall = Math.min(leastWall, arcs.wall(arc));
  }

  void remove(int timeline, long arc) {
    long earlier = arcs.get(arc, EARLIER);
    long later = arcs.get(arc, LATER);
    if (earlier != NULL) {
      arcs.set(earlier, LATER, later);
    }
    if (later != NULL) {
      arcs.set(later, EARLIER, earlier);
    } else {
      last[timeline] = earlier;
    }
    if (firstUnswept[timeline] == arc) {
      firstUnswept[timeline] = later;
    }
  }

  /** No timeline with an arc has this number, or a higher one. */
  int timelines() {
    return last.length;
  }

  long last(int timeline) {
    return timeline < last.length ? last[timeline] : NULL;
  }

  long firstUnswept(int timeline) {
    return timeline < last.length ? firstUnswept[timeline] : NULL;
  }

  /** {@link Long#MAX_VALUE} if no arc is left to sweep. */
  long leastWall() {
    return leastWall;
  }

  /** Has the sweep take the arcs again that start at this time or later. */
  void rewind(long wall) {
    for (int timeline = 0; timeline < last.length; timeline++) {
      long first = firstUnswept[timeline];
      long arc = first == NULL ? last[timeline] : arcs.get(first, EARLIER);
      for (; arc != NULL && arcs.wall(arc) >= wall; arc = arcs.get(arc, EARLIER)) {
        sweepFrom(timeline, arc);
      }
    }
  }

  /** Puts arcs that were appended out of order into it. None may have been swept. */
  void sort(int timeline) {
    var all = new LongArrayList();
    for (long arc = last(timeline); arc != NULL; arc = arcs.get(arc, EARLIER)) {
      all.addLong(arc);
    }
    long[] times = all.toLongArray();
    Arrays.setAll(times, i -> arcs.time(all.getLong(i)));
    var sort = new RadixSort();
    sort.reset(times.length);
    sort.sortBy(times);
    last[timeline] = NULL;
    firstUnswept[timeline] = NULL;
    for (int i = 0; i < times.length; i++) {
      append(timeline, all.getLong(sort.indexAt(i)));
    }
    effort.spend(times.length);
  }

  /** Until it is closed, no arc may be appended, and none removed but those that it has passed. */
  Merge merge() {
    return new Merge();
  }

  /** The arcs that are left to sweep, by their {@link Rank}. */
  final class Merge implements AutoCloseable {
    private final RankedProcesses heap = new RankedProcesses(run, last.length);

    private Merge() {
      effort.spend(last.length);
      leastWall = Long.MAX_VALUE;
      for (int timeline = 0; timeline < last.length; timeline++) {
        long arc = firstUnswept[timeline];
        if (arc != NULL) {
          heap.add(timeline, arcs.wall(arc), arcs.time(arc));
        }
      }
    }

    /** {@link Long#MAX_VALUE} if none is left. */
    long nextWall() {
      return heap.topWall();
    }

    long take() {
      int timeline = heap.top();
      long arc = firstUnswept[timeline];
      long later = arcs.get(arc, LATER);
      firstUnswept[timeline] = later;
      if (later == NULL) {
        heap.removeTop();
      } else {
        heap.replaceTop(timeline, arcs.wall(later), arcs.time(later));
      }
      return arc;
    }

    /** Undoes the last {@link #take} that is left. Nothing may be taken afterwards. */
    void putBack(long arc) {
      sweepFrom(arcs.timeline(arc), arc);
    }

    @Override
    public void close() {
      leastWall = Math.min(leastWall, heap.topWall());
    }
  }

  void save(Saver out) {
    out.put(last, last.length).put(firstUnswept, last.length).put(leastWall);
  }

  void load(Loader in) {
    last = in.nextLongs();
    firstUnswept = in.nextLongs();
    leastWall = in.nextLong();
  }
}
