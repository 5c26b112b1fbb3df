package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.SKIP;

import java.util.Arrays;

/**
 * Reads a few consecutive events of a process. The getters describe one of them, at first the
 * first. An entry of type SKIP is no event: it gives the time, position and wall time from which
 * the history goes on.
 *
 * <pre>
 * header:  how many words its entries have
 * entry:   time and half of the kind; position and the other half; wall time; detail;
 *          then the words of a key that is text; then any value
 * kind:    flag, has a value, has a note, the key is text, type
 * detail:  a numeric key; how many words a text has; or when a restart's predecessor was last seen
 * </pre>
 */
public final class EventRow {
  private static final int TIME = 0;
  private static final int POSITION = 1;
  private static final int WALL = 2;
  private static final int DETAIL = 3;
  static final int TEXT = 4;

  private static final int HALF = Character.SIZE;
  static final int TEXT_KEY = 16;
  static final int HAS_NOTE = 32;
  static final int HAS_VALUE = 64;
  static final int FLAG_SHIFT = 7;
  static final int KEYED = 1 << FLAG_SHIFT;
  private static final int TYPE_MASK = 15;

  private final long[] words;
  private final int end;
  private int at;

  EventRow(long[] words, int start, int end) {
    this.words = words;
    at = start;
    this.end = end;
  }

  /** The row whose header is here. */
  static EventRow at(long[] words, int header) {
    return new EventRow(words, header + 1, header + 1 + (int) words[header]);
  }

  /** Has only a SKIP. */
  static EventRow ofState(long time, long position, long wall) {
    long[] entry = new long[TEXT];
    write(entry, 0, time, position, SKIP, wall, 0);
    return new EventRow(entry, 0, TEXT);
  }

  static void write(
      long[] out, int at, long time, long position, int kind, long wall, long detail) {
    out[at + TIME] = time << HALF | (char) kind;
    out[at + POSITION] = position << HALF | kind >>> HALF;
    out[at + WALL] = wall;
    out[at + DETAIL] = detail;
  }

  /**
   * Appends the entries that the filter admits to so many words, and returns how many there are
   * then. It moves past the last entry.
   */
  int copyAdmitted(FlagFilter filter, long[] to, int length, boolean lastToo) {
    int filled = length;
    for (int next; at < end; at = next) {
      next = following();
      if (filter.admits(this) || (lastToo && next == end)) {
        System.arraycopy(words, at, to, filled, next - at);
        filled += next - at;
      }
    }
    return filled;
  }

  private boolean has(int bitOfKind) {
    return (words[at + TIME] & bitOfKind) != 0;
  }

  long detail() {
    return words[at + DETAIL];
  }

  /** The words of a key that is text. */
  int textWords() {
    return textWordsAt(words, at);
  }

  static int textWordsAt(long[] words, int entry) {
    return (words[entry + TIME] & TEXT_KEY) != 0 ? (int) words[entry + DETAIL] : 0;
  }

  private int following() {
    return at + TEXT + textWords() + (hasValue() ? 1 : 0);
  }

  /** Moves on, perhaps past the last. */
  void next() {
    at = following();
  }

  boolean isLast() {
    return following() == end;
  }

  boolean hasEntry() {
    return at < end;
  }

  /** Moves on to the last entry by this time, if that is a later one. */
  EventRow toLastBy(long time) {
    for (int next = following(); next < end && timeAt(next) <= time; next = following()) {
      at = next;
    }
    return this;
  }

  /** Moves on to the first entry beyond this position, which the row must have. */
  EventRow toFirstBeyond(long position) {
    while (position() <= position) {
      next();
    }
    return this;
  }

  private long timeAt(int entry) {
    return timeIn(words[entry + TIME]);
  }

  static long timeIn(long firstWord) {
    return firstWord >>> HALF;
  }

  static int typeIn(long firstWord) {
    return (int) firstWord & TYPE_MASK;
  }

  public long time() {
    return timeAt(at);
  }

  public long position() {
    return words[at + POSITION] >>> HALF;
  }

  public long wall() {
    return words[at + WALL];
  }

  /** RAISE, LOWER, or that of a record which changes no flag. */
  public int type() {
    return typeIn(words[at + TIME]);
  }

  public boolean raises() {
    return type() == RAISE;
  }

  public int flag() {
    return ((int) words[at + POSITION] << HALF | (char) words[at + TIME]) >>> FLAG_SHIFT;
  }

  /** As {@link Key#route}, but without making the key; 0 if it has none. */
  public int route() {
    if (has(TEXT_KEY)) {
      return Key.route(words[at + TEXT + Key.DIGEST]);
    }
    return FlagNames.isKeyed(flag()) ? Key.route(detail()) : 0;
  }

  boolean hasNote() {
    return has(HAS_NOTE);
  }

  public boolean hasValue() {
    return has(HAS_VALUE);
  }

  public long value() {
    return hasValue() ? words[at + TEXT + textWords()] : 0;
  }

  public Key key() {
    if (!has(TEXT_KEY)) {
      return FlagNames.isKeyed(flag()) ? Key.of(detail()) : Key.NONE;
    }
    return Key.ofWords(Arrays.copyOfRange(words, at + TEXT, at + TEXT + textWords()));
  }

  /** The event's wall time, except that what a restart ends had ended with the old process. */
  long lastAlive() {
    return type() == RESTART ? detail() : wall();
  }
}
