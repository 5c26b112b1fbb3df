package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.probe.internal.HistoryFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A few hundred consecutive records of one history, decoded into one array that is later reused.
 *
 * <pre>
 * from the front, for each receive:  own time, {@link Heard sender and its time}
 * from the back, for each event:     time, wall time, flag and type, detail
 * </pre>
 *
 * <p>The detail is a numeric key or, for a restart, when the predecessor was last seen alive.
 */
public final class Block {
  static final int WORDS = 1024;
  static final long[] NO_WORDS = {};

  private static final int LINE_WORDS = 8;
  private static final int FIRST_WORDS = 32;
  private static final int HEARD_WORDS = 2;
  private static final int EVENT_WORDS = 4;
  private static final int WALL = 1;
  private static final int KIND = 2;
  private static final int DETAIL = 3;
  private static final int TYPE_BITS = 4;
  private static final int TEXT_BYTES = 56;
  private static final int OWN_BYTES = 256;

  /** Where a block starts, and the decoder's state there. */
  record Start(long offset, long time, long position, long wall, long summary) {}

  final long number;
  final Start start;
  private final long startTime;
  boolean used;

  /** The next block's start time, once there is one. */
  long endTime = Long.MAX_VALUE;

  private long[] words;
  private int heardCount;
  private int eventCount;
  private boolean evicted;
  private int heardHint;
  private long heardHintTime;
  private int eventHint;

  private @Nullable String @Nullable [] keys;
  private @Nullable String @Nullable [] notes;
  private @Nullable String nextNote;
  private int textBytes;

  Block(long number, Start start, long[] words) {
    this.number = number;
    this.start = start;
    this.words = words;
    startTime = start.time();
  }

  void addHeard(long at, long heard) {
    makeRoom(HEARD_WORDS);
    words[HEARD_WORDS * heardCount] = at;
    words[HEARD_WORDS * heardCount++ + 1] = heard;
  }

  /** Adds the ordinary receives that come next, until it is full. */
  void addReceives(HistoryDecoder record, int[] peers, int peerCount) {
    int end = Math.min(words.length, WORDS - EVENT_WORDS + HEARD_WORDS) - EVENT_WORDS * eventCount;
    heardCount =
        record.nextReceives(peers, peerCount, words, HEARD_WORDS * heardCount, end) / HEARD_WORDS;
  }

  void addNote(String note) {
    nextNote = note;
  }

  void addEvent(int type, int flag, HistoryDecoder record, long wallBefore) {
    makeRoom(EVENT_WORDS);
    int at = wordOf(eventCount);
    words[at] = record.time();
    words[at + WALL] = record.wall();
    words[at + KIND] = (long) flag << TYPE_BITS | type;
    words[at + DETAIL] = type == HistoryFormat.RESTART ? wallBefore : record.keyNumber();
    if (FlagNames.isKeyed(flag) && record.keyNumber() == HistoryDecoder.TEXT_KEY) {
      keys = with(keys, record.text());
    }
    if (nextNote != null) {
      notes = with(notes, nextNote);
      nextNote = null;
    }
    eventCount++;
  }

  /** Loads the places of the next few records. The result means nothing. */
  long touchEnds() {
    int front = HEARD_WORDS * heardCount;
    int back = wordOf(eventCount);
    return back - front < 4 * LINE_WORDS
        ? 0
        : words[front] + words[front + LINE_WORDS] + words[front + 2 * LINE_WORDS] + words[back];
  }

  /** Loads so many events from this one, with the misses overlapping. The result means nothing. */
  long touchEvents(int from, int count) {
    long sum = 0;
    for (int i = from; i < Math.min(eventCount, from + count) && !evicted; i += 2) {
      sum += time(i);
    }
    return sum;
  }

  private int usedWords() {
    return HEARD_WORDS * heardCount + EVENT_WORDS * eventCount;
  }

  private void makeRoom(int needed) {
    if (usedWords() + needed > words.length) {
      long[] larger = new long[Math.max(FIRST_WORDS, 2 * words.length)];
      int back = EVENT_WORDS * eventCount;
      System.arraycopy(words, 0, larger, 0, HEARD_WORDS * heardCount);
      System.arraycopy(words, words.length - back, larger, larger.length - back, back);
      words = larger;
    }
  }

  private @Nullable String[] with(@Nullable String @Nullable [] texts, String text) {
    @Nullable String[] roomy = texts == null ? new String[0] : texts;
    if (eventCount >= roomy.length) {
      roomy = Arrays.copyOf(roomy, 2 * eventCount + 2);
    }
    roomy[eventCount] = text;
    textBytes += TEXT_BYTES + 2 * text.length();
    return roomy;
  }

