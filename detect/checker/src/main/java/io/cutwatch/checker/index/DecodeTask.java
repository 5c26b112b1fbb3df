package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.Pieces;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one pass's new bytes of some histories into their windows. No two decode tasks have the
 * same history, so they can run at once. What concerns the senders waits for the {@link
 * ForwardEdgeTask}s.
 */
final class DecodeTask implements Runnable {
  /** Between two looks at the time and the block's size. */
  private static final int RECEIVES_AT_ONCE = 64;

  private static final int TOUCHED_TOGETHER = 16;

  /** So many timelines, with the ends of their windows, fit a core's own cache. */
  private static final int BAND_TIMELINES = 64;

  private static final int PREFETCHES = 16;

  /** Pieces with the number of each one's timeline. */
  record Page(Pieces pieces, int[] numbers, long bytes) {}

  /**
   * What all decode tasks are to do in one pass.
   *
   * @param slightlyBehind histories to read to their ends from the store
   * @param backlog histories to read from the store, from {@code fromTime} to {@code untilTime}
   * @param backlogBytes how much of the backlog one decode task may read
   * @param readAheadRoom how many bytes of new {@link ReadAhead}s one decode task may make
   */
  record Work(
      List<Page> pages,
      List<Timeline> slightlyBehind,
      List<Timeline> backlog,
      long fromTime,
      long untilTime,
      long backlogBytes,
      int readAheadBytes,
      long readAheadRoom,
      int decodeTasks) {
    static final Work NONE = new Work(List.of(), List.of(), List.of(), 0, 1, 0, 0, 0, 1);
  }

  private final RunIndex run;
  private final int number;
  private final HistoryDecoder record = new HistoryDecoder();
  private final ReadAhead shortRead = new ReadAhead(Intake.SHORT_READ_BYTES);
  private Work work = Work.NONE;
  private long readAheadRoom;

  /** For each band of its timelines, their pieces: the page's index, then the piece's. */
  private final List<LongArrayList> bands = new ArrayList<>();

  // The latest receives, which are unresolved: they have their history's own numbers for senders.
  private int[] peers = new int[2 * RECEIVES_AT_ONCE];
  private long[] pairs = new long[2 * peers.length];
  private int count;

  /** The receives of this pass, once they are resolved. */
  final ReceivesBySender receives = new ReceivesBySender();

  /**
   * For each history that has grown, a {@link PackedPoint} word with the time that it has reached.
   */
  private final LongArrayList reached = new LongArrayList();

  private final List<Timeline> opened = new ArrayList<>();

  /** The histories that the unresolved receives are of, and where those of each end. */
  private final Timeline[] unresolvedOf = new Timeline[TOUCHED_TOGETHER];

  private final int[] unresolvedEnds = new int[TOUCHED_TOGETHER];
  private int unresolvedRuns;

  final NewChanges changes;

  /** Those for which a piece came before the bytes that it follows. */
  final List<Timeline> missed = new ArrayList<>();

  long backlogBytesRead;
  long receivesRead;
  long eventsRead;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  DecodeTask(RunIndex run, int number) {
    this.run = run;
    this.number = number;
    changes = new NewChanges(run.changes());
  }

  void assign(Work next) {
    work = next;
    readAheadRoom = next.readAheadRoom();
    receivesRead = 0;
    eventsRead = 0;
    missed.clear();
  }

  @Override
  public void run() {
    receives.clear();
    readPages();
    receives.expectTimes(work.fromTime(), work.untilTime());
    for (Timeline timeline : work.slightlyBehind()) {
      if (isOwn(timeline.number()) && timeline.readProgress().unreadBytes() > 0) {
        readShort(timeline);
      }
    }
    readBacklog();
    resolve();
    work = Work.NONE;
  }

  private boolean isOwn(int timeline) {
    return work.decodeTasks() == 1 || timeline / TOUCHED_TOGETHER % work.decodeTasks() == number;
  }

  private boolean isDue(Timeline timeline) {
    return timeline.known() < work.untilTime() && timeline.readProgress().unreadBytes() > 0;
  }

