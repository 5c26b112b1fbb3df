package io.cutwatch.store;

import io.cutwatch.model.Pieces;
import io.cutwatch.wire.Page;
import java.util.ArrayList;
import java.util.List;

/**
 * A run as the node that checks it sees it: every confirmed byte, whichever stores keep it. It
 * hands pages to the listener. Of the bytes that do not belong here it holds only the last few
 * seconds, in memory. For the store's thread, except where noted.
 */
final class Mirror {
  static final long CACHE_BYTES = 32 << 20;
  private static final long MAX_CACHE_MILLIS = 5_000;

  /** What the listener has been told, and the pages that wait behind a hole. For any thread. */
  final Coverage coverage = new Coverage();

  /** Pages of other stores, and what has been fetched from them. For any thread. */
  final RecentBytes cache;

  private final String run;
  private final GrowthListener listener;
  private volatile long ageAtMillis;

  Mirror(String run, BlockPool pool, GrowthListener listener) {
    this.run = run;
    this.listener = listener;
    cache = new RecentBytes(pool, null);
  }

  /** Hands on a page, less any pieces that follow a hole or bring nothing new. */
  void pageConfirmed(Page page) {
    Pieces all = page.pieces();
    List<Coverage.Length> joined = new ArrayList<>();
    int count = 0;
    synchronized (coverage) {
      for (int i = 0; i < all.count(); i++) {
        Coverage.History history = coverage.edit(all.histories()[i]);
        long offset = all.offsets()[i];
        long end = offset + all.lengths()[i];
        boolean fits = offset <= history.length && end >= history.length && end > 0;
        history.add(offset, end, all.aliveMicros()[i]);
        if (fits && history.length > end) {
          joined.add(new Coverage.Length(all.histories()[i], history.length, history.aliveMicros));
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
  void raise(long id, long length, long aliveMicros) {
    long nowLength;
    long nowAliveMicros;
    synchronized (coverage) {
      Coverage.History history = coverage.edit(id);
      if (length <= history.length && aliveMicros <= history.aliveMicros) {
        return;
      }
      history.add(0, length, aliveMicros);
      nowLength = history.length;
      nowAliveMicros = history.aliveMicros;
    }
    if (nowLength > 0) {
      listener.historyGrew(run, id, nowLength, nowAliveMicros);
    }
  }

  /** No store could serve a history as far as was said. It now goes only so far. */
  void lower(long id, long length) {
    synchronized (coverage) {
      Coverage.History history = coverage.edit(id);
      history.clear();
      history.add(0, length, 0);
    }
  }

  /** Fills in what is cached. Any thread may call this. */
  void read(Read read, boolean queuedPagesToo) {
    if (queuedPagesToo) {
      cache.transpose();
    }
    cache.read(read);
  }

  /** Transposes the cache's new pages, and drops its older half if it is full or old. */
  void tend(long nowMillis) {
    cache.transpose();
    if (cache.bytes() > CACHE_BYTES || nowMillis >= ageAtMillis) {
      ageAtMillis = nowMillis + MAX_CACHE_MILLIS;
      cache.dropFrozen();
      cache.freeze();
    }
  }
}
