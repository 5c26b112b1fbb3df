package io.cutwatch.store.mirror;

import io.cutwatch.model.Pieces;
import io.cutwatch.store.bytes.BlockPool;
import io.cutwatch.store.bytes.Coverage;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * A run as the node that checks it sees it: every confirmed byte, whichever stores keep it. It
 * hands pages to the listener. Of the bytes that do not belong here it holds the latest in memory,
 * and those that it had to fetch on disk. For the store's thread, except where noted.
 */
public final class Mirror {
  private static final long MIN_CACHE_BYTES = 32 << 20;
  private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final long CACHE_BYTES_PER_HISTORY = 48 << 10;
  private static final long MAX_CACHE_MILLIS = 20_000;

  /** What the listener has been told, and the pages that wait behind a hole. For any thread. */
  public final Coverage coverage = new Coverage();

  /** Pages of other stores, and what has been fetched from them. For any thread. */
  public final MirrorCache cache;

  private final String run;
  private final GrowthListener listener;
  private final FetchedBytes fetched;
  private final long number;

  private volatile long ageAtMillis;

  /** No other mirror of this store has had its {@code number}. */
  public Mirror(
      String run, long number, BlockPool pool, FetchedBytes fetched, GrowthListener listener) {
    this.run = run;
    this.number = number;
    this.fetched = fetched;
    this.listener = listener;
    cache = new MirrorCache(pool);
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

  /** Fills in what is cached. Any thread may call this. */
  public void read(Read read, boolean queuedPagesToo) {
    cache.read(read, queuedPagesToo);
  }

  /** Keeps what another store has sent for a read. */
  public void keepFetched(Page page) {
    cache.add(page);
    for (PageCursor piece = new PageCursor(page); piece.next(); ) {
      fetched.keep(
          number, piece.history(), piece.offset(), page.bytes(), piece.start(), piece.length());
    }
  }

  /** Fills in what was fetched and is on disk. Any thread may call this. */
  public void readFetched(Read read) {
    fetched.read(number, read);
  }

  /**
   * A checker of many histories starts seconds behind, and each search that looks behind the cache
   * waits for another node. So the cache grows with the run. Any thread may call this.
   */
  public long cacheCapacity() {
    long wanted = Math.min(MAX_CACHE_BYTES, CACHE_BYTES_PER_HISTORY * coverage.size());
    return Math.max(MIN_CACHE_BYTES, wanted);
  }

  /** Transposes the cache's new pages, and drops its older half if it is full or old. */
  public void tend(long nowMillis) {
    cache.transpose();
    if (2 * cache.newerBytes() > cacheCapacity() || nowMillis >= ageAtMillis) {
      ageAtMillis = nowMillis + MAX_CACHE_MILLIS;
      cache.age();
    }
  }
}