  /**
   * Goes through the pages once for each band of timelines. Most of a piece's cost is the cache
   * misses on its timeline, which later pieces are then spared.
   */
  private void readPages() {
    List<Page> pages = work.pages();
    for (int page = 0; page < pages.size(); page++) {
      int[] numbers = pages.get(page).numbers();
      for (int piece = 0; piece < numbers.length; piece++) {
        if (isOwn(numbers[piece])) {
          band(numbers[piece]).addLong((long) page << Integer.SIZE | piece);
        }
      }
    }
    for (LongArrayList band : bands) {
      for (int next = 0; next < band.size(); ) {
        int index = (int) (band.getLong(next) >>> Integer.SIZE);
        Page page = pages.get(index);
        receives.expectPage(index, pages.size());
        for (; next < band.size() && band.getLong(next) >>> Integer.SIZE == index; next++) {
          int piece = (int) band.getLong(next);
          readPiece(run.numbered(page.numbers()[piece]), page.pieces(), piece);
        }
        resolve();
      }
      band.clear();
    }
  }

  private LongArrayList band(int timeline) {
    int band = timeline / (BAND_TIMELINES * work.decodeTasks());
    while (bands.size() <= band) {
      bands.add(new LongArrayList());
    }
    return bands.get(band);
  }

  private void readPiece(Timeline timeline, Pieces pieces, int index) {
    ReadProgress readProgress = timeline.readProgress();
    long place = readProgress.place(pieces.offsets()[index]);
    int length = pieces.lengths()[index];
    if (place + length <= readProgress.triedBytes() || readProgress.unreadBytes() == 0) {
      return;
    }
    if (readProgress.canTakeFrom(place)) {
      int start = pieces.starts()[index];
      int from = start + (int) (readProgress.readBytes() - place);
      read(timeline, pieces.bytes(), from, start + length, Long.MAX_VALUE);
    } else if (readProgress.unreadBytes() <= Intake.SHORT_READ_BYTES) {
      readShort(timeline);
    } else {
      missed.add(timeline);
    }
  }

  private void readShort(Timeline timeline) {
    shortRead.fetch(run.source(), timeline);
    read(timeline, shortRead.bytes, 0, shortRead.length(), Long.MAX_VALUE);
  }

  /** Fetches are put off until they can overlap, since each may wait for another node. */
  private void readBacklog() {
    backlogBytesRead = 0;
    List<Timeline> spent = new ArrayList<>();
    for (Timeline timeline : work.backlog()) {
      if (isOwn(timeline.number())) {
        readFetched(timeline, timeline.readProgress().readAhead, spent);
      }
    }
    int prefetched = 0;
    for (int next = 0; next < spent.size() && backlogBytesRead < work.backlogBytes(); next++) {
      for (; prefetched < Math.min(spent.size(), next + PREFETCHES); prefetched++) {
        readAhead(spent.get(prefetched)).prefetch(run.source(), spent.get(prefetched));
      }
      Timeline timeline = spent.get(next);
      ReadAhead ahead = readAhead(timeline);
      ahead.fetch(run.source(), timeline);
      readFetched(timeline, ahead, spent);
    }
  }

  /** Reads what is due of a history's fetched bytes, and lists it as spent if they run out. */
  private void readFetched(Timeline timeline, @Nullable ReadAhead ahead, List<Timeline> spent) {
    while (isDue(timeline) && backlogBytesRead < work.backlogBytes()) {
      if (ahead == null || ahead.isSpent(timeline)) {
        spent.add(timeline);
        return;
      }
      backlogBytesRead +=
          read(
              timeline, ahead.bytes, ahead.firstUnread(timeline), ahead.length(), work.untilTime());
    }
  }

  /** With no room for one of its own, a history fetches again what it does not read at once. */
  private ReadAhead readAhead(Timeline timeline) {
    ReadProgress readProgress = timeline.readProgress();
    if (readProgress.readAhead == null && readAheadRoom >= work.readAheadBytes()) {
      readAheadRoom -= work.readAheadBytes();
      readProgress.readAhead = new ReadAhead(work.readAheadBytes());
    }
    return readProgress.readAhead == null ? shortRead : readProgress.readAhead;
  }

