package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.PiecesByTimeline.END;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link HistoryReader} one pass's new bytes of some histories. No two decode tasks have
 * the same history, so they can run at once.
 */
final class DecodeTask implements Runnable {
  private static final int PREFETCHES = 16;

  /**
   * What all decode tasks are to do in one pass.
   *
   * @param slightlyBehind histories to read to their ends from the store
   * @param backlog histories to read from the store, up to {@code untilTime}
   * @param pastDue whether those go on into bytes that queued pages have too
   * @param backlogBytes how much of the backlog one decode task may read
   * @param readAheadRoom how many bytes of new {@link ReadAhead}s one decode task may make
   */
  record Work(
      PiecesByTimeline pieces,
      BitSet slightlyBehind,
      BitSet backlog,
      long untilTime,
      boolean pastDue,
      long backlogBytes,
      int readAheadBytes,
      long readAheadRoom,
      int decodeTasks) {
    static final Work NONE =
        new Work(new PiecesByTimeline(), new BitSet(), new BitSet(), 1, false, 0, 0, 0, 1);
  }

  private final RunIndex run;
  private final int number;
  private final ReadAhead shortRead = new ReadAhead(Backlog.SHORT_READ_BYTES);
  private Work work = Work.NONE;

  private final HistoryReader reader;
  private final ByteCounts counts;

  /** Those for which a piece came before the bytes that it follows. */
  final List<Timeline> missed = new ArrayList<>();

  private boolean holesAnnounced;

  long backlogBytesRead;
  long readAheadBytesMade;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  DecodeTask(RunIndex run, int number, HistoryReader reader) {
    this.run = run;
    this.number = number;
    this.reader = reader;
    counts = reader.counts;
  }

  void assign(Work next) {
    work = next;
    readAheadBytesMade = 0;
    missed.clear();
  }

  @Override
  public void run() {
    holesAnnounced = false;
    readPages();
    BitSet behind = work.slightlyBehind();
    for (int next = nextOwn(behind, 0); next != END; next = nextOwn(behind, next + 1)) {
      shortRead.prefetch(run.source(), run.numbered(next).history(), countsOf(next));
    }
    for (int next = nextOwn(behind, 0); next != END; next = nextOwn(behind, next + 1)) {
      reader.enter(next);
      if (counts.dueBytes() > 0) {
        do {
          readShort();
        } while (counts.dueBytes() > 0);
        reader.leave();
      }
    }
    readBacklog();
    reader.finish();
    work = Work.NONE;
  }

  private boolean isOwn(int timeline) {
    return Band.ownerOf(timeline, work.decodeTasks()) == number;
  }

  private int nextOwn(BitSet timelines, int from) {
    int next = timelines.nextSetBit(from);
    while (next != END && !isOwn(next)) {
      next = timelines.nextSetBit(next - Band.slotOf(next) + Band.TIMELINES);
    }
    return next;
  }

  private void readPages() {
    PiecesByTimeline pieces = work.pieces();
    for (int next = pieces.nextTimeline(0); next != END; ) {
      int nextBand = next - Band.slotOf(next) + Band.TIMELINES;
      if (isOwn(next)) {
        readBand(pieces, next, nextBand);
      }
      next = pieces.nextTimeline(nextBand);
    }
  }

  private void readBand(PiecesByTimeline pieces, int first, int end) {
    for (int next = first; next != END && next < end; next = pieces.nextTimeline(next + 1)) {
      reader.enter(next);
      for (int piece = pieces.first(next); piece != END; piece = pieces.next(piece)) {
        readPiece(pieces.page(piece), pieces.indexInPage(piece));
      }
      reader.leave();
    }
  }

  private void readPiece(QueuedPage pieces, int index) {
    long place = counts.place(pieces.offsets()[index]);
    int length = pieces.lengths()[index];
    if (place + length <= counts.triedBytes() || counts.unreadBytes() == 0) {
      return;
    }
    if (counts.canTakeFrom(place)) {
      int start = pieces.starts()[index];
      reader.read(
          pieces.bytes(),
          start + (int) (counts.readBytes() - place),
          start + length,
          Long.MAX_VALUE);
      return;
    }
    counts.makeDue(place + length);
    if (counts.dueBytes() <= Backlog.SHORT_READ_BYTES) {
      announceHoles();
      readShort();
    } else {
      missed.add(timeline());
    }
  }

