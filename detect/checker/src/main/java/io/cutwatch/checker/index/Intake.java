package io.cutwatch.checker.index;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.model.Pieces;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Chooses the confirmed bytes that each step reads. Mostly they come in pages, as their hosts
 * shipped them. Any others are fetched from the store, all histories up to the same Lamport time,
 * so that a backlog is read in much the same order as a live run.
 */
final class Intake {
  /** A history that is no further behind than this is read to its end at once. */
  static final int SHORT_READ_BYTES = 4096;

  private static final int MAX_READ_AHEAD_BYTES = 64 << 10;

  /** What each history of the run adds to the room for bytes that are read ahead. */
  private static final int READ_AHEAD_BYTES_PER_HISTORY = 512;

  /** A history whose next record is so many spans away is not about to be read. */
  private static final int FAR_SPANS = 8;

  /** A pass has a cost for each history, so it reads this much for each, if there is that much. */
  private static final int PASS_BYTES_PER_HISTORY = 512;

  /** A pass of this much is long enough to be shared among threads. */
  private static final int LONG_PASS_BYTES = 512 << 10;

  private static final int MIN_PASS_BYTES = 128 << 10;

  private static final int PASSES_QUEUED = 4;
  private static final int MIN_QUEUE_BYTES = 8 << 20;

  /** Less than this is not worth another thread: about half a millisecond. */
  private static final int BYTES_PER_TASK = 48 << 10;

  private static final int BURST_BYTES_PER_PIECE = 16 << 10;

  /** Each goes through the table of every page. */
  private static final int MAX_TASKS = 32;

  private static final int PIECE_OVERHEAD_BYTES = 40;
  static final long MAX_SPAN = 1L << 46;

  private final RunIndex run;
  private long memoryBytes;
  private final Watermark watermark;
  private final List<DecodeTask> decodeTasks = new ArrayList<>();
  private final PiecesByTimeline piecesOfPass = new PiecesByTimeline();
  private final Queue<PiecesByTimeline.Page> pages = new ArrayDeque<>();
  private final List<Timeline> backlog = new ArrayList<>();
  private final List<Timeline> newlyBehind = new ArrayList<>();
  private final BitSet fromStore = new BitSet();
  private long queuedBytes;
  private long queuedMemory;

  /** How much Lamport time of the backlog one pass reads. */
  private long span = 64;

  private long records;

  /** The intake may hold so much in pages, and as much again in bytes that it has fetched. */
  Intake(RunIndex run, long memoryBytes) {
    this.run = run;
    this.memoryBytes = memoryBytes;
    watermark = new Watermark(run);
  }

  void resize(long bytes) {
    memoryBytes = bytes;
  }

  void grew(long history, long storedLength, long aliveMicros) {
    Timeline timeline = run.timeline(history);
    if (timeline.readProgress().grew(storedLength, aliveMicros)) {
      run.changed();
    }
    if (timeline.readProgress().needsStore()) {
      fetchLater(timeline);
    }
  }

  /**
   * If too many pages wait, or most histories are behind their pieces, only the lengths are kept.
   * The bytes are then read from the store.
   */
  void offer(Pieces pieces) {
    boolean kept =
        2 * backlog.size() <= run.liveCount()
            && (pages.isEmpty() || (queuedMemory < maxQueued() && !isBurst(pieces)));
    int[] numbers = run.numbers().ofEach(pieces.histories(), pieces.count());
    run.addNamedTimelines();
    var counts = new ByteCounts(run.tables());
    long bytes = 0;
    for (int i = 0; i < numbers.length; i++) {
      counts.moveTo(numbers[i]);
      long end = pieces.offsets()[i] + pieces.lengths()[i];
      bytes += pieces.lengths()[i];
      counts.grew(end, pieces.aliveMicros()[i]);
      if (kept && pieces.lengths()[i] > 0) {
        counts.offered(end);
      } else if (counts.needsStore()) {
        fetchLater(run.numbered(numbers[i]));
      }
    }
    if (kept && numbers.length > 0) {
      pages.add(new PiecesByTimeline.Page(pieces, numbers, bytes));
      queuedBytes += bytes;
      queuedMemory += memoryOf(pieces);
    }
    run.changed();
  }

  /** Pages are read in order, so a burst of a few histories would hold up all others behind it. */
  private static boolean isBurst(Pieces pieces) {
    long bytes = 0;
    for (int i = 0; i < pieces.count(); i++) {
      bytes += pieces.lengths()[i];
    }
    return bytes > (long) BURST_BYTES_PER_PIECE * pieces.count();
  }

  /** A long backlog is read faster from the store, where each history is in one piece. */
  private long maxQueued() {
    return Math.min(memoryBytes, Math.max(MIN_QUEUE_BYTES, PASSES_QUEUED * passBytes()));
  }

  long passBytes() {
    long wanted = Math.max(LONG_PASS_BYTES, (long) PASS_BYTES_PER_HISTORY * run.liveCount());
    return Math.max(MIN_PASS_BYTES, Math.min(memoryBytes / 8, wanted));
  }

  private static long memoryOf(Pieces pieces) {
    return pieces.bytes().length + (long) PIECE_OVERHEAD_BYTES * pieces.count();
  }

  private void fetchLater(Timeline timeline) {
    if (!fromStore.get(timeline.number())) {
      fromStore.set(timeline.number());
      newlyBehind.add(timeline);
    }
  }

  /** Reads one step's bytes, in one pass over the histories. */
  void read(TaskRunner tasks) {
    if (hasBacklog()) {
      run.changes().beginStep();
      readPass(tasks, passBytes());
    }
  }