  /**
   * Reads the history's next records from some bytes, until they or the time run out. Returns how
   * many bytes that was.
   */
  private int read(Timeline timeline, byte[] bytes, int from, int to, long untilTime) {
    ReadProgress readProgress = timeline.readProgress();
    long offsetOfIndex0 = readProgress.readBytes() - from;
    boolean wasOpened = timeline.isOpened();
    timeline.resume(record);
    record.feed(bytes, from, to);
    int accepted = from;
    int tried = to;
    try {
      while (true) {
        makeRoom();
        int peerCount = timeline.declared.peerCount;
        int most = count + RECEIVES_AT_ONCE;
        count = record.nextReceives(peerCount, peers, pairs, count, most, untilTime);
        timeline.reached(record);
        accepted = record.offset();
        if (timeline.isBlockDue(offsetOfIndex0 + accepted)) {
          endRun(timeline);
          resolve();
          timeline.startBlockIfWhole(offsetOfIndex0 + accepted, record);
        }
        if (record.time() >= untilTime) {
          tried = accepted;
          break;
        }
        if (accepted == to || !readOne(timeline, offsetOfIndex0)) {
          break;
        }
      }
    } catch (CorruptHistoryException e) {
      readProgress.corrupt(String.valueOf(e.getMessage()));
    }
    endRun(timeline);
    readProgress.advance(accepted - from, tried - from);
    reached.addLong(PackedPoint.of(timeline.number(), timeline.known()));
    if (!wasOpened) {
      opened.add(timeline);
    }
    return accepted - from;
  }

  /** Returns false if the bytes end within the record. */
  private boolean readOne(Timeline timeline, long offsetOfIndex0) {
    int type = record.next();
    if (type == HistoryDecoder.HEARD) {
      peers[count] = timeline.declared.peer(record.argument());
      pairs[2 * count] = record.heardAt();
      pairs[2 * count++ + 1] = record.sentAt();
    } else if (type >= RAISE && type <= LOWER_KEY) {
      int flag = timeline.declared.flag(type, record.argument());
      Key key = Key.ofChange(flag, record);
      timeline.change(type, flag, key, record);
      log(timeline, type == RAISE || type == RAISE_KEY ? RAISE : LOWER, flag, key);
    } else if (type != HistoryDecoder.INCOMPLETE) {
      timeline.take(type, record, offsetOfIndex0 + record.offset());
      if (record.position() > timeline.position() && type != SKIP) {
        log(timeline, type, FlagNames.NONE, Key.NONE);
      }
    }
    return type != HistoryDecoder.INCOMPLETE;
  }

  private void makeRoom() {
    if (count + RECEIVES_AT_ONCE >= peers.length) {
      peers = Arrays.copyOf(peers, 2 * peers.length);
      pairs = Arrays.copyOf(pairs, 2 * peers.length);
    }
  }

  private void log(Timeline timeline, int type, int flag, Key key) {
    changes.add(timeline.number(), type, flag, key, record);
    eventsRead++;
  }

  /** The receives since the last call are this history's. */
  private void endRun(Timeline timeline) {
    unresolvedOf[unresolvedRuns] = timeline;
    unresolvedEnds[unresolvedRuns++] = count;
    if (unresolvedRuns == TOUCHED_TOGETHER) {
      resolve();
    }
  }

  /** Finds the senders of the latest receives: of several histories, so that the misses overlap. */
  private void resolve() {
    for (int i = 0, from = 0; i < unresolvedRuns; from = unresolvedEnds[i++]) {
      touched += unresolvedOf[i].declared.touch(peers, from, unresolvedEnds[i]);
    }
    for (int i = 0, from = 0; i < unresolvedRuns; from = unresolvedEnds[i++]) {
      if (from < unresolvedEnds[i]) {
        resolve(unresolvedOf[i], from, unresolvedEnds[i]);
      }
    }
    receivesRead += count;
    count = 0;
    unresolvedRuns = 0;
  }

  private void resolve(Timeline timeline, int from, int to) {
    Declarations declared = timeline.declared;
    ReceiveWindow window = timeline.recentReceives();
    window.reserve(to - from);
    long receiver = PackedPoint.of(timeline.number(), 0);
    for (int i = from; i < to; i++) {
      long heard = declared.hear(peers[i], pairs[2 * i + 1]);
      window.add(pairs[2 * i], heard);
      receives.add(receiver | pairs[2 * i], heard);
    }
    if (timeline.isDirect()) {
      run.landmarks().heard(timeline.number(), window, to - from);
    }
  }

  /** Call for every decode task, on one thread, before any {@link ForwardEdgeTask} runs. */
  void publishProgress() {
    Frontier frontier = run.frontier();
    for (int i = 0; i < reached.size(); i++) {
      frontier.readThrough(
          PackedPoint.timeline(reached.getLong(i)), PackedPoint.time(reached.getLong(i)));
    }
    reached.clear();
    opened.forEach(frontier::noteStamps);
    opened.clear();
  }
}
