package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Rings;
import io.cutwatch.watch.Term;
import java.util.Arrays;

/** Makes arcs of a flag's changes, and sweeps through them for the rings that they close. */
abstract sealed class RingFinder permits LastingRings, RememberedRings {
  static final long[] NO_RING = {};

  private static final int SWEEP_EFFORT = 20;

  /** The vertices of so many arcs are fetched from memory together. */
  private static final int BATCH = 64;

  final WatchContext watch;
  final RunIndex run;
  final Term term;
  final Arcs arcs;
  final ArcLists lists;
  final Horizon horizon;
  private final Condition condition;
  private final boolean takesEveryArc;

  RingFinder(WatchContext watch, int arcWords) {
    this.watch = watch;
    run = watch.run();
    condition = watch.origin().condition();
    term = condition.terms().get(0);
    takesEveryArc = Rings.takesEveryArc(condition);
    arcs = new Arcs(watch.shard(), arcWords);
    lists = new ArcLists(watch.shard(), arcs);
    horizon = new Horizon(watch);
  }

  final boolean isArc(Key key) {
    return takesEveryArc ? key.partCount() == 2 : Rings.isArc(condition, key.text());
  }

  /** Does what must come before any change, and returns whether that is done. */
  boolean prepare() {
    return true;
  }

  /** Each process's changes must come in their order. */
  abstract void take(Change change);

  /** Every process must have been seen after this time, before an arc with this start is swept. */
  abstract long dueMicros(long startWall);

  /**
   * The sweep has come to this arc, whose ends have these names. Returns the ring to report, if
   * any.
   */
  abstract long[] sweep(long arc, Key[] names);

  abstract Graph graph();

  /**
   * As {@link #sweep(long, Key[])}, up to the next ring. All changes that were read must have been
   * taken.
   */
  long[] sweep() {
    long[] ring = NO_RING;
    if (isDue(lists.leastWall())) {
      try (ArcLists.Merge merge = lists.merge()) {
        do {
          ring = sweepBatch(merge);
        } while (goesOn(ring) && !watch.shard().effort().exhausted() && isDue(merge.nextWall()));
      }
    }
    return ring;
  }

  private long[] sweepBatch(ArcLists.Merge merge) {
    long[] batch = new long[run.thresholds().cap(BATCH)];
    int count = 0;
    while (count < batch.length && isDue(merge.nextWall())) {
      batch[count++] = merge.take();
    }
    Key[][] names = new Key[count][];
    Arrays.setAll(names, i -> arcs.key(batch[i]).parts());
    graph().prefetch(names);
    long[] ring = NO_RING;
    int swept = 0;
    for (; swept < count && goesOn(ring); swept++) {
      ring = sweep(batch[swept], names[swept]);
    }
    while (count > swept) {
      merge.putBack(batch[--count]);
    }
    watch.shard().effort().spend((long) SWEEP_EFFORT * swept);
    return ring;
  }

  private boolean goesOn(long[] ring) {
    return ring.length == 0 && !mustPause();
  }

  /** Whether the last arc has left something to do before the sweep goes on. */
  boolean mustPause() {
    return false;
  }

  private boolean isDue(long startWall) {
    return startWall != Long.MAX_VALUE && horizon.isPast(dueMicros(startWall));
  }

  /** Whether a sweep has something to do with the history that has been read. */
  boolean hasWork() {
    return isDue(lists.leastWall());
  }

  /** Whether no history but a change can give it work. */
  boolean isIdle() {
    return lists.leastWall() == Long.MAX_VALUE;
  }

  /** Whether history has come for a time that it has forgotten. It must then be replaced. */
  boolean isRefuted() {
    return false;
  }

  /** Whether a ring that this arc closed was decided before the watch's base was made. */
  boolean wasDecided(long closer) {
    return false;
  }

  /** For the arc that has this place in a ring, from 1. */
  abstract ArcInterval intervalOf(long arc, int place);

  /** As {@link Matcher#need}. */
  boolean need(TrimBounds bounds) {
    for (Timeline process : horizon.processes()) {
      long arc = lists.firstUnswept(process.number());
      if (arc != NULL) {
        bounds.keep(process, arcs.time(arc) - 1, () -> "an arc waits for every process to be seen");
      }
    }
    return true;
  }

  /** As {@link Matcher#rebased}. */
  void rebased() {}

  final String waitingFor() {
    return lists.leastWall() == Long.MAX_VALUE
        ? ""
        : horizon.waitingFor(dueMicros(lists.leastWall()));
  }

  void save(Saver out) {
    arcs.save(out);
    lists.save(out);
  }

  void load(Loader in) {
    arcs.load(in);
    lists.load(in);
  }
}