  /** A page that was missed leaves a hole in many histories, so the first has all asked for. */
  private void announceHoles() {
    PiecesByTimeline pieces = work.pieces();
    int first = holesAnnounced ? END : reader.timeline();
    holesAnnounced = true;
    for (int next = first; next != END; next = pieces.nextTimeline(next + 1)) {
      if (isOwn(next)) {
        ByteCounts progress = countsOf(next);
        QueuedPage page = pieces.page(pieces.first(next));
        int index = pieces.indexInPage(pieces.first(next));
        long length = progress.place(page.end(index)) - progress.readBytes();
        if (!progress.canTakeFrom(progress.place(page.offsets()[index]))
            && length <= Backlog.SHORT_READ_BYTES) {
          run.source().prefetch(run.numbered(next).history(), progress.readBytes(), (int) length);
        }
      }
    }
  }

  private ByteCounts countsOf(int timeline) {
    var own = new ByteCounts(run.tables());
    own.moveTo(timeline);
    return own;
  }

  private void readShort() {
    shortRead.fetch(run.source(), timeline().history(), counts);
    reader.read(shortRead.bytes, 0, shortRead.length(), Long.MAX_VALUE);
  }

  /** Fetches are put off until they can overlap, since each may wait for another node. */
  private void readBacklog() {
    backlogBytesRead = 0;
    List<Timeline> spent = new ArrayList<>();
    BitSet behind = work.backlog();
    int loaded = nextOwn(behind, 0);
    for (int next = loaded; next != END; next = nextOwn(behind, next + 1)) {
      // In a loop of their own, the cache misses of a band overlap.
      for (;
          loaded != END && (loaded ^ next) < Band.TIMELINES;
          loaded = nextOwn(behind, loaded + 1)) {
        touched += touchReadAhead(loaded);
      }
      readFetched(next, run.tables().readAheads[next], spent);
    }
    int prefetched = 0;
    for (int next = 0; next < spent.size() && backlogBytesRead < work.backlogBytes(); next++) {
      for (; prefetched < Math.min(spent.size(), next + PREFETCHES); prefetched++) {
        Timeline later = spent.get(prefetched);
        readAhead(later).prefetch(run.source(), later.history(), countsOf(later.number()));
      }
      Timeline timeline = spent.get(next);
      ReadAhead ahead = readAhead(timeline);
      ByteCounts own = countsOf(timeline.number());
      ahead.fetch(run.source(), timeline.history(), own);
      ahead.prefetchFollowing(run.source(), timeline.history(), own, work.pastDue());
      readFetched(timeline.number(), ahead, spent);
    }
  }

  private int touchReadAhead(int timeline) {
    ReadAhead ahead = run.tables().readAheads[timeline];
    reader.enter(timeline);
    return ahead == null ? 0 : ahead.touch(counts);
  }

  /** Reads what is due of a history's fetched bytes, and lists it as spent if they run out. */
  private void readFetched(int timeline, @Nullable ReadAhead ahead, List<Timeline> spent) {
    reader.enter(timeline);
    while (reader.known() < work.untilTime()
        && (work.pastDue() ? counts.unreadBytes() : counts.dueBytes()) > 0
        && backlogBytesRead < work.backlogBytes()) {
      if (ahead == null || ahead.isSpent(counts)) {
        spent.add(timeline());
        return;
      }
      backlogBytesRead +=
          reader.read(ahead.bytes, ahead.firstUnread(counts), ahead.length(), work.untilTime());
      reader.leave();
    }
  }

  /** With no room for one of its own, a history fetches again what it does not read at once. */
  private ReadAhead readAhead(Timeline timeline) {
    ReadAhead ahead = run.tables().readAheads[timeline.number()];
    if (ahead == null && readAheadBytesMade + work.readAheadBytes() <= work.readAheadRoom()) {
      readAheadBytesMade += work.readAheadBytes();
      ahead = new ReadAhead(work.readAheadBytes());
      run.tables().readAheads[timeline.number()] = ahead;
    }
    return ahead == null ? shortRead : ahead;
  }

  private Timeline timeline() {
    return run.numbered(reader.timeline());
  }
}
