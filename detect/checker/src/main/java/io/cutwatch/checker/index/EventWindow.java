package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.HistoryDecoder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The events of a process, in order. An entry of type SKIP is no event: it gives the time, position
 * and wall time from which the history goes on.
 *
 * <pre>
 * entry:   time, position, wall time, kind, detail
 * kind:    the key's {@link Key#route route}, flag, has a note, the key is text, type
 * detail:  a numeric key; the place of a text key; or when a restart's predecessor was last seen
 * </pre>
 */
final class EventWindow extends Window {
  static final int WIDTH = 5;
  private static final int TIME = 0;
  private static final int POSITION = 1;
  private static final int WALL = 2;
  private static final int KIND = 3;
  private static final int DETAIL = 4;

  private static final int EXCERPT_ENTRIES = 16;

  private static final int TYPE_MASK = 15;
  private static final int TEXT_KEY = 16;
  private static final int HAS_NOTE = 32;
  private static final int FLAG_SHIFT = 6;

  private final WindowBudget budget;
  private @Nullable KeyTexts texts;
  private long lastTime;

  /** The window is to hold every event after this point. */
  EventWindow(WindowBudget budget, long time, long position, long wall) {
    super(WIDTH, budget);
    this.budget = budget;
    put(time, position, wall, SKIP, 0);
  }

  /** Adds the change of a flag that was just read. */
  void addChange(int type, int flag, Key key, HistoryDecoder record, boolean noted) {
    long kind = kind(type == RAISE || type == RAISE_KEY ? RAISE : LOWER, flag, noted);
    long detail = 0;
    if (FlagNames.isKeyed(flag)) {
      kind |= (long) key.route() << Integer.SIZE;
      detail = key.number();
      if (key.wordCount() > 0) {
        detail = addText(key);
        kind |= TEXT_KEY;
      }
    }
    add(record, kind, detail);
  }

  private long addText(Key key) {
    if (texts == null) {
      texts = new KeyTexts(budget);
    }
    return texts.add(key);
  }

  /** Of a block's window: a copy of a few entries, in which this one follows {@link #first}. */
  EventWindow excerpt(long from) {
    long before = from - 1;
    var copy =
        new EventWindow(WindowBudget.UNBOUNDED, time(before), position(before), wall(before));
    int count = (int) Math.min(end - from, EXCERPT_ENTRIES - 1);
    copy.reserve(count);
    for (long index = from; index < from + count; index++) {
      long kind = words[slot(index) + KIND];
      long detail =
          (kind & TEXT_KEY) == 0
              ? words[slot(index) + DETAIL]
              : copy.addText(Objects.requireNonNull(key(index)));
      copy.put(time(index), position(index), wall(index), kind, detail);
    }
    return copy;
  }

  /** Adds any other event that was just read. */
  void addEvent(int type, HistoryDecoder record, boolean noted, long wallBefore) {
    add(record, kind(type, FlagNames.NONE, noted), wallBefore);
  }

  /** Adds the SKIP that was just read, unless it would hide an event at the same time. */
  void addSkip(HistoryDecoder record) {
    if (record.time() > time(end - 1) || record.position() > position(end - 1)) {
      add(record, SKIP, 0);
    }
  }

  private static long kind(int type, int flag, boolean noted) {
    return (long) flag << FLAG_SHIFT | (noted ? HAS_NOTE : 0) | type;
  }

  private void add(HistoryDecoder record, long kind, long detail) {
    reserve(1);
    put(record.time(), record.position(), record.wall(), kind, detail);
  }

  private void put(long time, long position, long wall, long kind, long detail) {
    int slot = slot(end++);
    lastTime = time;
    words[slot + TIME] = time;
    words[slot + POSITION] = position;
    words[slot + WALL] = wall;
    words[slot + KIND] = kind;
    words[slot + DETAIL] = detail;
  }

  @Override
  long highest() {
    return lastTime;
  }

  private int slot(long index) {
    return WIDTH * ((int) index & mask);
  }

  /** The last entry by this time, or {@code first() - 1}. */
  long lastBy(long time) {
    return lastAtMost(time);
  }

  /** The first entry beyond this position, which must be in the window. */
  long firstBeyond(long position) {
    // Only a SKIP keeps positions from being consecutive.
    long counted = end - (position(end - 1) - position);
    boolean right =
        counted > first() && position(counted - 1) == position && position(counted) > position;
    return right ? counted : lastAtMost(POSITION, position, end - 1) + 1;
  }

  /** Drops the events up to this position, which must be in the window. */
  void dropThrough(long position) {
    startAt(lastAtMost(POSITION, position, end - 1));
  }

  long time(long index) {
    return words[slot(index) + TIME];
  }

  long position(long index) {
    return words[slot(index) + POSITION];
  }

  long wall(long index) {
    return words[slot(index) + WALL];
  }

  int type(long index) {
    return (int) words[slot(index) + KIND] & TYPE_MASK;
  }

  int flag(long index) {
    return (int) words[slot(index) + KIND] >>> FLAG_SHIFT;
  }

  int route(long index) {
    return (int) (words[slot(index) + KIND] >>> Integer.SIZE);
  }

  boolean hasNote(long index) {
    return (words[slot(index) + KIND] & HAS_NOTE) != 0;
  }

  /** Null if the key is a text that has been overwritten. */
  @Nullable Key key(long index) {
    long detail = words[slot(index) + DETAIL];
    if (texts != null && (words[slot(index) + KIND] & TEXT_KEY) != 0) {
      return texts.get(detail);
    }
    return FlagNames.isKeyed(flag(index)) ? Key.of(detail) : Key.NONE;
  }

  /** The event's wall time, except that what a restart ends had ended with the old process. */
  long lastAlive(long index) {
    return words[slot(index) + (type(index) == RESTART ? DETAIL : WALL)];
  }

  long bytes() {
    return (long) Long.BYTES * (words.length + (texts == null ? 0 : texts.words.length));
  }
}
