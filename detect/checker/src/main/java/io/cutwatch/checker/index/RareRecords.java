package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads a page's records that concern a history as a whole, such as its opening, flags' names,
 * notes, gaps, doubts, restarts and end. They are copied as they were stored, so the common records
 * need no room for anything that these say. Each flag's first raise is noted here too.
 *
 * <pre>
 * entry:  timeline, kind, the record's length; the time, position and wall time before the record;
 *         the offset at which it ends in its history; then its bytes
 * </pre>
 */
final class RareRecords {
  /** Beside the types of records. */
  static final int FIRST_RAISE = -2;

  // The kinds, which are otherwise FIRST_RAISE. That has its flag in place of a position.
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

  private final Page page;
  private int at;
  private int next;
  private int type;

  /** Starts before the first. */
  RareRecords(Page page) {
    this.page = page;
    next = page.start(Page.RARE);
  }

  /** For a record that the history's state has yet to take. */
  static void write(Draft draft, RecordState before, byte[] bytes, int from, int to, long end) {
    int kind = before.isDirect() ? DIRECT : before.isOpened() ? VECTOR : UNOPENED;
    add(draft, before.number(), kind, to - from);
    add(draft, before.known(), before.position(), before.latestWall(), end);
    int words = wordsFor(to - from);
    int at = draft.extend(words);
    byte[] padded = Arrays.copyOf(Arrays.copyOfRange(bytes, from, to), Long.BYTES * words);
    ByteBuffer.wrap(padded).asLongBuffer().get(draft.words, at, words);
  }

  static void writeFirstRaise(Draft draft, int timeline, int flag, long time) {
    add(draft, timeline, FIRST_RAISE, 0, time, flag, 0, 0);
  }

  private static void add(Draft draft, long... words) {
    for (long word : words) {
      draft.add(word);
    }
  }

  private static int wordsFor(int bytes) {
    return (bytes + Long.BYTES - 1) / Long.BYTES;
  }

  /** Moves on to the next record, or returns false if there is none. */
  boolean next() {
    at = next;
    if (at == page.end(Page.RARE)) {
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
    bytes.asLongBuffer().put(page.words, at + RECORD, wordsFor(length));
    record.feed(bytes.array(), 0, length);
    type = kind == FIRST_RAISE ? FIRST_RAISE : record.next();
    return true;
  }

  private long word(int field) {
    return page.words[at + field];
  }

  int type() {
    return type;
  }

  int timeline() {
    return (int) word(TIMELINE);
  }

  int firstRaisedFlag() {
    return (int) word(POSITION);
  }

  long wallBefore() {
    return word(WALL);
  }

  long endOffset() {
    return word(END_OFFSET);
  }
}
