package io.cutwatch.checker.index;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.model.Pieces;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/**
 * Chooses the confirmed bytes that each step reads. Mostly they come in pages, as their hosts
 * shipped them. Any others are its {@link Backlog}.
 */
final class Intake {

  /**
   * A pass has a cost for each history. But a longer one gives searches long rows and old
   * landmarks.
   */
  private static final int PASS_BYTES_PER_HISTORY = 128;

  /** A pass of this much is long enough to be shared among threads. */
  private static final int LONG_PASS_BYTES = 512 << 10;

  private static final int MIN_PASS_BYTES = 128 << 10;

  /** Enough for the seconds that a busy run loses to a cold start, or to a snapshot. */
  private static final int QUEUE_BYTES_PER_HISTORY = 64 << 10;

  /** Pages may take so many times the intake's memory, since they do so only for seconds. */
  private static final int QUEUE_FACTOR = 4;

  private static final int MIN_QUEUE_BYTES = 8 << 20;

  /** Less than this is not worth another thread: about half a millisecond. */
  private static final int BYTES_PER_TASK = 48 << 10;

  private static final int BURST_BYTES_PER_PIECE = 16 << 10;
  private static final int CATCHING_UP_BYTES_PER_PIECE = 1 << 10;

  /** The pages of hosts that catch up are out of step, so less of the queue is for them. */
  private static final int CATCHING_UP_DIVISOR = 8;

  /** Each goes through the table of every page. */
  private static final int MAX_TASKS = 32;

  private static final int PIECE_OVERHEAD_BYTES = 40;

  private final RunIndex run;
  private long memoryBytes;
  private final Watermark watermark;
  private final List<DecodeTask> decodeTasks = new ArrayList<>();
  private final PiecesByTimeline piecesOfPass = new PiecesByTimeline();
  private final Queue<PiecesByTimeline.Page> pages = new ArrayDeque<>();
  private final Backlog backlog;

  /**
   * Pages that have come while it is swamped. The histories that are behind know nothing of them.
   */
  private final Queue<PiecesByTimeline.Page> setAside = new ArrayDeque<>();

  private long queuedBytes;
  private long queuedMemory;
  private boolean overflowed;

  private long records;

