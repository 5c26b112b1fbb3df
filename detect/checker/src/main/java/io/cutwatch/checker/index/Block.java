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
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A few hundred old records of one history, decoded again from the store. Immutable. */
final class Block {
  private static final int OWN_BYTES = 384;
  private static final int NOTE_BYTES = 96;
  private static final int RECEIVES_AT_ONCE = 256;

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
  final ReceiveWindow receives;
  final EventWindow events;
  private final Map<Long, String> notesByTime = new HashMap<>();

  /** For the cache. Threads race to set it, which can only spare the wrong block. */
  boolean used;

  Block(Blocks owner, Extent extent, byte[] bytes, boolean direct, Declarations declared) {
    this.owner = owner;
    this.extent = extent;
    receives = new ReceiveWindow(WindowBudget.UNBOUNDED, extent.time());
    events =
        new EventWindow(WindowBudget.UNBOUNDED, extent.time(), extent.position(), extent.wall());
    var record = new HistoryDecoder();
    record.resume(direct, extent.time(), extent.position(), extent.wall());
    record.feed(bytes, 0, bytes.length);
    decode(record, declared);
    receives.measureDensity();
    events.measureDensity();
  }

  private void decode(HistoryDecoder record, Declarations declared) {
    int[] peers = new int[RECEIVES_AT_ONCE];
    long[] pairs = new long[2 * RECEIVES_AT_ONCE];
    String note = null;
    while (true) {
      int count = record.nextReceives(declared.peerCount, peers, pairs, 0, RECEIVES_AT_ONCE);
      receives.reserve(count + 1);
      for (int i = 0; i < count; i++) {
        receives.add(pairs[2 * i], declared.heard(peers[i], pairs[2 * i + 1]));
      }
      long wallBefore = record.wall();
      long positionBefore = record.position();
      int type = record.next();
      switch (type) {
        case HistoryDecoder.INCOMPLETE -> {
          return;
        }
        case HistoryDecoder.HEARD ->
            receives.add(record.heardAt(), declared.heard(record.argument(), record.sentAt()));
        case NOTE -> note = record.text();
        case RAISE, LOWER, RAISE_KEY, LOWER_KEY -> {
          int flag = declared.flag(type, record.argument());
          events.addChange(type, flag, Key.ofChange(flag, record), record, note != null);
        }
        case DAMAGE, GAP, RESUME, RESTART ->
            events.addEvent(type, record, note != null, wallBefore);
        case SKIP -> events.addSkip(record);
        default -> {
          // The rest describe the history as a whole.
        }
      }
      if (note != null && type != SKIP && record.position() > positionBefore) {
        notesByTime.put(record.time(), note);
        note = null;
      }
    }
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
    return OWN_BYTES + (long) Long.BYTES * receives.words.length + events.bytes() + notes;
  }
}
