package io.cutwatch.checker.index;

import io.cutwatch.model.Pieces;
import java.util.ArrayList;
import java.util.List;

/**
 * The pages that have come since the last pass began. The next pass's tasks copy their pieces to
 * the {@link ReadAhead}s, which would otherwise be most of what the checker's thread does alone.
 */
final class Arrivals {
  private static final int BYTES_PER_PIECE = 40;

  /** Each piece has its timeline, or {@link HistoryNumbers#NONE}. */
  private record Arrival(Pieces page, int[] timelines) {}

  private final ReadTables tables;
  private final List<Arrival> pages = new ArrayList<>();
  private long heapBytes;

  Arrivals(ReadTables tables) {
    this.tables = tables;
  }

  void add(Pieces page, int[] timelines) {
    pages.add(new Arrival(page, timelines));
    heapBytes += page.bytes().length + (long) BYTES_PER_PIECE * page.count();
  }

  long heapBytes() {
    return heapBytes;
  }

  /**
   * Copies the pieces of one task's {@link Band}s, and returns how much more heap their histories
   * then take. The tasks may call this at once.
   *
   * @param heldBytes what all histories took before
   * @param roomBytes what they may take. One that is level may take a quarter more, so that a flood
   *     does not crowd it out
   */
  long keep(int task, int tasks, long heldBytes, long roomBytes) {
    boolean[] owns = new boolean[tables.readAheads.length / Band.TIMELINES + 1];
    for (int band = 0; band < owns.length; band++) {
      owns[band] = Band.ownerOf(band * Band.TIMELINES, tasks) == task;
    }
    var counts = new ByteCounts(tables);
    long taken = 0;
    for (Arrival arrival : pages) {
      int[] timelines = arrival.timelines;
      for (int i = 0; i < timelines.length; i++) {
        int timeline = timelines[i];
        if (timeline != HistoryNumbers.NONE && owns[timeline >> Band.SLOT_BITS]) {
          long most = tables.readAheads[timeline] == null ? roomBytes + roomBytes / 4 : roomBytes;
          taken += heldBytes + taken < most ? keep(counts, timeline, arrival.page, i) : 0;
        }
      }
    }
    return taken;
  }

  private long keep(ByteCounts counts, int timeline, Pieces page, int piece) {
    counts.moveTo(timeline);
    ReadAhead ahead = tables.readAheads[timeline];
    long next = ahead == null ? counts.readBytes() : ahead.end();
    long known = next - counts.place(page.offsets()[piece]);
    if (known < 0
        || known >= page.lengths()[piece]
        || counts.isInPrelude(next)
        || counts.unreadBytes() == 0) {
      return 0;
    }
    if (ahead == null) {
      ahead = new ReadAhead(next);
      tables.readAheads[timeline] = ahead;
    }
    long before = ahead.heapBytes();
    ahead.append(
        page.bytes(),
        page.starts()[piece] + (int) known,
        page.lengths()[piece] - (int) known,
        counts.readBytes());
    return ahead.heapBytes() - before;
  }

  void clear() {
    pages.clear();
    heapBytes = 0;
  }
}
