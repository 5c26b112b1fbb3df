package io.cutwatch.store.mirror;

import io.cutwatch.model.Pieces;
import io.cutwatch.store.bytes.Coverage;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Page;
import java.util.ArrayList;
import java.util.List;

/**
 * A run as the node that checks it sees it: every confirmed byte, whichever stores keep it. It
 * hands pages to the listener. For the store's thread, except where noted.
 */
public final class Mirror {
  private static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  /** So that a look into every history does not hold up the pages for long. */
  private static final int READ_AHEAD_BYTES_OF_RUN = 64 << 20;

  /** What the listener has been told, and the pages that wait behind a hole. For any thread. */
  public final Coverage coverage = new Coverage();

  private final String run;
  private final GrowthListener listener;

  public Mirror(String run, GrowthListener listener) {
    this.run = run;
    this.listener = listener;
  }

  /** Hands on a page, less any pieces that follow a hole or bring nothing new. */
  public void pageConfirmed(Page page) {
    Pieces all = page.pieces();
    List<Coverage.Length> joined = new ArrayList<>();
    int count = 0;
    synchronized (coverage) {
      for (int i = 0; i < all.count(); i++) {
        int row = coverage.row(all.histories()[i]);
        long offset = all.offsets()[i];
        long end = offset + all.lengths()[i];
        boolean fits = offset <= coverage.lengthAt(row) && end >= coverage.lengthAt(row) && end > 0;
        coverage.addAt(row, offset, end, all.aliveMicros()[i]);
        if (fits && coverage.lengthAt(row) > end) {
          joined.add(coverage.at(row));
        }
        if (fits) {
          move(all, i, count++);
        }
      }
    }
    if (count > 0) {
      listener.pageConfirmed(
          run,
          new Pieces(
              count,
              all.histories(),
              all.offsets(),
              all.starts(),
              all.lengths(),
              all.aliveMicros(),
              all.bytes()),
          page.transit());
    }
    joined.forEach(
        each -> listener.historyGrew(run, each.history(), each.length(), each.aliveMicros()));
  }

  private static void move(Pieces pieces, int from, int to) {
    if (from != to) {
      pieces.histories()[to] = pieces.histories()[from];
      pieces.offsets()[to] = pieces.offsets()[from];
      pieces.starts()[to] = pieces.starts()[from];
      pieces.lengths()[to] = pieces.lengths()[from];
      pieces.aliveMicros()[to] = pieces.aliveMicros()[from];
    }
  }

  /** Some store can serve so much of a history. */
  public void raise(long id, long length, long aliveMicros, List<Extent> behindHoles) {
    Coverage.Length after;
    synchronized (coverage) {
      int row = coverage.row(id);
      long told = coverage.lengthAt(row);
      behindHoles.forEach(extent -> coverage.addAt(row, extent.from(), extent.to(), 0));
      if (Math.max(length, coverage.lengthAt(row)) <= told
          && aliveMicros <= coverage.aliveMicrosAt(row)) {
        return;
      }
      coverage.addAt(row, 0, length, aliveMicros);
      after = coverage.at(row);
    }
    if (after.length() > 0) {
      listener.historyGrew(run, id, after.length(), after.aliveMicros());
    }
  }

  /** No store could serve a history as far as was said. It now goes only so far. */
  public void lower(long id, long length) {

    synchronized (coverage) {
      int row = coverage.row(id);
      // Bytes that have come back since an earlier failure must be raised, so the listener hears.
      long lowered = Math.min(length, coverage.lengthAt(row));
      coverage.clearAt(row);
      coverage.addAt(row, 0, lowered, 0);
    }
  }

  /** How much to fetch for a short read. Any thread may call this. */
  public int readAheadBytes() {
    return Math.min(MAX_READ_AHEAD_BYTES, READ_AHEAD_BYTES_OF_RUN / Math.max(1, coverage.size()));
  }
}
