package io.cutwatch.checker.index;

/**
 * Reads who has lately heard from one process, some rows at a time, in about the order of sending.
 * Sending leaves no record, so only this lets a search go forwards in time. Only the slabs have it,
 * and they leave out a message that was on its way for very long. Good until the index next reads.
 */
public final class Hearers extends RowReader {
  private Slabs slabs;
  private int timeline;
  private long nextRow;

  /** For each, the time that was heard and then the {@link PackedPoint} word of the receiver. */
  private long[] pairs = {};

  public Hearers(RunIndex run) {
    super(run);
    slabs = run.slabs();
  }

  /**
   * Goes to the first row that can have this time of the process, which must be above 0, or a later
   * one. Returns whether the rows have every such receive that has been read, up to the latest
   * time.
   */
  public boolean moveTo(int sender, long time, long latest) {
    Slabs best = run.revisit().slabsUpTo(latest);
    if (slabs != best) {
      slabs = best;
    }
    resume(sender, slabs.bySender.firstAbove(sender, Directory.TIME, time - 1));
    if (hasRow()) {
      slabs.bySender.find(sender, nextRow, entry);
      if (!slabs.ring.has(entry.place)) {
        slabs.ring.noteMiss();
        nextRow = slabs.bySender.firstAbove(sender, Directory.PLACE, slabs.ring.lastGone());
        return false;
      }
    }
    return time > Math.max(slabs.startTime, slabs.frontier.lastOmitted(sender));
  }

  /** Goes to a row that {@link #nextRow} gave. */
  public void resume(int sender, long row) {
    timeline = sender;
    nextRow = row;
  }

  public long nextRow() {
    return nextRow;
  }

  public long rowsLeft() {
    return slabs.bySender.rows(timeline) - nextRow;
  }

  public boolean hasRow() {
    return rowsLeft() > 0;
  }

  /** Copies about so many more receives, and returns how many. */
  public int read(int wanted) {
    for (clearRows(); hasRow() && wantsRow(wanted); listRow()) {
      slabs.bySender.find(timeline, nextRow++, entry);
    }
    touchRows(slabs.ring);
    if (2 * words > pairs.length) {
      pairs = new long[4 * words];
    }
    long[] to = pairs;
    int next = 0;
    for (int row = 0; row < rows; row++) {
      long[] chunk = slabs.ring.chunk(places[row]);
      int start = ChunkRing.start(places[row]);
      int end = start + PackedReceive.rowLength(places[row]);
      int ageBits = PackedReceive.ageBits(places[row]);
      long last = rowTimes[row];
      for (int at = start; at < end; at++, next += 2) {
        long word = chunk[at];
        long time = last - PackedReceive.age(word, last, ageBits);
        to[next] = time;
        to[next + 1] =
            PackedPoint.of(PackedReceive.other(word), time + PackedReceive.lag(word, ageBits));
      }
    }
    return words;
  }

  /** The latest time of the process in the rows up to those that were last read. */
  public long latestSoFar() {
    return entry.time;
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
    for (long row = hasRow() ? nextRow : nextRow - 1; row >= 0; row--) {
      slabs.bySender.find(sender, row, entry);
      if (!slabs.ring.has(entry.place)) {
        return Math.min(time, entry.time);
      }
      nextRow = row;
      int count = read(1);
      effort.spend(1 + count / 2);
      long latest = 0;
      for (int i = 0; i < count; i++) {
        latest = receivedAt(i) <= time ? Math.max(latest, sentAt(i)) : latest;
      }
      if (latest > 0) {
        slabs.bySender.find(sender, Math.max(0, row - 1), entry);
        return Math.max(latest, Math.min(time, entry.time));
      }
    }
    return slabs.startTime;
  }
}
