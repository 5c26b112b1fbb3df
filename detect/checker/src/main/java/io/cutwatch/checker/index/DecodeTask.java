package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.PiecesByTimeline.END;
import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.PEER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one pass's new bytes of some histories into a slab. No two decode tasks have the same
 * history, so they can run at once.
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
  private final HistoryDecoder record = new HistoryDecoder();
  private final ReadAhead shortRead = new ReadAhead(Backlog.SHORT_READ_BYTES);
  private Work work = Work.NONE;

  private final SlabWriter writer;

  // These describe the history that is being read. Its timeline is needed only for rare records.
  private final ByteCounts counts;
  private final RecordState state;

  /** The latest events of the history that is being read. */
  private final EventRowDraft events = new EventRowDraft();

  private final ReceiveBatch receives = new ReceiveBatch();

  private final List<Timeline> opened = new ArrayList<>();

  final NewChanges changes;

  /** Those for which a piece came before the bytes that it follows. */
  final List<Timeline> missed = new ArrayList<>();

  private boolean holesAnnounced;

  long backlogBytesRead;
  long readAheadBytesMade;
  long receivesRead;
  long eventsRead;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  DecodeTask(RunIndex run, SlabWriter writer, int number) {
    this.writer = writer;
    counts = new ByteCounts(run.tables());
    state = new RecordState(run.tables(), 0);
    this.run = run;
    this.number = number;
    changes = new NewChanges(run.changes());
  }

  void assign(Work next) {
    work = next;
    readAheadBytesMade = 0;
    receivesRead = 0;
    eventsRead = 0;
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
    flush();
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
    // In a loop of their own, the cache misses overlap.
    for (int next = first; next != END && next < end; next = pieces.nextTimeline(next + 1)) {
      touched += writer.touch(next);
    }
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
        touched += writer.touch(loaded) + touchReadAhead(loaded);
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
    if (!state.isOpened()) {
      opened.add(timeline());
    }
    if (state.declared.isShelved()) {
      flush(); // As before making room for a peer.
      timeline().unshelvePeers();
    }
    state.resume(record);
    record.feed(bytes, from, to);
    int accepted = from;
    int tried = to;
    try {
      while (true) {
        if (!receives.hasRoom()) {
          flush();
        }
        receives.readSome(record, state.declared, untilTime);
        state.reached(record);
        accepted = record.offset();
        if (state.isBlockDue(offsetOfIndex0 + accepted)) {
          flush();
          timeline().startBlockIfWhole(offsetOfIndex0 + accepted, record);
        }
        if (record.time() >= untilTime) {
          tried = accepted;
          break;
        }
        if (accepted == to || !readOne(offsetOfIndex0)) {
          break;
        }
      }
    } catch (CorruptHistoryException e) {
      timeline().readProgress().corrupt(String.valueOf(e.getMessage()));
    }
    counts.advance(accepted - from, tried - from);
    return accepted - from;
  }

  /** Returns false if the bytes end within the record. */
  private boolean readOne(long offsetOfIndex0) {
    int type = record.next();
    if (type == HistoryDecoder.HEARD) {
      receives.add(record, state.declared);
    } else if (type == PEER) {
      addPeer();
    } else if (type >= RAISE && type <= LOWER_KEY) {
      change(type == RAISE || type == RAISE_KEY, state.declared.flag(type, record.argument()));
    } else if (type != HistoryDecoder.INCOMPLETE) {
      timeline().take(type, record, offsetOfIndex0 + record.offset(), events);
      if (record.position() > state.position() && type != SKIP) {
        log(type, FlagNames.NONE, Key.NONE);
      }
    }
    if (events.isFull()) {
      writer.addEvents(state.number(), events);
    }
    return type != HistoryDecoder.INCOMPLETE;
  }

  private void addPeer() {
    // Making room moves the peers, whose indexes the batch has.
    if (!state.declared.hasRoomForPeer()) {
      flush();
    }
    int peer = run.numbers().of(record.id());
    if (peer == HistoryNumbers.NONE) {
      throw new CorruptHistoryException("it has heard from one history too many for a run");
    }
    state.declared.addPeer(peer);
  }

  private void change(boolean raised, int flag) {
    Key key = Key.ofChange(flag, record);
    state.addChange(raised, flag, key, record, events);
    if (run.flagNames().isChange(flag, record.hasValue())
        && state.declared.countChange((int) record.argument(), FlagNames.isKeyed(flag), raised)
        && raised) {
      run.raisedFirst(new RunIndex.FirstRaise(timeline(), flag, record.time()));
    }
    if (raised && FlagNames.isKeyed(flag) && record.keyNumber() == HistoryDecoder.TEXT_KEY) {
      timeline().keySpelling().takeKey(record);
    }
    log(raised ? RAISE : LOWER, flag, key);
  }

  private void log(int type, int flag, Key key) {
    changes.add(state.number(), type, flag, key, record);
    eventsRead++;
  }

  private void enter(int timeline) {
    if ((timeline ^ state.number()) >= Band.TIMELINES) {
      flush();
    }
    counts.moveTo(timeline);
    state.moveTo(timeline);
  }

  private Timeline timeline() {
    return run.numbered(state.number());
  }

  /** Call after reading from a history, before reading from another. */
  private void leave() {
    if (events.hasEntry()) {
      writer.addEvents(state.number(), events);
    }
    writer.reach(state.number(), state.known());
    endRun();
  }

  private void endRun() {
    long lastReceive = receives.endRun();
    if (lastReceive > 0) {
      state.receivedAt(lastReceive);
    }
  }

  /** Does what has been put off for the band that is being read. */
  private void flush() {
    endRun();
    Band band = run.tables().bandOf(state.number());
    int first = state.number() - Band.slotOf(state.number());
    touched += receives.touch(band);
    receivesRead += receives.size;
    receives.nameSenders(band, first);
    writer.addReceives(receives);
  }

  /** Call for every decode task, on one thread. */
  void publishProgress() {
    opened.forEach(run.frontier()::noteStamps);
    opened.clear();
  }
}
