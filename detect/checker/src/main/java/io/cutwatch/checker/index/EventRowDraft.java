package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.HistoryDecoder;
import java.util.Arrays;

/** An {@link EventRow} that is being written. The getters describe its last entry. */
final class EventRowDraft extends EventRow {
  private static final int FULL_WORDS = 8 * TEXT;

  EventRowDraft() {
    super(new long[2 * FULL_WORDS], 0, 0);
  }

  /** In words. */
  int length() {
    return end;
  }

  boolean isFull() {
    return end >= FULL_WORDS;
  }

  void clear() {
    at = 0;
    end = 0;
  }

  /** Adds the change of a flag that was just read. */
  void addChange(boolean raised, int flag, Key key, HistoryDecoder record, boolean noted) {
    long kind = kind(raised ? RAISE : LOWER, flag, noted);
    if (FlagNames.isKeyed(flag)) {
      addKeyed(record, kind | (long) key.route() << Integer.SIZE, key);
    } else {
      add(record, kind, 0, 0);
    }
    if (record.hasValue()) {
      words = end < words.length ? words : Arrays.copyOf(words, end + 1);
      words[at + KIND] |= 1 << VALUE_SHIFT;
      words[end++] = record.value();
    }
  }

  private void addKeyed(HistoryDecoder record, long kind, Key key) {
    int textWords = key.wordCount();
    add(
        record,
        textWords > 0 ? kind | TEXT_KEY : kind,
        textWords > 0 ? textWords : key.number(),
        textWords);
    for (int i = 0; i < textWords; i++) {
      words[at + TEXT + i] = key.word(i);
    }
  }

  /** Adds an event of either kind. */
  void addAny(
      int type, HistoryDecoder record, Declarations declared, boolean noted, long wallBefore) {
    if (type >= RAISE && type <= LOWER_KEY) {
      int flag = declared.flag(type, record.argument());
      addChange(
          type == RAISE || type == RAISE_KEY, flag, Key.ofChange(flag, record), record, noted);
    } else {
      addEvent(type, record, noted, wallBefore);
    }
  }

  /** Adds any other event that was just read. */
  void addEvent(int type, HistoryDecoder record, boolean noted, long wallBefore) {
    add(record, kind(type, FlagNames.NONE, noted), wallBefore, 0);
  }

  /**
   * Adds the SKIP that was just read, unless it would hide the entry with this time and position.
   */
  void addSkip(HistoryDecoder record, long lastTime, long lastPosition) {
    if (record.time() > lastTime || record.position() > lastPosition) {
      add(record, SKIP, 0, 0);
    }
  }

  private static long kind(int type, int flag, boolean noted) {
    return (long) flag << FLAG_SHIFT | (noted ? HAS_NOTE : 0) | type;
  }

  private void add(HistoryDecoder record, long kind, long detail, int textWords) {
    at = end;
    end += TEXT + textWords;
    if (end > words.length) {
      words = Arrays.copyOf(words, end);
    }
    words[at + TIME] = record.time();
    words[at + POSITION] = record.position();
    words[at + WALL] = record.wall();
    words[at + KIND] = kind;
    words[at + DETAIL] = detail;
  }
}
