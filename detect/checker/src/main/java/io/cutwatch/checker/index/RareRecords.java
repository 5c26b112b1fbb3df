package io.cutwatch.checker.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.history.HistoryDecoder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads the news of records that concern a history as a whole, such as its opening, flags' names,
 * notes, gaps, doubts, restarts and end. They are copied as they were stored, so the common records
 * need no room for anything that these say. So is why the rest of a history is unreadable.
 *
 * <pre>
 * entry:  timeline, kind, the record's length; the time, position and wall time before the record;
 *         the offset at which it ends in its history; then its bytes
 * </pre>
 */
final class RareRecords {
  /** Beside the types of records. */
  static final int UNREADABLE = -2;

  // The kinds, which are otherwise UNREADABLE. That has its cause in place of a record.
  private static final int UNOPENED = 0;
  private static final int VECTOR = 1;
  private static final int DIRECT = 2;

  private static final int TIMELINE = 0;
  private static final int KIND = 1;
  private static final int LENGTH = 2;
  private static final int TIME = 3;
  private static final int POSITION = 4;
  private static final int WALL = 5;
  private static final int END_OFFSET = 6;
  private static final int RECORD = 7;

  /** At the present record. */
  final HistoryDecoder record = new HistoryDecoder();

  private final long[] words;
  private final int end;
  private int at;
  private int next;
  private int type;
  private String cause = "";

  /** Starts before the first. */
  RareRecords(Draft news) {
    words = news.words;
    end = news.size;
  }

  /** For a record that the history's state has yet to take. */
  static void write(Draft draft, RecordState before, byte[] bytes, int from, int to, long end) {
    int kind = before.isDirect() ? DIRECT : before.isOpened() ? VECTOR : UNOPENED;
    draft.addAll(before.number(), kind, to - from);
    draft.addAll(before.known(), before.position(), before.latestWall(), end);
    addBytes(draft, Arrays.copyOfRange(bytes, from, to));
  }

  static void writeUnreadable(Draft draft, int timeline, String cause) {
    byte[] text = cause.getBytes(UTF_8);
    draft.addAll(timeline, UNREADABLE, text.length, 0, 0, 0, 0);
    addBytes(draft, text);
  }

  private static void addBytes(Draft draft, byte[] bytes) {
    int length = wordsFor(bytes.length);
    int at = draft.extend(length);
    byte[] padded = Arrays.copyOf(bytes, Long.BYTES * length);
    ByteBuffer.wrap(padded).asLongBuffer().get(draft.words, at, length);
  }

  private static int wordsFor(int bytes) {
    return (bytes + Long.BYTES - 1) / Long.BYTES;
  }

  /** Moves on to the next record, or returns false if there is none. */
  boolean next() {
    at = next;
    if (at == end) {
      return false;
    }
    int length = (int) word(LENGTH);
    next = at + RECORD + wordsFor(length);
    long kind = word(KIND);
    if (kind == UNOPENED) {
      record.reset();
    } else {
      record.resume(kind == DIRECT, word(TIME), word(POSITION), wallBefore());
    }
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * wordsFor(length));
    bytes.asLongBuffer().put(words, at + RECORD, wordsFor(length));
    record.feed(bytes.array(), 0, length);
    type = kind == UNREADABLE ? UNREADABLE : record.next();
    cause = kind == UNREADABLE ? new String(bytes.array(), 0, length, UTF_8) : "";
    return true;
  }

  private long word(int field) {
    return words[at + field];
  }

  int type() {
    return type;
  }

  int timeline() {
    return (int) word(TIMELINE);
  }

  /** For one that is {@link #UNREADABLE}. */
  String cause() {
    return cause;
  }

  long wallBefore() {
    return word(WALL);
  }

  long endOffset() {
    return word(END_OFFSET);
  }
}
