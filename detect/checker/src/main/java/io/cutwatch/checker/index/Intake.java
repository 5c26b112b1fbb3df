package io.cutwatch.checker.index;

import io.cutwatch.model.Pieces;
import java.util.BitSet;
import java.util.List;

/**
 * Hears of confirmed bytes, and has each pass read some. Every history is a cursor with a {@link
 * ReadAhead}. A page adds to those as far as there is room, and the source has whatever they lack.
 * So a checker reads in the same way whether it is level, behind or has just been restored.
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

  /** A second or two of a busy run. */
  private static final int AHEAD_BYTES_PER_HISTORY = 16 << 10;

  private static final int MIN_AHEAD_BYTES = 8 << 20;

  /** Unread bytes may take so many times the intake's memory, but only during a backlog. */
  private static final int AHEAD_FACTOR = 4;

  /** Searches and cursors go back about so far in each history. */
  private static final int TAIL_BYTES = 4 * Blocks.BYTES;

  final Cursors cursors;

  private final RunIndex run;
  private final Watermark watermark;
  private final Backlog backlog;
  private final ByteCounts counts;

  /** The timelines of a snapshot that the store has yet to tell of. */
  private final BitSet coldTails = new BitSet();

  private long memoryBytes;

  Intake(RunIndex run, long memoryBytes) {
    this.run = run;
    this.memoryBytes = memoryBytes;
    watermark = new Watermark(run);
    backlog = new Backlog(run);
    cursors = new Cursors(run, run.tables(), run.log());
    counts = new ByteCounts(run.tables());
  }

  void resize(long bytes) {
    memoryBytes = bytes;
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

  void grew(long history, long storedLength, long aliveMicros) {
    if (grow(run.timeline(history).number(), storedLength, aliveMicros)) {
      run.changed();
    }
  }

  /** Returns whether this is news. */
  private boolean grow(int timeline, long storedLength, long aliveMicros) {
    counts.moveTo(timeline);
    if (coldTails.get(timeline)) {
      coldTails.clear(timeline);
      int length = (int) Math.min(TAIL_BYTES, counts.readBytes());
      run.source().prefetch(run.numbered(timeline).history(), counts.readBytes() - length, length);
    }
    boolean news = counts.grew(storedLength, aliveMicros);
    if (counts.unreadBytes() > 0) {
      backlog.add(timeline);
    }
    return news;
  }

  void offer(Pieces page) {
    int[] timelines = run.numbers().ofEach(page.histories(), page.count());
    run.addNamedTimelines();
    for (int i = 0; i < page.count(); i++) {
      if (timelines[i] != HistoryNumbers.NONE) {
        grow(timelines[i], page.offsets()[i] + page.lengths()[i], page.aliveMicros()[i]);
      }
    }
    if (hasBacklog()) {
      cursors.offer(page, timelines, maxAheadBytes());
    }
    run.changed();
  }

  private long maxAheadBytes() {
    long wanted = Math.max(MIN_AHEAD_BYTES, (long) AHEAD_BYTES_PER_HISTORY * run.liveCount());
    return Math.min(AHEAD_FACTOR * memoryBytes, wanted);
  }

  long passBytes() {
    long wanted = Math.max(LONG_PASS_BYTES, (long) PASS_BYTES_PER_HISTORY * run.liveCount());
    return Math.max(MIN_PASS_BYTES, Math.min(memoryBytes / 8, wanted));
  }

  /** Chooses one pass's bytes from its backlog, and returns the tasks that read them. */
  List<Runnable> beginPass(int parallelism) {
    long bytes = backlog.beginPass(passBytes());
    var plan = new Cursors.Plan(backlog.timelines(), backlog.inStep(), backlog.untilTime(), bytes);
    return cursors.beginPass(plan, maxAheadBytes(), parallelism);
  }

  /** Call once those tasks have ended. */
  void endPass() {
    backlog.endPass(cursors.endPass(), passBytes());
    run.addNamedTimelines();
  }

  void updateWatermark(long nowNanos) {
    watermark.update(backlog, nowNanos);
  }

  boolean hasBacklog() {
    return !backlog.isEmpty();
  }

  long unreadBytes() {
    return backlog.bytes();
  }

  Watermark watermark() {
    return watermark;
  }
}
