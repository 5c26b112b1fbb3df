package io.cutwatch.checker.match.once;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/**
 * The first rise of each flag and key in each history, in scratch, for good. A key's earliest to be
 * added is its <em>row</em>, which leads to the others, the newest first.
 *
 * <pre>
 * row:    point, wall time, next, flag and count, the key
 * other:  point, wall time, next, row
 * </pre>
 */
final class FirstRises {
  private static final int POINT = 0;
  private static final int WALL = 1;
  private static final int NEXT = 2;
  private static final int FLAG_AND_COUNT = 3;
  private static final int ROW = 3;
  private static final int KEY = 4;

  /** A key with more rises has each in {@link #others}. */
  private static final int MAX_SCANNED = 4;

  private final Scratch scratch;
  private final HashIndex rows;
  private final HashIndex others;
  private final Prefetch prefetch;

  FirstRises(Scratch scratch) {
    this.scratch = scratch;
    rows = new HashIndex(scratch);
    others = new HashIndex(scratch);
    prefetch = new Prefetch(scratch);
  }

  /** NULL if no history has raised the key. */
  long row(int flag, Key key) {
    return rows.find(key.hash(flag), row -> has(row, flag, key));
  }

  private boolean has(long row, int flag, Key key) {
    boolean same =
        scratch.get(row + FLAG_AND_COUNT) >>> Integer.SIZE == flag
            && scratch.get(row + KEY) == key.number();
    for (int i = 0; same && i < key.wordCount(); i++) {
      same = scratch.get(row + KEY + 1 + i) == key.word(i);
    }
    return same;
  }

  /** Returns false if the history had raised the key before. */
  boolean add(int flag, Change rise) {
    Key key = rise.key();
    long row = row(flag, key);
    if (row == NULL) {
      row = create(rise, KEY + 1L + key.wordCount());
      scratch.set(row + FLAG_AND_COUNT, (long) flag << Integer.SIZE | 1);
      scratch.set(row + KEY, key.number());
      for (int i = 0; i < key.wordCount(); i++) {
        scratch.set(row + KEY + 1 + i, key.word(i));
      }
      rows.add(key.hash(flag), row);
      return true;
    }
    if (on(row, rise.timeline()) != NULL) {
      return false;
    }
    addOther(row, create(rise, ROW + 1));
    return true;
  }

  private long create(Change rise, long words) {
    long record = scratch.allocate(Arena.HOLDERS, words);
    scratch.set(record + POINT, PackedPoint.of(rise.timeline(), rise.time()));
    scratch.set(record + WALL, rise.wall());
    return record;
  }

  private void addOther(long row, long other) {
    scratch.set(other + ROW, row);
    scratch.set(other + NEXT, next(row));
    scratch.set(row + NEXT, other);
    scratch.set(row + FLAG_AND_COUNT, scratch.get(row + FLAG_AND_COUNT) + 1);
    int count = count(row);
    int unindexed = count <= MAX_SCANNED ? 0 : count == MAX_SCANNED + 1 ? MAX_SCANNED : 1;
    for (long each = other; unindexed > 0; unindexed--, each = next(each)) {
      others.add(hashOf(row, timeline(each)), each);
    }
  }

  private static long hashOf(long row, int timeline) {
    return Hashes.mix(Hashes.mix(row) + timeline);
  }

  /** The rise of the row's key in one history, or NULL. So too for a row that is NULL. */
  long on(long row, int timeline) {
    if (count(row) > MAX_SCANNED && timeline(row) != timeline) {
      return others.find(
          hashOf(row, timeline),
          each -> scratch.get(each + ROW) == row && timeline(each) == timeline);
    }
    long rise = row;
    while (rise != NULL && timeline(rise) != timeline) {
      rise = next(rise);
    }
    return rise;
  }

  int count(long row) {
    return row == NULL ? 0 : (int) scratch.get(row + FLAG_AND_COUNT);
  }

  long next(long rise) {
    return scratch.get(rise + NEXT);
  }

  /** A {@link PackedPoint}. */
  long point(long rise) {
    return scratch.get(rise + POINT);
  }

  int timeline(long rise) {
    return PackedPoint.timeline(point(rise));
  }

  long time(long rise) {
    return PackedPoint.time(point(rise));
  }

  long wall(long rise) {
    return scratch.get(rise + WALL);
  }

  void expect(int flag, Key key) {
    prefetch.add(key.hash(flag));
  }

  /** Loads the expected rows into the processor's cache. */
  void prefetch() {
    prefetch.lookUpIn(rows);
    prefetch.load(KEY + 1);
    prefetch.clear();
  }

  void save(Saver out) {
    rows.save(out);
    others.save(out);
  }

  void load(Loader in) {
    rows.load(in);
    others.load(in);
  }
}
