package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.HistoryDecoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes a page's {@link EventRow}s. As with receives, changes wait to have their flags looked up
 * together.
 */
final class EventSection {

  private static final int FULL_ROW_WORDS = 8 * EventRow.TEXT;
  private static final int NO_ROW = -1;
  private static final int NO_FLAG = -1;

  private static final int ENTRY = 0;
  private static final int HEADER = 1;
  private static final int NUMBER = 2;
  private static final int FIELDS = 3;

  final Draft draft = new Draft();

  /** For each event: where it and its row's header lie, and the history's number for its flag. */
  private int[] events = new int[16 * FIELDS];

  private int count;
  private int named;
  private int header = NO_ROW;

  int count() {
    return count;
  }

  /** Where an event lies in the draft. */
  int offset(int event) {
    return events[FIELDS * event + ENTRY];
  }

  int timeline(int event) {
    return EventRow.timeline(draft.words[events[FIELDS * event + HEADER]]);
  }

  EventRow event(int event) {
    return new EventRow(draft.words, offset(event), draft.size);
  }

  /** Adds the change that was just read. */
  void addChange(int timeline, int type, HistoryDecoder record, boolean noted) {
    boolean keyed = type >= RAISE_KEY;
    int kind =
        (type == RAISE || type == RAISE_KEY ? RAISE : LOWER)
            | (keyed ? EventRow.KEYED : 0)
            | (noted ? EventRow.HAS_NOTE : 0)
            | (record.hasValue() ? EventRow.HAS_VALUE : 0);
    int number = (int) record.argument();
    if (keyed && record.keyNumber() == HistoryDecoder.TEXT_KEY) {
      addSpelled(timeline, record, kind, Key.ofText(record), number);
    } else {
      list(add(timeline, record, kind, keyed ? record.keyNumber() : 0), number);
    }
    if (record.hasValue()) {
      draft.add(record.value());
    }
  }

  private void addSpelled(int timeline, HistoryDecoder record, int kind, Key key, int number) {
    int words = key.wordCount();
    int spelled = words > 0 ? kind | EventRow.TEXT_KEY : kind;
    list(add(timeline, record, spelled, words > 0 ? words : key.number()), number);
    for (int i = 0; i < words; i++) {
      draft.add(key.word(i));
    }
  }

  /** Adds any other event that was just read. */
  void addEvent(int timeline, int type, HistoryDecoder record, boolean noted, long wallBefore) {
    list(add(timeline, record, noted ? type | EventRow.HAS_NOTE : type, wallBefore), NO_FLAG);
    mark(header, FlagNames.NONE);
  }

  void addSkip(int timeline, HistoryDecoder record) {
    add(timeline, record, SKIP, 0);
    mark(header, FlagNames.NONE);
  }

  private int add(int timeline, HistoryDecoder record, int kind, long detail) {
    if (header == NO_ROW || draft.size - header > FULL_ROW_WORDS) {
      endRow();
      header = draft.size;
      draft.add(EventRow.header(timeline));
    }
    int at = draft.extend(EventRow.TEXT);
    EventRow.write(draft.words, at, record.time(), record.position(), kind, record.wall(), detail);
    return at;
  }

  private void list(int entry, int number) {
    int at = FIELDS * count++;
    if (at == events.length) {
      events = Arrays.copyOf(events, 2 * at);
    }
    events[at + ENTRY] = entry;
    events[at + HEADER] = header;
    events[at + NUMBER] = number;
  }

  private void mark(int row, int flag) {
    draft.words[row] |= EventRow.markInHeader(flag);
  }

  /** The next entry may be another history's. */
  void endRow() {
    if (header != NO_ROW) {
      draft.words[header] |= draft.size - header - 1;
      header = NO_ROW;
    }
  }

  /**
   * Gives the changes since the last call, which are all of one band, the run's numbers.
   *
   * @param tally gets the {@link Tally} of each, unless it is null
   */
  void nameFlags(SlotLists flags, @Nullable Draft tally) {
    for (; named < count; named++) {
      int number = events[FIELDS * named + NUMBER];
      if (number != NO_FLAG) {
        int timeline = timeline(named);
        int flag = (int) flags.get(Band.slotOf(timeline), number);
        EventRow.addToKind(draft.words, offset(named), flag << EventRow.FLAG_SHIFT);
        mark(events[FIELDS * named + HEADER], flag);
        if (tally != null) {
          Tally.write(tally, timeline, number, draft.words[offset(named)]);
        }
      }
    }
  }

  void clear() {
    draft.size = 0;
    count = 0;
    named = 0;
  }
}
