package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest events of one flag, in the order in which they were read. A share follows the logs of
 * its own flags and keys, so it never visits a history for the sake of others.
 *
 * <pre>
 * entry:  timeline and position; type and time; wall time; the key's number;
 *         then the words of a key that has no number; then, if the type is VALUE, the value
 * </pre>
 */
public final class ChangeLog {
  static final int PLACE = 0;
  static final int TYPE_AND_TIME = 1;
  static final int WALL = 2;
  static final int KEY_NUMBER = 3;
  static final int KEY_TEXT = 4;

  /** The log has room for so many of the largest steps. */
  private static final int STEPS_KEPT = 3;

  private static final int MIN_WORDS = 64;
  private static final int MAX_WORDS = 1 << 19;

  private final int flag;
  private final HeapAllowance.Lease heap;
  private long[] words = {};

  /** What wakes each. */
  private final List<Runnable> followers = new ArrayList<>(1);

  // Counted in words.
  private long first;
  private long end;
  private long endAtStep;
  private long endAtReview;

  private long entries;
  private long step;
  private long latestTime;

  ChangeLog(int flag, HeapAllowance.Lease heap) {
    this.flag = flag;
    this.heap = heap;
  }

  static int valueWords(long typeAndTime) {
    return PackedPoint.timeline(typeAndTime) == HistoryFormat.VALUE ? 1 : 0;
  }

  Reader follow(Runnable wake, Runnable closed) {
    followers.add(wake);
    return new Reader(
        () -> {
          followers.remove(wake);
          closed.run();
        });
  }

  boolean isFollowed() {
    return !followers.isEmpty();
  }

  /** Gives back the room that nothing has needed since the last call. */
  void shrink() {
    long written = end - endAtReview;
    endAtReview = end;
    long needed = 2 * Long.highestOneBit(written);
    if (needed < words.length) {
      resize((int) needed);
    }
  }

  void add(long stepNumber, long[] entry, int at, int length) {
    if (step != stepNumber) {
      step = stepNumber;
      endAtStep = end;
      followers.forEach(Runnable::run);
    }
    long wanted = STEPS_KEPT * (end + length - endAtStep);
    if (wanted > words.length && words.length < MAX_WORDS) {
      resize((int) Math.max(MIN_WORDS, Math.min(MAX_WORDS, 2 * Long.highestOneBit(wanted - 1))));
    }
    long[] ring = words;
    for (int i = 0; i < Math.min(length, ring.length); i++) {
      ring[((int) end + i) & (ring.length - 1)] = entry[at + i];
    }
    end += length;
    entries++;
    latestTime = Math.max(latestTime, PackedPoint.time(entry[at + TYPE_AND_TIME]));
    first = Math.max(first, end - ring.length);
  }

  /** Does nothing if the heap is refused. Readers that miss an entry scan the histories. */
  private void resize(int length) {
    if (heap.hold((long) Long.BYTES * length)) {
      long[] ring = new long[length];
      first = Math.max(first, end - length);
      for (long word = first; word < end; word++) {
        ring[(int) word & (length - 1)] = word(word);
      }
      words = ring;
    }
  }

  private long word(long index) {
    return words[(int) index & (words.length - 1)];
  }

  /** Reads the entries that were added after it was made. The getters describe the latest. */
  public final class Reader {
    private long entry;
    private long next = end;
    private long passed = entries;

    private final Runnable leave;

    Reader(Runnable leave) {
      this.leave = leave;
    }

    /** Another reader at the same place. */
    public Reader copy() {
      var copy = new Reader(() -> {});
      copy.next = next;
      copy.passed = passed;
      return copy;
    }

    /** Whether an entry that it has not read has been overwritten. Only skipping helps then. */
    public boolean hasMissed() {
      return next < first;
    }

    /** The highest Lamport time of any entry, even of one that has been overwritten. */
    public long latestTime() {
      return latestTime;
    }

    public long unread() {
      return entries - passed;
    }

    public long unreadBytes() {
      return Long.BYTES * (end - next);
    }

    void close() {
      leave.run();
      if (followers.isEmpty()) {
        resize(0);
      }
    }

    public void skipAll() {
      next = end;
      passed = entries;
    }

    /** Moves on to the next entry, or returns false if there is none. */
    public boolean next() {
      if (next == end) {
        return false;
      }
      entry = next;
      next += KEY_TEXT + (hasText() ? Key.wordCount(word(entry + KEY_TEXT)) : 0);
      next += valueWords(word(entry + TYPE_AND_TIME));
      passed++;
      return true;
    }

    private boolean hasText() {
      return word(entry + KEY_NUMBER) == HistoryDecoder.TEXT_KEY;
    }

    public int flag() {
      return flag;
    }

    public int timeline() {
      return PackedPoint.timeline(word(entry + PLACE));
    }

    public long position() {
      return PackedPoint.time(word(entry + PLACE));
    }

    /** RAISE, LOWER, or that of a record which changes no flag. */
    public int type() {
      return hasValue() ? HistoryFormat.RAISE : PackedPoint.timeline(word(entry + TYPE_AND_TIME));
    }

    /** Whether the event sets a gauge. */
    public boolean hasValue() {
      return valueWords(word(entry + TYPE_AND_TIME)) > 0;
    }

    /** 0 unless it {@link #hasValue}. */
    public long value() {
      return hasValue() ? word(next - 1) : 0;
    }

    public long time() {
      return PackedPoint.time(word(entry + TYPE_AND_TIME));
    }

    public long wall() {
      return word(entry + WALL);
    }

    /** As {@link Key#route}, for a keyed flag, but without making the key. */
    public int route() {
      return Key.route(word(entry + (hasText() ? KEY_TEXT + Key.DIGEST : KEY_NUMBER)));
    }

    public Key key() {
      if (!hasText()) {
        return FlagNames.isKeyed(flag) ? Key.of(word(entry + KEY_NUMBER)) : Key.NONE;
      }
      long[] text = new long[Key.wordCount(word(entry + KEY_TEXT))];
      for (int i = 0; i < text.length; i++) {
        text[i] = word(entry + KEY_TEXT + i);
      }
      return Key.ofWords(text);
    }
  }
}
