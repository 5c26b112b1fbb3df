package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.checker.derived.Sought;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the gauges of one {@link LocalTest} on every process, and tells when its flag changes.
 *
 * <p>Each reference has a <em>row</em>, with a <em>cell</em> for each of its subjects. The row has
 * the ranges of the values that pass and that fail, so a change of the reference visits the cells
 * only if it crosses one of those.
 */
final class LocalComparison {
  private static final int STATE = KeyedRecords.OWN;
  private static final int VALUE = STATE + 1;

  // The rest of a cell.
  private static final int ROW = STATE + 2;
  private static final int IS_UP = STATE + 3;

  // The rest of a row.
  private static final int CELLS = STATE + 2;
  private static final int PASSING = STATE + 3;
  private static final int FAILING = PASSING + Ranges.WORDS;

  private static final long UNSET = 0;
  private static final long SET = 1;

  /** A prelude has left values out. The flag stays as it is. */
  private static final long OMITTED = 2;

  private final Scratch scratch;
  private final Effort effort;
  private final Ranges ranges;
  private final KeyedRecords cells;
  private final KeyedRecords rows;
  private final Prefetch prefetch;
  private final LocalTest test;
  private final int flag;
  private final int subjectFlag;
  private final int referenceFlag;
  private final @Nullable Key fixedKey;
  private final boolean sameKeys;
  private final ValueTracks tracks;
  private final Consumer<Change> changes;

  /** By timeline, the head of the list of its rows. */
  private final Long2LongHashMap lists = new Long2LongHashMap(NULL);

  /** The tracks get the two values with which the flag rose, if it has a reference. */
  LocalComparison(
      Shard shard, LocalTest test, int flag, ValueTracks tracks, Consumer<Change> changes) {
    this.test = test;
    this.flag = flag;
    this.tracks = tracks;
    this.changes = changes;
    scratch = shard.scratch();
    effort = shard.effort();
    ranges = new Ranges(scratch);
    prefetch = new Prefetch(scratch);
    cells = new KeyedRecords(scratch, IS_UP + 1);
    rows = new KeyedRecords(scratch, FAILING + Ranges.WORDS);
    Term reference = test.reference();
    subjectFlag = Gauges.flagOf(shard.run(), test.subject());
    referenceFlag = reference == null ? FlagNames.NONE : Gauges.flagOf(shard.run(), reference);
    boolean fixed = reference == null || reference.keyVariables().isEmpty();
    fixedKey = fixed ? Key.of(Objects.requireNonNull(test.referenceKey(""))) : null;
    sameKeys = reference != null && Objects.equals(reference.key(), test.subject().key());
  }

  int flag() {
    return flag;
  }

  void prefetch(List<Change> batch) {
    cells.prefetch(prefetch, batch, subjectFlag, 0);
    prefetch.follow(ROW);
    prefetch.load(FAILING + Ranges.WORDS);
    rows.prefetch(prefetch, batch, referenceFlag, 0);
  }

  /** Takes a change of any gauge. One gauge can be both a reference and a subject. */
  void take(Change change) {
    boolean ofReference =
        change.flag() == referenceFlag && (fixedKey == null || fixedKey.equals(change.key()));
    if (ofReference) {
      store(row(change.timeline(), change.key()), change);
    }
    if (change.flag() == subjectFlag) {
      takeSubject(change);
    }
    if (ofReference) {
      review(row(change.timeline(), change.key()), change);
    }
  }

  private void takeSubject(Change change) {
    long cell = cells.find(change.timeline(), 0, change.key());
    // Against a number, only the next change of the subject itself can raise the flag.
    boolean needsCell =
        change.raises()
            && (referenceFlag != FlagNames.NONE
                || !change.hasValue()
                || test.against(0).has(change.value()));
    if (cell == NULL) {
      Key rowKey = needsCell ? rowKeyOf(change.key()) : null;
      if (rowKey == null) {
        return;
      }
      long row = row(change.timeline(), rowKey);
      cell = cells.create(change.timeline(), 0, change.key(), row + CELLS);
      scratch.set(cell + ROW, row);
    }
    long row = scratch.get(cell + ROW);
    store(cell, change);
    judge(row, cell, change);
    if (!needsCell) {
      cells.remove(cell);
      removeIfIdle(row);
    }
  }

  private @Nullable Key rowKeyOf(Key subjectKey) {
    if (fixedKey != null || sameKeys) {
      return Objects.requireNonNullElse(fixedKey, subjectKey);
    }
    String text = test.referenceKey(subjectKey.text());
    return text == null ? null : Key.of(text);
  }