  /** The intake may hold so much in bytes that it has fetched, beside its pages. */
  Intake(RunIndex run, long memoryBytes) {
    this.run = run;
    this.memoryBytes = memoryBytes;
    watermark = new Watermark(run);
    backlog = new Backlog(run);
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
      backlog.add(timeline.number());
    }
  }

  /** If too many pages wait, only the lengths are kept. The bytes are then read from the store. */
  void offer(Pieces pieces) {
    int[] numbers = run.numbers().ofEach(pieces.histories(), pieces.count());
    run.addNamedTimelines();
    long bytes = 0;
    for (int i = 0; i < numbers.length; i++) {
      bytes += pieces.lengths()[i];
    }
    var page = new PiecesByTimeline.Page(pieces, numbers, bytes);
    if (backlog.isSwamped()) {
      putAside(page);
    } else {
      boolean full = queuedMemory >= maxQueued() / (isCatchingUp(page) ? CATCHING_UP_DIVISOR : 1);
      overflowed |= full;
      take(page, pages.isEmpty() || (!full && !isBurst(page)));
    }
  }

  /**
   * A backlog that grew with each page would never end, and each pass would fetch a few bytes of
   * every history.
   */
  private void putAside(PiecesByTimeline.Page page) {
    Pieces pieces = page.pieces();
    for (int i = 0; i < pieces.count(); i++) {
      if (!backlog.hasLagged(page.numbers()[i])) {
        grew(
            pieces.histories()[i],
            pieces.offsets()[i] + pieces.lengths()[i],
            pieces.aliveMicros()[i]);
      }
    }
    setAside.add(page);
    queuedMemory += memoryOf(pieces);
    if (queuedMemory > maxQueued()) {
      takeSetAside();
    }
  }

  /**
   * After an outage, the pages that fit the queue would take their histories far ahead of the rest.
   */
  private void dropCatchingUp() {
    for (var queued = pages.iterator(); queued.hasNext(); ) {
      PiecesByTimeline.Page page = queued.next();
      if (isCatchingUp(page)) {
        queued.remove();
        queuedBytes -= page.bytes();
        queuedMemory -= memoryOf(page.pieces());
        Arrays.stream(page.numbers()).forEach(backlog::add);
      }
    }
  }

  private static boolean isCatchingUp(PiecesByTimeline.Page page) {
    return page.bytes() > (long) CATCHING_UP_BYTES_PER_PIECE * page.numbers().length;
  }

  /** Afterwards every timeline knows its confirmed length. */
  void takeSetAside() {
    for (PiecesByTimeline.Page page; (page = setAside.poll()) != null; ) {
      queuedMemory -= memoryOf(page.pieces());
      take(page, !backlog.isSwamped() && !isBurst(page));
    }
  }

  private void take(PiecesByTimeline.Page page, boolean kept) {
    Pieces pieces = page.pieces();
    int[] numbers = page.numbers();
    var counts = new ByteCounts(run.tables());
    for (int i = 0; i < numbers.length; i++) {
      counts.moveTo(numbers[i]);
      long end = pieces.offsets()[i] + pieces.lengths()[i];
      counts.grew(end, pieces.aliveMicros()[i]);
      if (kept && pieces.lengths()[i] > 0) {
        counts.offered(end);
      } else if (counts.needsStore()) {
        backlog.add(numbers[i]);
      }
    }
    if (kept && numbers.length > 0) {
      pages.add(page);
      queuedBytes += page.bytes();
      queuedMemory += memoryOf(pieces);
    }
    run.changed();
  }

  /** Pages are read in order, so a burst of a few histories would hold up all others behind it. */
  private static boolean isBurst(PiecesByTimeline.Page page) {
    return page.bytes() > (long) BURST_BYTES_PER_PIECE * page.numbers().length;
  }

  /** With thousands of histories, reading from the store is far slower than from pages. */
  private long maxQueued() {
    return Math.min(
        QUEUE_FACTOR * memoryBytes,
        Math.max(MIN_QUEUE_BYTES, (long) QUEUE_BYTES_PER_HISTORY * run.liveCount()));
  }

  long passBytes() {
    long wanted = Math.max(LONG_PASS_BYTES, (long) PASS_BYTES_PER_HISTORY * run.liveCount());
    return Math.max(MIN_PASS_BYTES, Math.min(memoryBytes / 8, wanted));
  }

  private static long memoryOf(Pieces pieces) {
    return pieces.bytes().length + (long) PIECE_OVERHEAD_BYTES * pieces.count();
  }

  /** Reads one step's bytes, in one pass over the histories. */
  void read(TaskRunner tasks) {
    if (overflowed) {
      overflowed = false;
      dropCatchingUp();
    }
    if (hasBacklog()) {
      run.changes().beginStep();
      readPass(tasks, passBytes());
    }
    if (!backlog.isSwamped()) {
      takeSetAside();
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
    bytes += backlog.beginPass(2 * passBytes - bytes);
    int count = tasksFor(bytes + (backlog.farBehind.isEmpty() ? 0 : passBytes), tasks);
    piecesOfPass.sort(taken, run.all().size());
    var work =
        new DecodeTask.Work(
            piecesOfPass,
            backlog.slightlyBehind,
            backlog.farBehind,
            backlog.untilTime(),
            4 * passBytes / count,
            backlog.readAheadSize(memoryBytes),
            backlog.freeReadAheads(memoryBytes) / count,
            count);
    List<SlabWriter> writers = run.slabs().begin(count);
    List<DecodeTask> chosen = decodeTasks(writers);
    chosen.forEach(decodeTask -> decodeTask.assign(work));
    tasks.runAll(chosen);
    run.addNamedTimelines();
    piecesOfPass.clear();

    backlog.endPass(
        chosen.stream().mapToLong(task -> task.backlogBytesRead).sum(),
        chosen.stream().mapToLong(task -> task.readAheadBytesMade).sum());
    publish(chosen, writers, tasks);
  }

  static int tasksFor(long bytes, TaskRunner tasks) {
    return (int)
        Math.max(1, Math.min(Math.min(MAX_TASKS, tasks.parallelism()), bytes / BYTES_PER_TASK));
  }

  private List<DecodeTask> decodeTasks(List<SlabWriter> writers) {
    int count = writers.size();
    while (decodeTasks.size() < count) {
      decodeTasks.add(new DecodeTask(run, writers.get(decodeTasks.size()), decodeTasks.size()));
    }
    return decodeTasks.subList(0, count);
  }

  private void publish(List<DecodeTask> chosen, List<SlabWriter> writers, TaskRunner tasks) {
    long recordsBefore = records;
    for (DecodeTask decodeTask : chosen) {
      decodeTask.publishProgress();
      records += decodeTask.receivesRead + decodeTask.eventsRead;
      decodeTask.missed.stream()
          .filter(t -> t.readProgress().unreadBytes() > 0)
          .forEach(t -> backlog.add(t.number()));
    }

    Runnable logChanges = () -> chosen.forEach(decodeTask -> decodeTask.changes.moveToLogs());
    run.slabs()
        .finish(
            writers,
            records - recordsBefore,
            List.of(logChanges, run.tables()::writeToScratch),
            tasks);
    run.changed();
  }

  void updateWatermark(long nowNanos) {
    watermark.update(backlog, hasBacklog(), nowNanos);
  }

  boolean hasBacklog() {
    return !pages.isEmpty() || !backlog.isEmpty();
  }

  long unreadBytes() {
    return queuedBytes
        + backlog.unreadBytes()
        + setAside.stream().mapToLong(PiecesByTimeline.Page::bytes).sum();
  }

  /** How many receives and events have been read since this checker was made or restored. */
  long records() {
    return records;
  }

  Watermark watermark() {
    return watermark;
  }
}