  private void readPass(TaskRunner tasks, long passBytes) {
    List<PiecesByTimeline.Page> taken = new ArrayList<>();
    long bytes = 0;
    while (!pages.isEmpty() && bytes < passBytes) {
      PiecesByTimeline.Page page = pages.remove();
      taken.add(page);
      bytes += page.bytes();
      queuedMemory -= memoryOf(page.pieces());
    }
    queuedBytes -= bytes;
    List<Timeline> slightlyBehind = new ArrayList<>();
    for (Timeline timeline : newlyBehind) {
      long unread = timeline.readProgress().unreadBytes();
      // Thousands of short histories may appear at once, when a checker starts on an old run.
      boolean atOnce = unread <= SHORT_READ_BYTES && bytes < 2 * passBytes;
      (atOnce ? slightlyBehind : backlog).add(timeline);
      bytes += atOnce ? unread : 0;
    }
    newlyBehind.clear();
    long planned = bytes + (backlog.isEmpty() ? 0 : passBytes);
    int count = tasksFor(planned, tasks);
    long oldest = backlog.stream().mapToLong(Timeline::known).min().orElse(0);
    piecesOfPass.sort(taken, run.all().size());
    var work =
        new DecodeTask.Work(
            piecesOfPass,
            slightlyBehind,
            backlog,
            oldest + span,
            4 * passBytes / count,
            ahead(),
            freeReadAheads(oldest) / count,
            count);
    List<SlabWriter> writers = run.slabs().begin(count);
    List<DecodeTask> chosen = decodeTasks(writers);
    chosen.forEach(decodeTask -> decodeTask.assign(work));
    tasks.runAll(chosen);
    run.addNamedTimelines();
    piecesOfPass.clear();

    slightlyBehind.forEach(timeline -> fromStore.clear(timeline.number()));
    backlog.removeIf(this::leaveIfLevel);
    publish(chosen, writers, tasks);
    long read = chosen.stream().mapToLong(decodeTask -> decodeTask.backlogBytesRead).sum();
    span = backlog.isEmpty() && read <= passBytes ? span : nextSpan(span, read, passBytes);
  }

  static int tasksFor(long bytes, TaskRunner tasks) {
    return (int)
        Math.max(1, Math.min(Math.min(MAX_TASKS, tasks.parallelism()), bytes / BYTES_PER_TASK));
  }

  private int ahead() {
    long fair = memoryBytes / Math.max(1, backlog.size());
    return (int) Math.max(SHORT_READ_BYTES, Math.min(MAX_READ_AHEAD_BYTES, fair));
  }

  /**
   * Returns the room that is left for them. If not every history can have one, those that are far
   * ahead give theirs up.
   */
  private long freeReadAheads(long oldest) {
    long room = memoryBytes + (long) READ_AHEAD_BYTES_PER_HISTORY * run.all().size();
    boolean crowded = (long) SHORT_READ_BYTES * backlog.size() > room;
    for (Timeline timeline : backlog) {
      ReadAhead ahead = timeline.readProgress().readAhead;
      if (ahead == null) {
        continue;
      }
      if (ahead.bytes.length > room || (crowded && timeline.known() > oldest + FAR_SPANS * span)) {
        timeline.readProgress().readAhead = null;
      } else {
        room -= ahead.bytes.length;
      }
    }
    return room;
  }

  private List<DecodeTask> decodeTasks(List<SlabWriter> writers) {
    int count = writers.size();
    while (decodeTasks.size() < count) {
      decodeTasks.add(new DecodeTask(run, writers.get(decodeTasks.size()), decodeTasks.size()));
    }
    return decodeTasks.subList(0, count);
  }

  private boolean leaveIfLevel(Timeline timeline) {
    boolean level = timeline.readProgress().unreadBytes() == 0;
    if (level) {
      fromStore.clear(timeline.number());
      timeline.readProgress().readAhead = null;
    }
    return level;
  }

  private void publish(List<DecodeTask> chosen, List<SlabWriter> writers, TaskRunner tasks) {
    long recordsBefore = records;
    for (DecodeTask decodeTask : chosen) {
      decodeTask.publishProgress();
      records += decodeTask.receivesRead + decodeTask.eventsRead;
      decodeTask.missed.stream()
          .filter(t -> t.readProgress().unreadBytes() > 0)
          .forEach(this::fetchLater);
    }

    Runnable logChanges = () -> chosen.forEach(decodeTask -> decodeTask.changes.moveToLogs());
    run.slabs().finish(writers, records - recordsBefore, logChanges, tasks);
    run.changed();
  }

  /** How much Lamport time the next pass should read, when the last span had so many bytes. */
  static long nextSpan(long span, long bytes, long passBytes) {
    if (bytes > 2 * passBytes) {
      return Math.max(1, span / 2);
    }
    return bytes < passBytes * 2 / 3 ? Math.min(MAX_SPAN, span + span / 2 + 1) : span;
  }

  void updateWatermark(long nowNanos) {
    watermark.update(backlog, hasBacklog(), nowNanos);
  }

  boolean hasBacklog() {
    return !pages.isEmpty() || !fromStore.isEmpty();
  }

  long unreadBytes() {
    return queuedBytes
        + Stream.concat(backlog.stream(), newlyBehind.stream())
            .mapToLong(timeline -> timeline.readProgress().unreadBytes())
            .sum();
  }

  /** How many receives and events have been read since this checker was made or restored. */
  long records() {
    return records;
  }

  Watermark watermark() {
    return watermark;
  }
}
