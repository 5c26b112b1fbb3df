package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.SKIP;

import java.util.Arrays;

/**
 * A few consecutive events of a process. The getters describe one of them, at first the first. An
 * entry of type SKIP is no event: it gives the time, position and wall time from which the history
 * goes on.
 *
 * <pre>
 * entry:   time, position, wall time, kind, detail; then the words of a key that is text; then any value
 * kind:    the key's {@link Key#route route}, flag, has a value, has a note, the key is text, type
 * detail:  a numeric key; how many words a text has; or when a restart's predecessor was last seen
 * </pre>
 */
sealed class EventRow permits EventRowDraft {
  static final int TIME = 0;
  static final int POSITION = 1;
  static final int WALL = 2;
  static final int KIND = 3;
  static final int DETAIL = 4;
  static final int TEXT = 5;
  static final int TEXT_KEY = 16;
  static final int HAS_NOTE = 32;
  static final int VALUE_SHIFT = 6;
  static final int FLAG_SHIFT = 7;

  private static final int TYPE_MASK = 15;

  long[] words;
  int at;
  int end;

  EventRow(long[] words, int start, int end) {
    this.words = words;
    at = start;
    this.end = end;
  }

  /** Has only a SKIP. */
  static EventRow ofState(long time, long position, long wall) {
    return new EventRow(new long[] {time, position, wall, SKIP, 0}, 0, TEXT);
  }

  /** A copy of this entry and the later ones. */
  final EventRow copyRest() {
    return new EventRow(Arrays.copyOfRange(words, at, end), 0, end - at);
  }

  /**
   * Appends the entries that the filter admits to so many words, and returns how many there are
   * then. It moves past the last entry.
   */
  final int copyAdmitted(FlagFilter filter, long[] to, int length, boolean lastToo) {
    int filled = length;
    for (int next; at < end; at = next) {
      next = following();
      if (filter.admits(flag(), route()) || (lastToo && next == end)) {
        System.arraycopy(words, at, to, filled, next - at);
        filled += next - at;
      }
    }
    return filled;
  }

  private int following() {
    return keyEnd() + ((int) words[at + KIND] >>> VALUE_SHIFT & 1);
  }

  private int keyEnd() {
    return at + TEXT + ((words[at + KIND] & TEXT_KEY) == 0 ? 0 : (int) words[at + DETAIL]);
  }

  /** Moves on, perhaps past the last. */
  final void next() {
    at = following();
  }

  final boolean isLast() {
    return following() == end;
  }

  final boolean hasEntry() {
    return at < end;
  }

  /** Moves on to the last entry by this time, if that is a later one. */
  final EventRow toLastBy(long time) {
    for (int next = following(); next < end && words[next + TIME] <= time; next = following()) {
      at = next;
    }
    return this;
  }

  /** Moves on to the first entry beyond this position, which the row must have. */
  final EventRow toFirstBeyond(long position) {
    while (position() <= position) {
      next();
    }
    return this;
  }

  final long time() {
    return words[at + TIME];
  }

  final long position() {
    return words[at + POSITION];
  }

  final long wall() {
    return words[at + WALL];
  }

  final int type() {
    return (int) words[at + KIND] & TYPE_MASK;
  }

  final int flag() {
    return (int) words[at + KIND] >>> FLAG_SHIFT;
  }

  final int route() {
    return (int) (words[at + KIND] >>> Integer.SIZE);
  }

  final boolean hasNote() {
    return (words[at + KIND] & HAS_NOTE) != 0;
  }

  final boolean hasValue() {
    return following() > keyEnd();
  }

  final long value() {
    return hasValue() ? words[keyEnd()] : 0;
  }

  final Key key() {
    if ((words[at + KIND] & TEXT_KEY) != 0) {
      return Key.ofWords(Arrays.copyOfRange(words, at + TEXT, keyEnd()));
    }
    return FlagNames.isKeyed(flag()) ? Key.of(words[at + DETAIL]) : Key.NONE;
  }

  /** The event's wall time, except that what a restart ends had ended with the old process. */
  final long lastAlive() {
    return words[at + (type() == RESTART ? DETAIL : WALL)];
  }
}
