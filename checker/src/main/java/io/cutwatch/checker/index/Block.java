package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.probe.internal.HistoryFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A few hundred consecutive records of one history, decoded: what it heard, and its events. */
public final class Block {
  static final int RECORDS = 512;
  private static final int FIRST_CAPACITY = 16;
  private static final int HEARD_BYTES = 20;
  private static final int EVENT_BYTES = 28;
  private static final int TEXT_BYTES = 56;
  private static final int OWN_BYTES = 256;
  private static final int TYPE_BITS = 4;

  /** Where a block starts, and the decoder's state there. */
  record Start(long offset, long time, long position, long wall, long summary) {}

  final long number;
  final Start start;
  boolean used;

  private int heardCount;
  private long[] heardAt;
  private int[] senders;
  private long[] sentAt;

  private int eventCount;
  private long[] times;
  private long[] walls;
  private int[] kinds;

  /** A numeric key or, for a restart, when the predecessor was last seen alive. */
  private long[] details;

  private @Nullable String @Nullable [] keys;
  private @Nullable String @Nullable [] notes;
  private @Nullable String nextNote;
  private int textBytes;

  /** {@code like} is a neighbour, whose counts are a good guess at this block's. */
  Block(long number, Start start, @Nullable Block like) {
    this.number = number;
    this.start = start;
    int heard = like == null ? 0 : Math.min(RECORDS, like.heardCount + FIRST_CAPACITY);
    int events = like == null ? 0 : Math.min(RECORDS, like.eventCount + like.eventCount / 4);
    heardAt = new long[heard];
    senders = new int[heard];
    sentAt = new long[heard];
    times = new long[events];
    walls = new long[events];
    kinds = new int[events];
    details = new long[events];
  }

  void addHeard(long at, int sender, long senderTime) {
    if (heardCount == heardAt.length) {
      int capacity = Math.max(FIRST_CAPACITY, 2 * heardCount);
      heardAt = Arrays.copyOf(heardAt, capacity);
      senders = Arrays.copyOf(senders, capacity);
      sentAt = Arrays.copyOf(sentAt, capacity);
    }
    heardAt[heardCount] = at;
    senders[heardCount] = sender;
    sentAt[heardCount++] = senderTime;
  }

  void addNote(String note) {
    nextNote = note;
  }

  void addEvent(int type, int flag, HistoryDecoder record, long wallBefore) {
    if (eventCount == times.length) {
      int capacity = Math.max(FIRST_CAPACITY, 2 * eventCount);
      times = Arrays.copyOf(times, capacity);
      walls = Arrays.copyOf(walls, capacity);
      kinds = Arrays.copyOf(kinds, capacity);
      details = Arrays.copyOf(details, capacity);
    }
    times[eventCount] = record.time();
    walls[eventCount] = record.wall();
    kinds[eventCount] = flag << TYPE_BITS | type;
    details[eventCount] = type == HistoryFormat.RESTART ? wallBefore : record.keyNumber();
    if (FlagNames.isKeyed(flag) && record.keyNumber() == HistoryDecoder.TEXT_KEY) {
      keys = with(keys, record.text());
    }
    if (nextNote != null) {
      notes = with(notes, nextNote);
      nextNote = null;
    }
    eventCount++;
  }

  private @Nullable String[] with(@Nullable String @Nullable [] texts, String text) {
    @Nullable String[] roomy = texts == null ? new String[times.length] : texts;
    if (roomy.length < times.length) {
      roomy = Arrays.copyOf(roomy, times.length);
    }
    roomy[eventCount] = text;
    textBytes += TEXT_BYTES + 2 * text.length();
    return roomy;
  }

  /** A note stays in the block of its event. */
  boolean isFull() {
    return heardCount + eventCount >= RECORDS && nextNote == null;
  }

  long bytes() {
    return OWN_BYTES
        + (long) heardAt.length * HEARD_BYTES
        + (long) times.length * EVENT_BYTES
        + textBytes;
  }

  public long number() {
    return number;
  }

  /** Earlier blocks hold no event after this time, and nothing heard after the next. */
  public long startTime() {
    return start.time();
  }

  /** Where the summary of all that earlier blocks heard is in scratch, if there is one. */
  public long summary() {
    return start.summary();
  }

  public int heardCount() {
    return heardCount;
  }

  public int heardThrough(long time) {
    return countAtMost(heardAt, heardCount, time);
  }

  public long heardAt(int index) {
    return heardAt[index];
  }

  public int sender(int index) {
    return senders[index];
  }

  public long sentAt(int index) {
    return sentAt[index];
  }

  int eventCount() {
    return eventCount;
  }

  int eventsThrough(long time) {
    return countAtMost(times, eventCount, time);
  }

  long time(int event) {
    return times[event];
  }

  long wall(int event) {
    return walls[event];
  }

  int type(int event) {
    return kinds[event] & ((1 << TYPE_BITS) - 1);
  }

  int flag(int event) {
    return kinds[event] >>> TYPE_BITS;
  }

  /** Empty for a flag without keys. */
  String key(int event) {
    if (!FlagNames.isKeyed(flag(event))) {
      return "";
    }
    String text = textAt(keys, event);
    return text != null ? text : Long.toString(details[event]);
  }

  @Nullable String note(int event) {
    return textAt(notes, event);
  }

  /** The event's wall time, except that what a restart ends had ended with the old process. */
  long lastAlive(int event) {
    return type(event) == HistoryFormat.RESTART ? details[event] : walls[event];
  }

  private static @Nullable String textAt(@Nullable String @Nullable [] texts, int event) {
    return texts == null || event >= texts.length ? null : texts[event];
  }

  private static int countAtMost(long[] sorted, int count, long bound) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] <= bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
