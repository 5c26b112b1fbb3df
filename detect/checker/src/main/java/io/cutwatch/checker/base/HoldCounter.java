package io.cutwatch.checker.base;

import io.cutwatch.checker.index.Key;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the holds that one term has in one history to the {@link HoldCounts}, or to the {@link
 * TrimmedHolds}.
 */
final class HoldCounter {
  /** {@code ordinal} is what the count of its key, or of all keys, stood at just after it began. */
  private record Open(long time, long ordinal) {}

  /** A key that is true. */
  private static final class Held {
    long begun;
    @Nullable Open first;
    @Nullable Map<Long, Open> further;
  }

  private final Term term;
  private final long history;
  private final CountsWriter counts;
  private final Map<String, Long> tables;
  private final String ownTable;
  private final ByKind<Boolean> isOwn;
  private final boolean overAllKeys;

  /** The parent was made without the term, and its prelude has all that is left of its holds. */
  private final boolean isNew;

  private final Map<Key, Held> held = new HashMap<>();
  private long begunOfAllKeys;
  private boolean inGap;
  private boolean lacksKeys;

  /** {@code tables} has the numbers of the history's tables, and gets those of new ones. */
  HoldCounter(Term term, long history, Base parent, CountsWriter counts, Map<String, Long> tables) {
    this.term = term;
    this.history = history;
    this.counts = counts;
    this.tables = tables;
    isOwn = new ByKind<>(FlagKind.of(term)::equals);
    overAllKeys = term.key() instanceof Glob || HoldCounts.countsArcs(term);
    ownTable = tableOf(term);
    isNew = !parent.tables(history).containsKey(ownTable);
    for (String text :
        List.of(
            ownTable,
            term.isTwice() ? HoldCounts.longKeysTable(term) : HoldCounts.laterTable(term))) {
      Long table = parent.tables(history).get(text);
      if (table != null) {
        tables.put(text, table);
        counts.keep(history, table, mayForget(text));
      }
    }
  }

  /** Terms that have the same need only one counter. */
  static String tableOf(Term term) {
    return term.isTwice() ? HoldCounts.twiceTable(term) : HoldCounts.begunTable(term);
  }

  private boolean mayForget(String table) {
    return !overAllKeys
        && !term.keyVariables().isEmpty()
        && table.equals(HoldCounts.begunTable(term));
  }

  /** Takes the record that the replay has just read. */
  void take(int type, Replay replay, boolean inPrelude) {
    if (type == HistoryFormat.RESUME) {
      inGap = false;
      lacksKeys = replay.record.argument() == HistoryFormat.RESUME_KEYS_MISSING;
    } else if (type == HistoryFormat.GAP || type == HistoryFormat.RESTART) {
      inGap = type == HistoryFormat.GAP;
      lacksKeys = false;
      held.clear();
    } else if (replay.isChange()
        && isOwn.of(replay)
        && !(term.key() instanceof Name name && !name.text().equals(replay.key()))) {
      change(
          replay.keyNumber() == HistoryDecoder.TEXT_KEY
              ? Key.of(replay.key())
              : Key.of(replay.keyNumber()),
          replay,
          inPrelude);
    }
  }

  private void change(Key key, Replay replay, boolean inPrelude) {
    HistoryDecoder record = replay.record;
    Held own = replay.raises() ? held.get(key) : held.remove(key);
    if (!record.hasValue()) {
      if (own == null && replay.raises()) {
        own = new Held();
        held.put(key, own);
        own.first = begin(key, own, record, inPrelude);
      }
    } else if (own != null && !HoldCounts.countsArcs(term)) {
      own.further = own.further == null ? new HashMap<>() : own.further;
      if (record.value() > 0) {
        own.further.put(record.value(), begin(key, own, record, inPrelude));
      } else if (record.value() < 0) {
        own.further.remove(-record.value());
      } else {
        own.first = null;
      }
    }
  }

  private Open begin(Key key, Held own, HistoryDecoder record, boolean inPrelude) {
    Key counted = overAllKeys ? Key.NONE : key;
    if (term.isTwice()) {
      // What is raised in a gap, or after one by a probe that has forgotten keys, may be no new
      // hold.
      if ((isNew || !inPrelude) && !inGap && (!lacksKeys || record.hasValue())) {
        counts.addOne(history, table(ownTable), TrimmedHolds.binding(counted, record));
        TrimmedHolds.forEachWordOfALongKey(
            counted,
            record.time(),
            (place, word) -> add(HoldCounts.longKeysTable(term), place, word));
      }
    } else if (inPrelude && !isNew) {
      counts.stillHeld(List.of(counted.text()));
    } else {
      own.begun++;
      begunOfAllKeys++;
      if (counted.wordCount() == 0) {
        counts.addOne(history, table(ownTable), counted.number());
      } else {
        add(ownTable, counted.text(), 1);
      }
    }
    return new Open(record.time(), begunOf(own));
  }

  private long begunOf(Held own) {
    return overAllKeys ? begunOfAllKeys : own.begun;
  }

  /** Call once, after the last record. */
  void finish() {
    for (Held own : held.values()) {
      Stream.concat(
              Stream.ofNullable(own.first),
              own.further == null ? Stream.empty() : own.further.values().stream())
          .filter(hold -> begunOf(own) > hold.ordinal)
          .forEach(
              hold ->
                  add(
                      HoldCounts.laterTable(term),
                      Long.toString(hold.time),
                      begunOf(own) - hold.ordinal));
    }
  }

  private void add(String table, String key, long more) {
    counts.add(history, table(table), PartShape.spell(List.of(key)), more);
  }

  private long table(String text) {
    return tables.computeIfAbsent(text, absent -> counts.newTable(mayForget(text)));
  }
}
