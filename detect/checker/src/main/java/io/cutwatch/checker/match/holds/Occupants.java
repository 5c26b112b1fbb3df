package io.cutwatch.checker.match.holds;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/** For each key, a few of the timelines that have raised it. It may lack any, or have too many. */
public final class Occupants {
  private static final int MOST = 8;

  private final HashIndex byKey;
  private final KeyRows row;
  private final int most;

  public Occupants(Shard shard) {
    byKey = new HashIndex(shard.scratch());
    row = new KeyRows(shard.scratch(), byKey);
    most = shard.run().thresholds().cap(MOST);
  }

  public int[] of(Key key) {
    int[] timelines = new int[row.select(key) ? row.tails() : 0];
    for (int tail = 0; tail < timelines.length; tail++) {
      timelines[tail] = (int) row.get(tail, KeyRows.START);
    }
    return timelines;
  }

  public void add(Key key, int timeline) {
    if (!row.select(key)) {
      row.create(key);
    }
    if (row.tails() < most && tailOf(timeline) < 0) {
      row.set(row.addTail(), KeyRows.START, timeline);
    }
  }

  public void remove(Key key, int timeline) {
    int tail = row.select(key) ? tailOf(timeline) : -1;
    if (tail >= 0) {
      row.removeTail(tail);
      if (row.tails() == 0) {
        row.free();
      }
    }
  }

  private int tailOf(int timeline) {
    int tail = row.tails() - 1;
    while (tail >= 0 && row.get(tail, KeyRows.START) != timeline) {
      tail--;
    }
    return tail;
  }

  public void save(Saver out) {
    byKey.save(out);
    row.save(out);
  }

  public void load(Loader in) {
    byKey.load(in);
    row.load(in);
  }
}
