package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.base.TrimmedHolds;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.results.Flaw;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Clocks;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rings under ONCE, whose arcs never fall. A watch that starts from a base first reads the
 * {@link TrimmedHolds}, and so sweeps the same arcs as if nothing had been trimmed.
 */
final class RememberedRings extends RingFinder {
  private static final int TRIMMED_EFFORT = 40;

  private final Condensation components;

  /** By timeline, the start of the last arc that the base had. */
  private final Long2LongHashMap trimmedThrough = new Long2LongHashMap(0);

  private @Nullable TrimmedHolds unread;

  /** The timelines below this one have their trimmed arcs in order. */
  private int sorted;

  private boolean isPrepared;

  RememberedRings(WatchContext watch) {
    super(watch, Arcs.COMMON_WORDS);
    components = new Condensation(watch.shard(), arcs);
    rebased();
  }

  /** The last base may be gone. The sweep passes over the arcs that are read twice. */
  @Override
  void rebased() {
    unread = isPrepared ? null : new TrimmedHolds(watch.origin().base(), term);
    sorted = 0;
  }

  @Override
  boolean prepare() {
    Effort effort = watch.shard().effort();
    while (!isPrepared && !effort.exhausted()) {
      if (unread == null) {
        isPrepared = sorted == lists.timelines();
        if (!isPrepared) {
          lists.sort(sorted++);
        }
      } else if (unread.advance()) {
        effort.spend(TRIMMED_EFFORT);
        addTrimmed(unread.hold());
      } else {
        unread = null;
      }
    }
    return isPrepared;
  }

  private void addTrimmed(TrimmedHolds.@Nullable Hold hold) {
    if (hold == null) {
      return;
    }
    int timeline = run.timeline(hold.history()).number();
    trimmedThrough.put(timeline, Math.max(trimmedThrough.get(timeline), hold.time()));
    if (hold.key() == null) {
      watch.note(Flaw.UNNAMED_KEY);
    } else {
      add(timeline, hold.time(), hold.wall(), hold.position(), hold.key());
    }
  }

  @Override
  void take(Change change) {
    // What is raised again in a gap may have begun at any time in it.
    if (change.raises()
        && !change.hasValue()
        && change.time() > trimmedThrough.get(change.timeline())
        && !(run.hasHoles() && change.process().breaks().isInGap(change.time()))) {
      add(change.timeline(), change.time(), change.wall(), change.position(), change.key());
    }
  }

  private void add(int timeline, long time, long wall, long position, Key key) {
    if (isArc(key) && !watch.assignment().arming().endedBefore(wall, Clocks.EXACT)) {
      lists.append(timeline, arcs.create(timeline, time, wall, position, key));
    }
  }

  @Override
  long dueMicros(long startWall) {
    return startWall;
  }

  @Override
  Graph graph() {
    return components.graph;
  }

  @Override
  long[] sweep(long arc, Key[] names) {
    lists.remove(arcs.timeline(arc), arc);
    return components.add(arc, names);
  }

  @Override
  ArcInterval intervalOf(long arc, int place) {
    return new ArcInterval.Endless(this, arc, place);
  }

  @Override
  void save(Saver out) {
    super.save(out);
    components.save(out);
    out.put(isPrepared).put(trimmedThrough.size());
    trimmedThrough.forEachLong((timeline, time) -> out.put(timeline).put(time));
  }

  @Override
  void load(Loader in) {
    super.load(in);
    components.load(in);
    isPrepared = in.nextBoolean();
    for (int left = in.nextInt(); left > 0; left--) {
      trimmedThrough.put(in.nextLong(), in.nextLong());
    }
    rebased();
  }
}
