package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.RowLists.PLACE;
import static io.cutwatch.checker.index.RowLists.TIME;

/**
 * Reads who has lately heard from one process, some rows at a time, in about the order of sending.
 * Sending leaves no record, so only this lets a search go forwards in time. Only a {@link PageLog}
 * has it, which leaves out a message that was on its way for very long. Good until the index next
 * reads.
 */
public final class Hearers {
  private static final int MAX_ROWS = 16;

  private final RunIndex run;
  private PageLog log;
  private int timeline;
  private long nextRow;
  private long endRow;

  /** The rows from this place on have nothing up to the latest time. */
  private long endPlace = LaterPasses.NONE;

  /** For each, the time that was heard and then the {@link PackedPoint} word of the receiver. */
  private long[] pairs = {};

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  public Hearers(RunIndex run) {
    this.run = run;
    log = run.log();
  }

  /**
   * Goes to the first row that can have this time of the process, which must be above 0, or a later
   * one. Returns whether the rows have every such receive that has been read, up to the latest
   * time. They may end once all that follow are later.
   */
  public boolean moveTo(int sender, long time, long latest) {
    PageLog best = run.revisit().logUpTo(latest);
    if (log != best) {
      log = best;
    }
    endPlace = log.laterPasses.placeAfter(latest);
    long first = log.hearers.firstAbove(sender, TIME, time - 1);
    if (first < log.hearers.end(sender) && !log.ring.has(log.hearers.get(sender, first, PLACE))) {
      log.ring.noteMiss();
      resume(sender, log.hearers.firstAbove(sender, PLACE, log.ring.lastGone()));
      return false;
    }
    resume(sender, first);
    return time > Math.max(log.startTime, log.frontier.lastOmitted(sender))
        || time > run.frontier().lastHeard(sender);
  }

  /** Goes to a row that {@link #nextRow} gave, for the same latest time as the last move. */
  public void resume(int sender, long row) {
    timeline = sender;
    nextRow = row;
    endRow =
        endPlace == LaterPasses.NONE
            ? log.hearers.end(sender)
            : Math.max(row, log.hearers.firstAbove(sender, PLACE, Math.max(0, endPlace - 1)));
  }

  private long get(long row, int word) {
    return log.hearers.get(timeline, row, word);
  }

  public long nextRow() {
    return nextRow;
  }

  public long rowsLeft() {
    return endRow - nextRow;
  }

  public boolean hasRow() {
    return rowsLeft() > 0;
  }

  /** Copies about so many more receives, and returns how many. */
  public int read(int wanted) {
    long end = nextRow;
    int count = 0;
    for (long most = end + Math.min(MAX_ROWS, rowsLeft()); end < most && count < wanted; end++) {
      long place = get(end, PLACE);
      count += PageRing.count(place);
      touched += ReceiveRow.touch(log.ring, place);
    }
    if (2 * count > pairs.length) {
      pairs = new long[4 * count];
    }
    long[] to = pairs;
    for (int next = 0; nextRow < end; nextRow++) {
      long place = get(nextRow, PLACE);
      var row = new ReceiveRow(log.ring, place);
      for (int i = 0, length = row.count(); i < length; i++, next += 2) {
        long entry = row.entry(i);
        to[next] = row.time(entry);
        to[next + 1] = PackedPoint.of(row.other(entry), row.time(entry) + row.lag(entry));
      }
    }
    return count;
  }

  /** The latest time of the process in the rows up to those that were last read. */
  public long latestSoFar() {
    return get(nextRow - 1, TIME);
  }

  public long sentAt(int index) {
    return pairs[2 * index];
  }

  public int receiver(int index) {
    return PackedPoint.timeline(pairs[2 * index + 1]);
  }

  public long receivedAt(int index) {
    return PackedPoint.time(pairs[2 * index + 1]);
  }

  /** About the latest time of the process that anyone had heard by this time, which is above 0. */
  public long lastHeardBy(int sender, long time, Effort effort) {
    moveTo(sender, time, time);
    long row = hasRow() ? nextRow : nextRow - 1;
    long latest = 0;
    for (; latest == 0 && log.ring.has(get(row, PLACE)); row--) {
      nextRow = row;
      int count = read(1);
      effort.spend(1 + count / 2);
      for (int i = 0; i < count; i++) {
        latest = receivedAt(i) <= time ? Math.max(latest, sentAt(i)) : latest;
      }
    }
    return Math.max(Math.max(log.startTime, latest), Math.min(time, get(row, TIME)));
  }
}
