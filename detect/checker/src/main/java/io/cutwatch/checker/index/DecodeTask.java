package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.PiecesByTimeline.END;

import io.cutwatch.history.CorruptHistoryException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has one pass's new bytes of some histories encoded, and takes in the pages. No two decode tasks
 * have the same history, so they can run at once.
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

  private final PageEncoder encoder;

  // These describe the history that is being read. Its timeline is needed only for rare records.
  private final ByteCounts counts;
  private final RecordState state;

  final Transposer transposer;

  /** Those for which a piece came before the bytes that it follows. */
  final List<Timeline> missed = new ArrayList<>();

  private boolean holesAnnounced;

  long backlogBytesRead;
  long readAheadBytesMade;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  DecodeTask(RunIndex run, int number) {
    counts = new ByteCounts(run.tables());
    state = new RecordState(run.tables(), 0);
    this.run = run;
    transposer = new Transposer(run.log());
    this.number = number;
    encoder = new PageEncoder(new PageEncoder.Numbering(run.numbers(), run.flagNames()), this::add);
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
      shortRead.prefetch(run.source(), run.numbered(next));
    }
    for (int next = nextOwn(behind, 0); next != END; next = nextOwn(behind, next + 1)) {
      enter(next);
      if (counts.dueBytes() > 0) {
        do {
          readShort();
        } while (counts.dueBytes() > 0);
        leave();
      }
    }
    readBacklog();
    encoder.finish();
    transposer.sort();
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
      enter(next);
      for (int piece = pieces.first(next); piece != END; piece = pieces.next(piece)) {
        readPiece(pieces.page(piece), pieces.indexInPage(piece));
      }
      leave();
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
      read(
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
    int first = holesAnnounced ? END : state.number();
    holesAnnounced = true;
    for (int next = first; next != END; next = pieces.nextTimeline(next + 1)) {
      if (isOwn(next)) {
        ReadProgress progress = run.numbered(next).readProgress();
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

  private void readShort() {
    shortRead.fetch(run.source(), timeline());
    read(shortRead.bytes, 0, shortRead.length(), Long.MAX_VALUE);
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
        readAhead(spent.get(prefetched)).prefetch(run.source(), spent.get(prefetched));
      }
      Timeline timeline = spent.get(next);
      ReadAhead ahead = readAhead(timeline);
      ahead.fetch(run.source(), timeline);
      ahead.prefetchFollowing(run.source(), timeline, work.pastDue());
      readFetched(timeline.number(), ahead, spent);
    }
  }

  private int touchReadAhead(int timeline) {
    ReadAhead ahead = run.tables().readAheads[timeline];
    counts.moveTo(timeline);
    return ahead == null ? 0 : ahead.touch(counts);
  }

  /** Reads what is due of a history's fetched bytes, and lists it as spent if they run out. */
  private void readFetched(int timeline, @Nullable ReadAhead ahead, List<Timeline> spent) {
    enter(timeline);
    while (state.known() < work.untilTime()
        && (work.pastDue() ? counts.unreadBytes() : counts.dueBytes()) > 0
        && backlogBytesRead < work.backlogBytes()) {
      if (ahead == null || ahead.isSpent(counts)) {
        spent.add(timeline());
        return;
      }
      backlogBytesRead +=
          read(ahead.bytes, ahead.firstUnread(counts), ahead.length(), work.untilTime());
      leave();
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

  /**
   * Reads the history's next records from some bytes, until they or the time run out. Returns how
   * many bytes that was.
   */
  private int read(byte[] bytes, int from, int to, long untilTime) {
    long offsetOfIndex0 = counts.readBytes() - from;
    if (state.declared.isShelved()) {
      encoder.writeWaiting();
      timeline().unshelvePeers();
    }
    int tried = to;
    try {
      for (int next = from;
          encoder.encode(state, bytes, next, to, offsetOfIndex0, untilTime);
          next = encoder.accepted()) {
        timeline().startBlock(offsetOfIndex0 + encoder.accepted(), encoder.record);
      }
      tried = state.known() >= untilTime ? encoder.accepted() : to;
    } catch (CorruptHistoryException e) {
      timeline().readProgress().corrupt(String.valueOf(e.getMessage()));
    }
    counts.advance(encoder.accepted() - from, tried - from);
    return encoder.accepted() - from;
  }

  private void enter(int timeline) {
    counts.moveTo(timeline);
    state.moveTo(timeline);
  }

  private Timeline timeline() {
    return run.numbered(state.number());
  }

  /** Call after reading from a history, before reading from another. */
  private void leave() {
    encoder.leave();
    run.frontier().readThrough(state.number(), state.known());
  }

  private void add(Page page) {
    for (var rare = new RareRecords(page); rare.next(); ) {
      run.numbered(rare.timeline()).take(rare);
    }
    transposer.add(page);
  }
}
