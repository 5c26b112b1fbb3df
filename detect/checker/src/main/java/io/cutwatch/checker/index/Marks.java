package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/**
 * Some times of one history, in order, each with a value. All but the last are only in the index's
 * scratch, which is locked for each use.
 */
final class Marks {
  private final Scratch scratch;
  private long list = Scratch.NULL;
  private long size;
  private long freed;
  private long lastTime;
  private long lastValue;

  Marks(Scratch scratch) {
    this.scratch = scratch;
  }

  private Lists pairs() {
    return new Lists(scratch, Arena.INDEX, 2);
  }

  /** Returns the marks to use from now on. Empty ones never change, so histories share them. */
  Marks plus(long time, long value) {
    Marks own = size == 0 ? new Marks(scratch) : this;
    own.add(time, value);
    return own;
  }

  private void add(long time, long value) {
    synchronized (scratch) {
      list = size++ == 0 ? pairs().create() : list;
      pairs().append(list, time);
    }
    lastTime = time;
    setLastValue(value);
  }

  void setLastValue(long value) {
    synchronized (scratch) {
      scratch.set(pairs().entry(list, size - 1) + 1, value);
    }
    lastValue = value;
  }

  long size() {
    return size;
  }

  /** Gives up so many of the oldest. They must not be read again. */
  void freeFirst(long count) {
    if (count > freed) {
      synchronized (scratch) {
        pairs().free(list, freed, count);
      }
      freed = count;
    }
  }

  long freed() {
    return freed;
  }

  /** How many are at or before this time, or have been freed. */
  long countBy(long time) {
    if (size <= 1 || time >= lastTime) {
      return time >= lastTime ? size : 0;
    }
    synchronized (scratch) {
      return pairs().countAtMost(list, freed, 0, time);
    }
  }

  long time(long index) {
    return index == size - 1 ? lastTime : get(index, 0);
  }

  long value(long index) {
    return index == size - 1 ? lastValue : get(index, 1);
  }

  private long get(long index, int word) {
    synchronized (scratch) {
      return pairs().get(list, index, word);
    }
  }

  void save(Saver out) {
    out.put(list).put(size).put(freed).put(lastTime).put(lastValue);
  }

  /** Of empty ones, and as {@link #plus}. */
  Marks plusSaved(Loader in) {
    var saved = new Marks(scratch);
    saved.load(in);
    return saved.size == 0 ? this : saved;
  }

  private void load(Loader in) {
    list = in.nextLong();
    size = in.nextLong();
    freed = in.nextLong();
    lastTime = in.nextLong();
    lastValue = in.nextLong();
  }
}
