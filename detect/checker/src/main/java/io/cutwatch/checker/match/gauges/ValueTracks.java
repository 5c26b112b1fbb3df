package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.Arrays;
import java.util.List;

/** The values that gauges have had: a <em>value track</em> for each process, slot and key. */
final class ValueTracks extends ValueLists {
  /** Is told of what the collector is about to free. */
  interface Holder {
    Holder NONE = new Holder() {};

    default void entryGoes(long track, long index) {}

    default void trackGoes(long track) {}
  }

  /** The first of the words that a track has for a {@link Pairing}. */
  static final int PAIRING = HEADER_END;

  static final int PAIRING_WORDS = 4;

  private final RunIndex run;
  private final Origin origin;
  private final Scratch scratch;
  private final KeyedRecords records;
  private long all;

  /** By timeline, the last restart or gap. It ends each value, though no track says so yet. */
  private long[] clearedAt = {};

  private boolean floorMoved;
  private long nextToCollect = NULL;

  ValueTracks(WatchContext watch) {
    super(watch.shard());
    run = watch.run();
    origin = watch.origin();
    scratch = watch.shard().scratch();
    records = new KeyedRecords(scratch, PAIRING + PAIRING_WORDS);
    all = scratch.allocate(Scratch.Arena.INDEX, 1);
  }

  long find(int timeline, int slot, Key key) {
    return records.find(timeline, slot, key);
  }

  /** As {@link KeyedRecords#prefetch}, with their latest values. */
  void prefetch(Prefetch some, List<Change> changes, int flag, int slot) {
    records.prefetch(some, changes, flag, slot);
    prefetchLatest(some);
  }

  /** Give it a value at once. */
  long create(int timeline, int slot, Key key) {
    return records.create(timeline, slot, key, all);
  }

  int timeline(long track) {
    return records.timeline(track);
  }

  Timeline process(long track) {
    return run.numbered(timeline(track));
  }

  int slot(long track) {
    return records.slot(track);
  }

  Key key(long track) {
    return records.key(track);
  }

  boolean isSet(long track) {
    long last = count(track) - 1;
    return last >= 0 && hasValue(track, last) && end(track, last) == Breaks.NEVER;
  }

  /** The time at which an entry ended, or {@link Breaks#NEVER}. */
  long end(long track, long index) {
    if (index + 1 < count(track)) {
      return time(track, index + 1);
    }
    int timeline = timeline(track);
    if (timeline >= clearedAt.length || clearedAt[timeline] < time(track, index)) {
      return Breaks.NEVER;
    }
    Breaks breaks = run.numbered(timeline).breaks();
    long split = breaks.nextSplit(time(track, index));
    return breaks.isRestart(split) || breaks.isInGap(split) ? split : breaks.nextSplit(split);
  }

  void set(long track, long time, long value) {
    long last = count(track) - 1;
    long end = last < 0 ? Breaks.NEVER : end(track, last);
    if (end != Breaks.NEVER && hasValue(track, last)) {
      clear(track, end);
    }
    append(track, time, true, value);
  }

  /** For one that {@link #isSet}. */
  void clear(long track, long time) {
    append(track, time, false, 0);
  }

  void clearAll(int timeline, long time) {
    if (timeline >= clearedAt.length) {
      clearedAt = Arrays.copyOf(clearedAt, 2 * timeline + 1);
    }
    clearedAt[timeline] = time;
  }

  void floorMoved() {
    floorMoved = true;
  }

  /** Frees about so many entries that ended by the floor. Returns whether there was any work. */
  boolean collectSome(long most, Holder holder) {
    if (nextToCollect == NULL && floorMoved) {
      floorMoved = false;
      nextToCollect = scratch.get(all);
    }
    boolean any = nextToCollect != NULL;
    for (long left = most; left > 0 && nextToCollect != NULL; ) {
      long track = nextToCollect;
      long floor = origin.floor(process(track));
      long last = count(track) - 1;
      long needed = indexAt(track, floor);
      boolean over = needed == last && (!hasValue(track, last) || end(track, last) <= floor);
      needed += over ? 1 : 0;
      long first = first(track);
      long reached = Math.min(needed, first + most);
      freeBefore(track, reached, index -> holder.entryGoes(track, index));
      left -= 1 + Math.max(0, reached - first);
      nextToCollect = reached == needed ? records.next(track) : track;
      if (over && reached == needed) {
        holder.trackGoes(track);
        records.remove(track);
      }
    }
    return any;
  }

  @Override
  void save(Saver out) {
    super.save(out.put(all).put(clearedAt, clearedAt.length).put(floorMoved).put(nextToCollect));
    records.save(out);
  }

  @Override
  void load(Loader in) {
    all = in.nextLong();
    clearedAt = in.nextLongs();
    floorMoved = in.nextBoolean();
    nextToCollect = in.nextLong();
    super.load(in);
    records.load(in);
  }
}
