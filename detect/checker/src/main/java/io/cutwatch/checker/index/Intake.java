package io.cutwatch.checker.index;

import io.cutwatch.checker.Overflow;
import io.cutwatch.model.Pieces;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the confirmed bytes that each step reads. Mostly they come in pages, as their hosts
 * shipped them, and are read so however long they must wait. Any others are its {@link Backlog}.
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

  /** A second or two of a busy run. Further pages wait on disk. */
  private static final int QUEUE_BYTES_PER_HISTORY = 16 << 10;

  /** Pages may take so many times the intake's memory, since they do so only for seconds. */
  private static final int QUEUE_FACTOR = 4;

  private static final int MIN_QUEUE_BYTES = 8 << 20;

  /** Less than this is not worth another thread: about half a millisecond. */
  private static final int BYTES_PER_TASK = 48 << 10;

  private static final int BURST_BYTES_PER_PIECE = 16 << 10;
  private static final int CATCHING_UP_BYTES_PER_PIECE = 1 << 10;

  /** The pages of hosts that catch up are out of step, so only so much of them is queued. */
  private static final int FLOOD_BYTES_PER_HISTORY = 8 << 10;

  private static final int MIN_FLOOD_BYTES = 1 << 20;

  /** Each goes through the table of every page. */
  private static final int MAX_TASKS = 32;

  /** Searches and cursors go back about so far in each history. */
  private static final int TAIL_BYTES = 4 * Blocks.BYTES;

  private final RunIndex run;
  private long memoryBytes;
  private final Watermark watermark;
  private final List<DecodeTask> decodeTasks = new ArrayList<>();
  private final PiecesByTimeline piecesOfPass = new PiecesByTimeline();
  private final PageQueue pages;
  private final Backlog backlog;
  private final UnpagedBytes unpaged;
  private final ByteCounts counts;

  /** The timelines of a snapshot that the store has yet to tell of. */
  private final BitSet coldTails = new BitSet();

  /** By how much the queue's latest pages of hosts that catch up outweigh the others. */
  private long floodBytes;

  private boolean flooded;

  /** The queue was dropped, and it has been swamped ever since. */
  private boolean backlogHasAll;

  /** The tasks of the pass that has begun. */
  private List<DecodeTask> chosen = List.of();

  /** The intake may hold so much in bytes that it has fetched, beside its pages. */
  Intake(RunIndex run, long memoryBytes, Overflow overflow) {
    this.run = run;
    this.memoryBytes = memoryBytes;
    watermark = new Watermark(run);
    backlog = new Backlog(run);
    pages = new PageQueue(overflow, this::readAllFromStore);
    unpaged = new UnpagedBytes(run.tables(), backlog);
    counts = new ByteCounts(run.tables());
  }

  void resize(long bytes) {
    memoryBytes = bytes;
  }

  void grew(long history, long storedLength, long aliveMicros) {
    if (grewUnpaged(run.timeline(history).number(), storedLength, aliveMicros)) {
      run.changed();
    }
  }

  /**
   * A snapshot has no pages, so the watches will read the end of each live history again. Unless
   * the source is told beforehand, each such read may wait for another node in turn.
   */
  void restored() {
    run.opened().stream()
        .filter(each -> !each.hasEnded())
        .forEach(each -> coldTails.set(each.number()));
  }

  /** Returns whether this is news. */
  private boolean grewUnpaged(int timeline, long storedLength, long aliveMicros) {
    counts.moveTo(timeline);
    if (coldTails.get(timeline)) {
      coldTails.clear(timeline);
      int length = (int) Math.min(TAIL_BYTES, counts.readBytes());
      run.source().prefetch(run.numbered(timeline).history(), counts.readBytes() - length, length);
    }
    long before = counts.confirmedBytes();
    boolean news = counts.grew(storedLength, aliveMicros);
    if (counts.confirmedBytes() > before) {
      unpaged.addRest(timeline, before);
    }
    return news;
  }

  void offer(Pieces pieces) {
    int[] numbers = run.numbers().ofEach(pieces.histories(), pieces.count());
    run.addNamedTimelines();
    if (run.hasTooManyHistories()) {
      // A page cannot leave out a piece, so the others are read from the store.
      for (int i = 0; i < pieces.count(); i++) {
        long length = pieces.offsets()[i] + pieces.lengths()[i];
        run.grew(pieces.histories()[i], length, pieces.aliveMicros()[i]);
      }
      run.changed();
      return;
    }
    var page = QueuedPage.of(pieces, numbers);
    boolean queued = page.count() > 0 && admit(page);
    for (int i = 0; i < page.count(); i++) {
      int timeline = page.timelines()[i];
      // A history that was quiet or late would otherwise keep all of the backlog from being ready.
      boolean joinsBacklog = backlogHasAll && !backlog.hasLagged(timeline);
      grewUnpaged(timeline, queued && !joinsBacklog ? page.offsets()[i] : page.end(i), 0);
      counts.grew(page.end(i), pieces.aliveMicros()[i]);
    }
    if (queued) {
      pages.add(page, maxQueueHeap());
    }
    run.changed();
  }

  /** Whether to queue a page. If not, its bytes are read from the store, in Lamport order. */
  private boolean admit(QueuedPage page) {
    floodBytes = Math.min(floodBytes, pages.length());
    if (!isCatchingUp(page)) {
      floodBytes = Math.max(0, floodBytes - page.length());
      return true;
    }
    boolean full = floodBytes >= maxFlood();
    flooded |= full;
    boolean admitted = pages.isEmpty() || (!full && !isBurst(page));
    floodBytes += admitted ? page.length() : 0;
    return admitted;
  }

  /**
   * After an outage, the pages that fit the queue would take their histories far ahead of the rest.
   */
  private void dropFlood() {
    for (QueuedPage page : pages.removeFromMemory(Intake::isCatchingUp)) {
      for (int i = 0; i < page.count(); i++) {
        counts.moveTo(page.timelines()[i]);
        backlog.add(page.timelines()[i], counts.length(page.end(i)));
      }
    }
  }

  private void readAllFromStore() {
    backlogHasAll = true;
    run.all().forEach(each -> backlog.add(each.number(), each.readProgress().confirmedBytes()));
  }

  private static boolean isCatchingUp(QueuedPage page) {
    return page.length() > (long) CATCHING_UP_BYTES_PER_PIECE * page.count();
  }

  /** Pages are read in order, so a burst of a few histories would hold up all others behind it. */
  private static boolean isBurst(QueuedPage page) {
    return page.length() > (long) BURST_BYTES_PER_PIECE * page.count();
  }

  private long maxQueueHeap() {
    long wanted = Math.max(MIN_QUEUE_BYTES, (long) QUEUE_BYTES_PER_HISTORY * run.liveCount());
    return Math.min(QUEUE_FACTOR * memoryBytes, wanted);
  }

  private long maxFlood() {
    long wanted = Math.max(MIN_FLOOD_BYTES, (long) FLOOD_BYTES_PER_HISTORY * run.liveCount());
    return Math.min(memoryBytes / 2, wanted);
  }

  long passBytes() {
    long wanted = Math.max(LONG_PASS_BYTES, (long) PASS_BYTES_PER_HISTORY * run.liveCount());
    return Math.max(MIN_PASS_BYTES, Math.min(memoryBytes / 8, wanted));
  }

  /** Chooses one pass's bytes, and returns the tasks that read them. */
  List<Runnable> beginPass(int parallelism) {
    if (flooded && !pages.hasSpilled()) {
      dropFlood();
    }
    flooded = false;
    return hasBacklog() ? plan(parallelism, passBytes()) : List.of();
  }

  /** Call once those tasks have ended. */
  void endPass() {
    if (!chosen.isEmpty()) {
      run.addNamedTimelines();
      piecesOfPass.clear();
      backlog.endPass(
          chosen.stream().mapToLong(task -> task.backlogBytesRead).sum(),
          chosen.stream().mapToLong(task -> task.readAheadBytesMade).sum());
      chosen.forEach(task -> task.missed.forEach(timeline -> backlog.add(timeline.number())));
      chosen = List.of();
    }
    backlogHasAll &= backlog.isSwamped();
    pages.dropAllIfDiskFailed();
    // A short queue may have causes of the backlog's records, and costs little to fetch with them.
    if (backlog.isSwamped() && !backlogHasAll && pages.length() < backlog.dueBytes() / 4) {
      pages.dropAll();
    }
    unpaged.releaseReached();
  }

  /**
   * A piece is of no use until its history has left the backlog. A backlog of most histories that
   * grew with each page would never end, and one that is shorter than the queue delays it little.
   */
  private boolean pagesWaitForBacklog() {
    return backlog.isSwamped() || (!backlog.isEmpty() && backlog.dueBytes() < pages.length());
  }

  private List<Runnable> plan(int parallelism, long passBytes) {
    List<QueuedPage> taken = new ArrayList<>();
    boolean wait = pagesWaitForBacklog();
    Predicate<QueuedPage> isDue = page -> !wait || !backlog.hasAny(page.timelines());
    long bytes = 0;
    for (QueuedPage page; bytes < passBytes && (page = pages.pollIf(isDue)) != null; ) {
      taken.add(page);
      bytes += page.length();
    }
    bytes += backlog.beginPass(2 * passBytes - bytes);
    int count = tasksFor(bytes + (backlog.farBehind.isEmpty() ? 0 : passBytes), parallelism);
    piecesOfPass.sort(taken, run.all().size());
    var work =
        new DecodeTask.Work(
            piecesOfPass,
            backlog.slightlyBehind,
            backlog.farBehind,
            backlog.untilTime(),
            backlog.readsPastDue(),
            4 * passBytes / count,
            backlog.readAheadSize(memoryBytes),
            backlog.freeReadAheads(memoryBytes) / count,
            count);
    chosen = decodeTasks(count);
    chosen.forEach(decodeTask -> decodeTask.assign(work));
    List<Runnable> all = new ArrayList<>(chosen);
    if (pages.hasSpilled()) {
      all.add(
          () -> {
            pages.writeBehind();
            pages.readAhead(3 * passBytes);
          });
    }
    return all;
  }

  static int tasksFor(long bytes, int parallelism) {
    return (int) Math.max(1, Math.min(Math.min(MAX_TASKS, parallelism), bytes / BYTES_PER_TASK));
  }

  private List<DecodeTask> decodeTasks(int count) {
    List<HistoryReader> readers = run.readers(count);
    for (int number = decodeTasks.size(); number < count; number++) {
      decodeTasks.add(new DecodeTask(run, number, readers.get(number)));
    }
    return decodeTasks.subList(0, count);
  }

  void updateWatermark(long nowNanos) {
    watermark.update(backlog, pagesWaitForBacklog(), hasBacklog(), nowNanos);
  }

  boolean hasBacklog() {
    return !pages.isEmpty() || !backlog.isEmpty();
  }

  long unreadBytes() {
    return pages.length() + backlog.dueBytes() + unpaged.length();
  }

  Watermark watermark() {
    return watermark;
  }
}
