package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Pieces;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** What other threads leave for a checker's thread. Leaving it never waits for the checker. */
final class Inbox {
  private static final int PIECE_OVERHEAD_BYTES = 40;

  /** All that came between two takes. */
  static final class Batch {
    final List<Arrival> pages = new ArrayList<>();
    private final Long2LongHashMap lengths = new Long2LongHashMap(-1);
    private final Long2LongHashMap aliveMicros = new Long2LongHashMap(-1);
    private long pageBytes;

    /** The run as the ledger has it; null if it has not changed. */
    @Nullable Run run;

    /** False if it has only sightings, which go on for as long as a run is not finished. */
    boolean hasNews;

    private void grew(long history, long length, long alive) {
      lengths.put(history, Math.max(length, lengths.get(history)));
      aliveMicros.put(history, Math.max(Math.max(alive, 0), aliveMicros.get(history)));
    }

    /** Pages go first, so that the checker does not fetch from the store what they hold. */
    void giveHistoryTo(Checker checker) {
      pages.forEach(page -> checker.offer(page.pieces()));
      lengths.forEachLong(
          (history, length) -> checker.historyGrew(history, length, aliveMicros.get(history)));
    }
  }

  /** The wall times at which a page was sent, reached this node, and was confirmed here. */
  record PageTimes(long shippedMicros, long receivedMicros, long confirmedMicros) {}

  record Arrival(Pieces pieces, PageTimes times) {}

  /** By history, the greatest length that has come without its bytes. */
  private final Long2LongHashMap sightedLengths = new Long2LongHashMap(-1);

  private @Nullable Batch filling;
  private @Nullable Run run;

  /** Negative while no checker is open. One that opens asks the store for all lengths. */
  private long limitBytes = -1;

  /** From now on it keeps history. Of pages beyond the limit, it keeps only the lengths. */
  synchronized void open(long pageLimitBytes) {
    limitBytes = pageLimitBytes;
    batch().run = run;
  }

  synchronized void limit(long pageLimitBytes) {
    limitBytes = pageLimitBytes;
  }

  /** What has come and was not taken still counts as input. */
  synchronized void close() {
    limitBytes = -1;
    Batch untaken = take();
    if (untaken != null) {
      batch().hasNews = untaken.hasNews;
    }
  }

  synchronized void offer(Arrival page) {
    Batch batch = batch();
    Pieces pieces = page.pieces();
    batch.hasNews |= showsGrowth(pieces);
    if (batch.pageBytes < limitBytes) {
      batch.pages.add(page);
      batch.pageBytes += pieces.bytes().length + (long) PIECE_OVERHEAD_BYTES * pieces.count();
    } else if (limitBytes >= 0) {
      for (int i = 0; i < pieces.count(); i++) {
        long length = pieces.offsets()[i] + pieces.lengths()[i];
        batch.grew(pieces.histories()[i], length, pieces.aliveMicros()[i]);
      }
    }
  }

  private boolean showsGrowth(Pieces pieces) {
    boolean any = false;
    for (int i = 0; i < pieces.count(); i++) {
      if (pieces.lengths()[i] > 0) {
        return true;
      }
      any |= isLonger(pieces.histories()[i], pieces.offsets()[i]);
    }
    return any;
  }

  private boolean isLonger(long history, long length) {
    boolean longer = length > sightedLengths.get(history);
    if (longer) {
      sightedLengths.put(history, length);
    }
    return longer;
  }

  synchronized void historyGrew(long history, long length, long aliveMicros) {
    Batch batch = batch();
    batch.hasNews |= isLonger(history, length);
    if (limitBytes >= 0) {
      batch.grew(history, length, aliveMicros);
    }
  }

  /** Returns whether that is news. */
  synchronized boolean runIsNow(Run latest) {
    if (latest.equals(run)) {
      return false;
    }
    run = latest;
    batch().run = latest;
    batch().hasNews = true;
    return true;
  }

  synchronized boolean hasInput() {
    return filling != null;
  }

  synchronized boolean hasNews() {
    return filling != null && filling.hasNews;
  }

  synchronized List<RunWatch> watches() {
    return run == null ? List.of() : run.watches();
  }

  /** Null if nothing has come. */
  synchronized @Nullable Batch take() {
    Batch taken = filling;
    filling = null;
    return taken;
  }

  private Batch batch() {
    if (filling == null) {
      filling = new Batch();
    }
    return filling;
  }
}