  private long row(int timeline, Key key) {
    long row = rows.find(timeline, 0, key);
    if (row == NULL) {
      long list =
          lists.computeIfAbsent(timeline, first -> scratch.allocate(Scratch.Arena.INDEX, 1));
      row = rows.create(timeline, 0, key, list);
      scratch.set(row + STATE, referenceFlag == FlagNames.NONE ? SET : UNSET);
      clearRanges(row);
    }
    return row;
  }

  private void clearRanges(long row) {
    ranges.clear(row + PASSING);
    ranges.clear(row + FAILING);
  }

  private void store(long record, Change change) {
    scratch.set(record + STATE, change.hasValue() ? SET : change.raises() ? OMITTED : UNSET);
    scratch.set(record + VALUE, change.value());
  }

  private void review(long row, Change change) {
    Sought passing = test.against(change.value());
    if (!change.hasValue()
        || !ranges.hasOnly(row + PASSING, passing)
        || ranges.hasAny(row + FAILING, passing)) {
      clearRanges(row);
      for (long cell = scratch.get(row + CELLS); cell != NULL; cell = cells.next(cell)) {
        effort.spend(1);
        judge(row, cell, change);
      }
    }
    removeIfIdle(row);
  }

  private void judge(long row, long cell, Change cause) {
    long value = scratch.get(cell + VALUE);
    long own = scratch.get(cell + STATE);
    long other = scratch.get(row + STATE);
    boolean wasUp = scratch.get(cell + IS_UP) != 0;
    boolean up =
        (own == SET && other == SET)
            ? test.against(scratch.get(row + VALUE)).has(value)
            : wasUp && own != UNSET && other != UNSET;
    if (own != UNSET) {
      ranges.widen(row + (up ? PASSING : FAILING), value, value);
    }
    if (up != wasUp) {
      scratch.set(cell + IS_UP, up ? 1 : 0);
      Change derived = cause.derive(flag, cells.key(cell), up);
      if (referenceFlag != FlagNames.NONE) {
        keep(derived, 0, value);
        keep(derived, 1, scratch.get(row + VALUE));
      }
      changes.accept(derived);
    }
  }

  private void keep(Change derived, int side, long value) {
    long track = tracks.find(derived.timeline(), slotOf(side), derived.key());
    track = track == NULL ? tracks.create(derived.timeline(), slotOf(side), derived.key()) : track;
    if (derived.raises()) {
      tracks.set(track, derived.time(), value);
    } else {
      tracks.clear(track, derived.time());
    }
  }

  /** Flags are numbered from 2, so the slots of a {@link Pairing} stay free. */
  private int slotOf(int side) {
    return 2 * flag + side;
  }

  private void removeIfIdle(long row) {
    if (scratch.get(row + STATE) == UNSET && scratch.get(row + CELLS) == NULL) {
      rows.remove(row);
    }
  }

  /** All of the timeline's gauges have lost their values. It tells of no change. */
  void clearAll(int timeline) {
    long list = lists.get(timeline);
    while (list != NULL && scratch.get(list) != NULL) {
      long row = scratch.get(list);
      while (scratch.get(row + CELLS) != NULL) {
        cells.remove(scratch.get(row + CELLS));
      }
      rows.remove(row);
    }
  }

  /** Adds the values with which the literal's flag rose at this time. */
  void addValues(Literal literal, long rise, Map<String, Long> values) {
    Timeline process = literal.process();
    List<Term> gauges =
        test.gauges(FlagNames.isKeyed(flag) ? literal.key() : null, new Name(process.process()));
    if (referenceFlag == FlagNames.NONE) {
      values.put(gauges.get(0).spellFlag(), EventCursor.after(process, rise - 1).value());
      return;
    }
    for (int side = 0; side < gauges.size(); side++) {
      long track = tracks.find(process.number(), slotOf(side), Key.of(literal.key()));
      values.put(gauges.get(side).spellFlag(), tracks.value(track, tracks.indexAt(track, rise)));
    }
  }

  void save(Saver out) {
    cells.save(out);
    rows.save(out);
    out.put(lists.size());
    lists.forEachLong((timeline, list) -> out.put(timeline).put(list));
  }

  void load(Loader in) {
    cells.load(in);
    rows.load(in);
    for (int left = in.nextInt(); left > 0; left--) {
      lists.put(in.nextLong(), in.nextLong());
    }
  }
}
