package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.HistoryDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes pages of {@link EventRow}s. Each page of a pass ends with its {@link ChangeList}. */
final class EventEncoder {
  private static final int FULL_ROW_WORDS = 8 * EventRow.TEXT;
  private static final int NO_ROW = -1;

  final PageWriter page = new PageWriter(RowLists.WALL);

  /** Those of the pages that it has sealed, for their taker to clear. */
  final List<ChangeList> changeLists = new ArrayList<>();

  /** Likewise: see {@link Tally}. */
  final Draft tally = new Draft();

  /** How many events it has taken, for their taker to clear. */
  long count;

  private final Draft draft = page.draft;

  private final boolean areNew;
  private final ChangeList.@Nullable Writer changes;

  // Of the row that is being written.
  private int header = NO_ROW;
  private int timeline;
  private int lastEntry;
  private int marks;

  EventEncoder(boolean areNew, boolean listsChanges) {
    this.areNew = areNew;
    changes = listsChanges ? new ChangeList.Writer() : null;
  }

  /** Adds the change that was just read, of the name that has this plain flag. */
  void addChange(int history, int type, HistoryDecoder record, boolean noted, int plainFlag) {
    boolean keyed = type >= RAISE_KEY;
    int flag = plainFlag + (keyed ? 1 : 0);
    int kind =
        (type == RAISE || type == RAISE_KEY ? RAISE : LOWER)
            | flag << EventRow.FLAG_SHIFT
            | (noted ? EventRow.HAS_NOTE : 0)
            | (record.hasValue() ? EventRow.HAS_VALUE : 0);
    int route = 0;
    if (!keyed) {
      add(history, record, kind, 0);
    } else if (record.keyNumber() == HistoryDecoder.TEXT_KEY) {
      route = addSpelled(history, record, kind, Key.ofText(record));
    } else {
      add(history, record, kind, record.keyNumber());
      route = Key.route(record.keyNumber());
    }
    if (record.hasValue()) {
      draft.add(record.value());
    }
    marks |= FlagFilter.markOf(flag);
    count++;
    if (changes != null) {
      changes.add(history, lastEntry, flag, route);
    }
    if (areNew) {
      Tally.write(tally, history, (int) record.argument(), draft.words[lastEntry]);
    }
  }

  /** Returns the key's route. */
  private int addSpelled(int history, HistoryDecoder record, int kind, Key key) {
    int words = key.wordCount();
    int spelled = words > 0 ? kind | EventRow.TEXT_KEY : kind;
    add(history, record, spelled, words > 0 ? words : key.number());
    for (int i = 0; i < words; i++) {
      draft.add(key.word(i));
    }
    return key.route();
  }

  /** Adds any other event that was just read. */
  void addEvent(int history, int type, HistoryDecoder record, boolean noted, long wallBefore) {
    add(history, record, noted ? type | EventRow.HAS_NOTE : type, wallBefore);
    marks |= FlagFilter.markOf(FlagNames.NONE);
    count++;
    if (changes != null) {
      changes.add(history, lastEntry, FlagNames.NONE, 0);
    }
  }

  void addSkip(int history, HistoryDecoder record) {
    add(history, record, SKIP, 0);
    marks |= FlagFilter.markOf(FlagNames.NONE);
  }

  private void add(int history, HistoryDecoder record, int kind, long detail) {
    if (header == NO_ROW || draft.size - header > FULL_ROW_WORDS) {
      endRow();
      header = draft.extend(1);
      timeline = history;
    }
    int at = draft.extend(EventRow.TEXT);
    EventRow.write(draft.words, at, record.time(), record.position(), kind, record.wall(), detail);
    lastEntry = at;
  }

  /** The next entry may be another history's. */
  void endRow() {
    if (header != NO_ROW) {
      draft.words[header] = draft.size - header - 1L;
      var last = new EventRow(draft.words, lastEntry, draft.size);
      long position = EventRows.positionWord(last.position(), marks);
      page.noteRow(timeline, last.time(), header, position, last.wall());
      header = NO_ROW;
      marks = 0;
    }
  }

  void seal(PageRing ring) {
    endRow();
    int rowsEnd = draft.size;
    if (changes != null && rowsEnd > 0) {
      changes.write(draft);
    }
    int length = draft.size - rowsEnd;
    long origin = page.seal(ring);
    if (length > 0) {
      changeLists.add(new ChangeList(ring, PageRing.place(origin, rowsEnd, 0), length));
    }
  }
}
