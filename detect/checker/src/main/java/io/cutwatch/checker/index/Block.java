package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.NOTE;
import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A few hundred old records of one history, encoded again from the store. Immutable. */
final class Block {
  private static final int OWN_BYTES = 896;
  private static final int NOTE_BYTES = 96;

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

  /** They have the history as timeline 0. */
  final Rows rows;

  /** By the time before their events. */
  private final NavigableMap<Long, String> notes = new TreeMap<>();

  private long bytes = OWN_BYTES;

  /** For the cache. Threads race to set it, which can only spare the wrong block. */
  boolean used;

  Block(Blocks owner, Extent extent, byte[] stored, IndexedRecords records, PageEncoder encoder) {
    this.owner = owner;
    this.extent = extent;
    rows = new Rows();
    rows.makeRoom(1);
    rows.startAfter(0, extent.time(), extent.time(), extent.position(), extent.wall());
    encoder.writeTo(rows.ring);
    encoder.usePeers(records.declared.isShelved() ? records.summaries().shelvedPeers() : null);
    encoder.encode(records.rewound(extent), stored, 0, stored.length, 0, Long.MAX_VALUE);
    encoder.finish();
    encoder.listIn(rows, records.number());
    bytes += rows.ring.heldBytes() + rows.receives.bytes() + rows.events.lists.bytes();
    takeNotes(encoder.takeRareRecords());
  }

  private void takeNotes(RareRecords rare) {
    while (rare.next()) {
      if (rare.type() == NOTE) {
        notes.put(rare.record.time(), rare.record.text());
        bytes += NOTE_BYTES + 2L * rare.record.text().length();
      }
    }
  }

  /** At the last entry by this time, which may be the state at the block's start. */
  EventRow eventBy(long time) {
    return requireNonNull(rows.events.stateBy(0, Math.max(time, extent.time()), extent.wall()));
  }

  /** As {@link EventRows#copyBeyond}, for a position that the block goes beyond. */
  EventRow copyBeyond(long position, FlagFilter filter) {
    return requireNonNull(rows.events.copyBeyond(0, position, filter));
  }

  /** Whether the block starts before the cut of the index's base. */
  boolean isTrimmed() {
    return extent.offset() < owner.cutOffset();
  }

  /** For an event that has one. */
  @Nullable String noteAt(long eventTime) {
    Map.Entry<Long, String> note = notes.lowerEntry(eventTime);
    return note == null ? null : note.getValue();
  }

  long bytes() {
    return bytes;
  }
}