  /** A note stays in the block of its event. */
  boolean isFull() {
    return usedWords() > WORDS - EVENT_WORDS && nextNote == null;
  }

  long bytes() {
    return OWN_BYTES + (long) words.length * Long.BYTES + textBytes;
  }

  /** Gives up its array. Whoever still holds the block must fetch it again. */
  long[] evict() {
    long[] freed = words;
    words = NO_WORDS;
    keys = null;
    notes = null;
    evicted = true;
    return freed;
  }

  boolean isEvicted() {
    return evicted;
  }

  public long number() {
    return number;
  }

  /** Earlier blocks hold no event after this time, and nothing heard after the next. */
  public long startTime() {
    return startTime;
  }

  /** Whether no block follows it yet. */
  public boolean isLast() {
    return endTime == Long.MAX_VALUE;
  }

  /** Where the summary of all that earlier blocks heard is in scratch, if there is one. */
  long summary() {
    return start.summary();
  }

  public int heardCount() {
    return heardCount;
  }

  public int heardThrough(long time) {
    long last = heardCount == 0 ? 0 : heardAt(heardCount - 1);
    if (time >= last) {
      return heardCount;
    }
    // Receives are spread about evenly, so a guess from the last answer saves cache misses.
    long ahead =
        (time - Math.max(heardHintTime, startTime)) * heardCount / Math.max(1, last - startTime);
    int guess = (int) Math.max(0, Math.min(heardCount, heardHint + ahead));
    heardHint = countAtMost(0, HEARD_WORDS, heardCount, guess, time);
    heardHintTime = time;
    return heardHint;
  }

  public long heardAt(int index) {
    return words[HEARD_WORDS * index];
  }

  public long heard(int index) {
    return words[HEARD_WORDS * index + 1];
  }

  /** A time, at least this one, that these receives heard from the sender; or else 0. */
  public long lastHeardFrom(int sender, long least, int from, int to) {
    long lowest = Heard.of(sender, least);
    long span = Heard.time(-1) - least;
    for (int i = to - 1; i >= from && heardAt(i) > least; i--) {
      long above = heard(i) - lowest;
      if (Long.compareUnsigned(above, span) <= 0) {
        return least + above;
      }
    }
    return 0;
  }

  int eventCount() {
    return eventCount;
  }

  int eventsThrough(long time) {
    eventHint = countAtMost(wordOf(0), -EVENT_WORDS, eventCount, eventHint, time);
    return eventHint;
  }

  private int wordOf(int event) {
    return words.length - EVENT_WORDS * (event + 1);
  }

  long time(int event) {
    return words[wordOf(event)];
  }

  long wall(int event) {
    return words[wordOf(event) + WALL];
  }

  int type(int event) {
    return (int) words[wordOf(event) + KIND] & ((1 << TYPE_BITS) - 1);
  }

  int flag(int event) {
    return (int) words[wordOf(event) + KIND] >>> TYPE_BITS;
  }

  /** Empty for a flag without keys. */
  String key(int event) {
    if (!FlagNames.isKeyed(flag(event))) {
      return "";
    }
    String text = textAt(keys, event);
    return text != null ? text : Long.toString(words[wordOf(event) + DETAIL]);
  }

  long keyNumber(int event) {
    return words[wordOf(event) + DETAIL];
  }

  @Nullable String note(int event) {
    return textAt(notes, event);
  }

  /** The event's wall time, except that what a restart ends had ended with the old process. */
  long lastAlive(int event) {
    return words[wordOf(event) + (type(event) == HistoryFormat.RESTART ? DETAIL : WALL)];
  }

  private static @Nullable String textAt(@Nullable String @Nullable [] texts, int event) {
    return texts == null || event >= texts.length ? null : texts[event];
  }

  /** Gallops from the last answer, since one question is mostly near the one before. */
  private int countAtMost(int first, int step, int count, int hint, long bound) {
    int low = hint;
    int high = hint;
    for (int stride = 2; low > 0 && words[first + step * (low - 1)] > bound; stride *= 4) {
      high = low - 1;
      low = Math.max(0, high - stride);
    }
    for (int stride = 2; high < count && words[first + step * high] <= bound; stride *= 4) {
      low = high + 1;
      high = Math.min(count, low + stride);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (words[first + step * middle] <= bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
