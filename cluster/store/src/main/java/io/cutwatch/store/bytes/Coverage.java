package io.cutwatch.store.bytes;

import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which confirmed bytes of each history can be had. Bytes may come in any order, and a history's
 * length ends at its first hole. Trimmed bytes count as present. Thread-safe.
 *
 * <p>A mirror updates every history at every tick, with cold caches. So a history is a row of one
 * array, and has an object only while it has a hole.
 */
public final class Coverage {
  /**
   * The state of one history at one moment. Its sighting is the latest that holds for its length.
   */
  public record Length(long history, long length, long aliveMicros, List<Extent> behindHoles) {}

  private static final int HISTORY = 0;
  private static final int LENGTH = 1;
  private static final int ALIVE_MICROS = 2;
  private static final int CHANGED_AT = 3;
  private static final int COLUMNS = 4;

  private HistorySlots slots = new HistorySlots();
  private final Map<Long, Ranges> afterHoles = new HashMap<>();
  private long[] rows = new long[COLUMNS];
  private int end;
  private long version;
  private long layout;
  private LongPredicate forgotten = history -> false;

  /** Finds or makes a history's row. It and the methods that take a row need the lock held. */
  public int row(long history) {
    int row = COLUMNS * slots.slotOf(history);
    if (row == end) {
      end += COLUMNS;
      rows = end > rows.length ? Arrays.copyOf(rows, 2 * rows.length) : rows;
      rows[row + HISTORY] = history;
    }
    return row;
  }

  /** Rises when the rows move. */
  long layout() {
    return layout;
  }

  /** Drops these histories, and never tells of one again, though its bytes may come again. */
  public synchronized void forget(LongPredicate histories) {
    forgotten = histories;
    long[] before = Arrays.copyOf(rows, end);
    slots = new HistorySlots();
    rows = new long[COLUMNS];
    end = 0;
    layout++;
    for (int old = 0; old < before.length; old += COLUMNS) {
      if (!histories.test(before[old + HISTORY])) {
        int row = row(before[old + HISTORY]);
        System.arraycopy(before, old, rows, row, COLUMNS);
      }
    }
    afterHoles.keySet().removeIf(histories::test);
  }

  public long lengthAt(int row) {
    return rows[row + LENGTH];
  }

  public Length at(int row) {
    return new Length(
        rows[row + HISTORY], rows[row + LENGTH], rows[row + ALIVE_MICROS], behindHoles(row));
  }

  private List<Extent> behindHoles(int row) {
    Ranges later = afterHoles.isEmpty() ? null : afterHoles.get(rows[row + HISTORY]);
    return later == null ? List.of() : later.after(rows[row + LENGTH]);
  }

  public long aliveMicrosAt(int row) {
    return rows[row + ALIVE_MICROS];
  }

  public void addAt(int row, long from, long to, long aliveMicros) {
    rows[row + CHANGED_AT] = ++version;
    if (from > rows[row + LENGTH]) {
      if (to > from) {
        afterHoles.computeIfAbsent(rows[row + HISTORY], history -> new Ranges()).add(from, to);
      }
      return;
    }
    long length = Math.max(rows[row + LENGTH], to);
    Ranges later = afterHoles.isEmpty() ? null : afterHoles.get(rows[row + HISTORY]);
    if (later != null) {
      length = later.firstMissing(length);
      if (later.end() <= length) {
        afterHoles.remove(rows[row + HISTORY]);
      }
    }
    rows[row + LENGTH] = length;
    rows[row + ALIVE_MICROS] = Math.max(rows[row + ALIVE_MICROS], aliveMicros);
  }

  public void clearAt(int row) {
    afterHoles.remove(rows[row + HISTORY]);
    rows[row + LENGTH] = 0;
    rows[row + ALIVE_MICROS] = 0;
    rows[row + CHANGED_AT] = ++version;
  }

  public synchronized void add(long history, long from, long to, long aliveMicros) {
    addAt(row(history), from, to, aliveMicros);
  }

  public synchronized void clear() {
    for (int row = 0; row < end; row += COLUMNS) {
      clearAt(row);
    }
  }

  /** The first offset from this one on that cannot be had. */
  public synchronized long firstMissing(long history, long from) {
    int row = COLUMNS * slots.follow(history);
    long offset = Math.max(from, row < 0 ? 0 : rows[row + LENGTH]);
    Ranges later = afterHoles.isEmpty() ? null : afterHoles.get(history);
    return later == null ? offset : later.firstMissing(offset);
  }

  /** How many of the bytes between two offsets cannot be had. */
  public synchronized long countMissing(long history, long from, long to) {
    long missing = 0;
    for (long at = firstMissing(history, from); at < to; ) {
      long until = Math.min(to, nextStart(history, at));
      missing += until - at;
      at = firstMissing(history, until);
    }
    return missing;
  }

  /** The first bytes that a store offers and that cannot be had here, if any. */
  public synchronized @Nullable Extent firstLacking(Message.Holding offer) {
    Extent lacking = firstLacking(offer.history(), offer.start(), offer.length());
    for (int i = 0; lacking == null && i < offer.behindHoles().size(); i++) {
      Extent offered = offer.behindHoles().get(i);
      lacking = firstLacking(offer.history(), offered.from(), offered.to());
    }
    return lacking;
  }

  private @Nullable Extent firstLacking(long history, long from, long to) {
    long missing = firstMissing(history, from);
    return missing < to ? new Extent(missing, Math.min(to, nextStart(history, missing))) : null;
  }

  /** All that can be had of a history, in order. */
  public synchronized List<Extent> extents(long history) {
    int row = COLUMNS * slots.follow(history);
    List<Extent> extents = new ArrayList<>();
    if (row >= 0) {
      extents.add(new Extent(0, rows[row + LENGTH]));
      extents.addAll(behindHoles(row));
    }
    return extents;
  }

  /** Where the hole with this offset ends, or {@link Long#MAX_VALUE}. */
  public synchronized long nextStart(long history, long missing) {
    Ranges later = afterHoles.get(history);
    return later == null ? Long.MAX_VALUE : later.nextStart(missing);
  }

  public synchronized int size() {
    return end / COLUMNS;
  }

  /** Rises with every change. */
  public synchronized long version() {
    return version;
  }

  /**
   * The histories that have changed since it had this version, in the order of ids. With 0, all.
   */
  public synchronized List<Length> changedSince(long earlier) {
    List<Length> changed = new ArrayList<>();
    for (int row = 0; row < end && version > earlier; row += COLUMNS) {
      if (rows[row + CHANGED_AT] > earlier && !forgotten.test(rows[row + HISTORY])) {
        changed.add(at(row));
      }
    }
    changed.sort(Comparator.comparingLong(Length::history));
    return changed;
  }

  /** Those with bytes after a hole. */
  public synchronized Set<Long> withHoles() {
    return Set.copyOf(afterHoles.keySet());
  }

  public synchronized List<Copy> copies() {
    List<Copy> copies = new ArrayList<>();
    for (int row = 0; row < end; row += COLUMNS) {
      if (!forgotten.test(rows[row + HISTORY])) {
        copies.add(new Copy(rows[row + HISTORY], rows[row + LENGTH], behindHoles(row)));
      }
    }
    return copies;
  }

  public void report(String run, GrowthListener into) {
    for (Length each : changedSince(0)) {
      if (each.length() > 0) {
        into.historyGrew(run, each.history(), each.length(), each.aliveMicros());
      }
    }
  }
}
