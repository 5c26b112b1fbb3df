package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.RESUME;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.HistoryDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** A few hundred old records of one history, decoded again from the store. Immutable. */
final class Block {
  private static final int OWN_BYTES = 384;
  private static final int NOTE_BYTES = 96;
  private static final int ROW_BYTES = 24;

  /**
   * Where a block lies, and the decoder's state at its start.
   *
   * @param endTime the time at which the next block starts or, if there is none yet, the last read
   * @param endPosition likewise
   */
  record Extent(
      long offset,
      long time,
      long position,
      long wall,
      long endOffset,
      long endTime,
      long endPosition) {}

  /** Where a block starts, and the decoder's state there. */
  record Start(long offset, long time, long position, long wall) {
    Extent upTo(Start next) {
      return new Extent(offset, time, position, wall, next.offset, next.time, next.position);
    }
  }

  final Blocks owner;
  final Extent extent;

  /** For each receive, the history's time and then the {@link PackedPoint} word of the sender. */
  private final long[] receives;

  /** The words of {@link EventRow}s. The first has the state at the block's start. */
  private final List<long[]> events = new ArrayList<>();

  private final Map<Long, String> notesByTime = new HashMap<>();

  /** For the cache. Threads race to set it, which can only spare the wrong block. */
  boolean used;

  Block(Blocks owner, Extent extent, byte[] bytes, IndexedRecords records) {
    this.owner = owner;
    this.extent = extent;
    events.add(EventRow.ofState(extent.time(), extent.position(), extent.wall()).words);
    var record = new HistoryDecoder();
    record.resume(records.isDirect(), extent.time(), extent.position(), extent.wall());
    record.feed(bytes, 0, bytes.length);
    // A receive has at least two bytes.
    receives = decode(record, records, bytes.length / 2);
  }

  private long[] decode(HistoryDecoder record, IndexedRecords records, int mostReceives) {
    Declarations declared = records.declared;
    int[] peers = new int[mostReceives];
    long[] pairs = new long[2 * mostReceives];
    var draft = new EventRowDraft();
    long lastEntryTime = extent.time();
    String note = null;
    for (int count = 0; ; ) {
      int named = count;
      count = record.nextReceives(declared.peerCount(), peers, pairs, count, mostReceives);
      for (; named < count; named++) {
        pairs[2 * named + 1] = records.heard(peers[named], pairs[2 * named + 1]);
      }
      long wallBefore = record.wall();
      long positionBefore = record.position();
      int type = record.next();
      if (draft.isFull() || (type == HistoryDecoder.INCOMPLETE && draft.hasEntry())) {
        events.add(Arrays.copyOf(draft.words, draft.length()));
        draft.clear();
      }
      switch (type) {
        case HistoryDecoder.INCOMPLETE -> {
          return Arrays.copyOf(pairs, 2 * count);
        }
        case HistoryDecoder.HEARD -> {
          pairs[2 * count] = record.heardAt();
          pairs[2 * count++ + 1] = records.heard(record.argument(), record.sentAt());
        }
        case NOTE -> note = record.text();
        case RAISE, LOWER, RAISE_KEY, LOWER_KEY, DAMAGE, GAP, RESUME, RESTART ->
            draft.addAny(type, record, declared, note != null, wallBefore);
        case SKIP -> draft.addSkip(record, lastEntryTime, positionBefore);
        default -> {
          // The rest describe the history as a whole.
        }
      }
      lastEntryTime = draft.hasEntry() ? draft.time() : lastEntryTime;
      if (note != null && type != SKIP && record.position() > positionBefore) {
        notesByTime.put(record.time(), note);
        note = null;
      }
    }
  }

  int countReceivesBy(long time) {
    return countAtMost(receives.length / 2, index -> receives[2 * index], time);
  }

  long receivedAt(int index) {
    return receives[2 * index];
  }

  long heard(int index) {
    return receives[2 * index + 1];
  }

  /** At the last entry by this time, which may be the state at the block's start. */
  EventRow eventBy(long time) {
    return row(Math.max(0, countRows(EventRow.TIME, time) - 1)).toLastBy(time);
  }

  /** At the first entry beyond this position, which the block must have. */
  EventRow eventBeyond(long position) {
    int next = countRows(EventRow.POSITION, position);
    boolean inEarlier = next > 0 && row(next - 1).toLastBy(Long.MAX_VALUE).position() > position;
    return row(inEarlier ? next - 1 : next).toFirstBeyond(position);
  }

  /** How many rows have at most the bound in this word of their first entry. */
  private int countRows(int word, long bound) {
    return countAtMost(events.size(), index -> events.get(index)[word], bound);
  }

  private EventRow row(int index) {
    return new EventRow(events.get(index), 0, events.get(index).length);
  }

  private static int countAtMost(int size, IntToLongFunction rising, long bound) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (rising.applyAsLong(middle) <= bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Whether the block starts before the cut of the index's base. */
  boolean isTrimmed() {
    return extent.offset() < owner.cutOffset();
  }

  @Nullable String noteAt(long eventTime) {
    return notesByTime.get(eventTime);
  }

  long bytes() {
    long notes = notesByTime.values().stream().mapToLong(n -> NOTE_BYTES + 2L * n.length()).sum();
    long rows = events.stream().mapToLong(row -> ROW_BYTES + (long) Long.BYTES * row.length).sum();
    return OWN_BYTES + (long) Long.BYTES * receives.length + rows + notes;
  }
}
