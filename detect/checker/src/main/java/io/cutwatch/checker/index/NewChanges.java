package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.util.Arrays;

/**
 * The events that one decode task has read in a pass, until they can go into the {@link
 * ChangeLog}s.
 */
final class NewChanges {
  private final ChangeLogs logs;

  /** For each event: its key's route and its flag; then its entry in a log. */
  private long[] words = new long[64];

  private int size;

  NewChanges(ChangeLogs logs) {
    this.logs = logs;
  }

  /** Keeps the event that was just read, if any share follows its log. */
  void add(int timeline, int type, int flag, Key key, HistoryDecoder record) {
    int route = FlagNames.isKeyed(flag) ? key.route() : 0;
    if (!logs.mayWant(flag, route)) {
      return;
    }
    int textWords = FlagNames.isKeyed(flag) ? key.wordCount() : 0;
    int entry = size + 1;
    size = entry + ChangeLog.KEY_TEXT + textWords + (record.hasValue() ? 1 : 0);
    if (size > words.length) {
      words = Arrays.copyOf(words, 2 * size);
    }
    words[entry - 1] = (long) route << Integer.SIZE | flag;
    words[entry + ChangeLog.PLACE] = PackedPoint.of(timeline, record.position());
    words[entry + ChangeLog.TYPE_AND_TIME] = PackedPoint.of(type, record.time());
    words[entry + ChangeLog.WALL] = record.wall();
    words[entry + ChangeLog.KEY_NUMBER] = FlagNames.isKeyed(flag) ? key.number() : 0;
    for (int i = 0; i < textWords; i++) {
      words[entry + ChangeLog.KEY_TEXT + i] = key.word(i);
    }
    if (record.hasValue()) {
      words[entry + ChangeLog.TYPE_AND_TIME] = PackedPoint.of(HistoryFormat.VALUE, record.time());
      words[size - 1] = record.value();
    }
  }

  /** Call while no decode task runs. */
  void moveToLogs() {
    for (int entry = 1; entry < size; ) {
      long kind = words[entry - 1];
      boolean hasText = words[entry + ChangeLog.KEY_NUMBER] == HistoryDecoder.TEXT_KEY;
      int length =
          ChangeLog.KEY_TEXT
              + (hasText ? Key.wordCount(words[entry + ChangeLog.KEY_TEXT]) : 0)
              + ChangeLog.valueWords(words[entry + ChangeLog.TYPE_AND_TIME]);
      logs.add((int) kind, (int) (kind >>> Integer.SIZE), words, entry, length);
      entry += length + 1;
    }
    size = 0;
  }
}
