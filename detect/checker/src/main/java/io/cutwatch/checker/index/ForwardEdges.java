package io.cutwatch.checker.index;

/**
 * Who has lately heard from one process, in the order in which that was read. Sending leaves no
 * record, so only this lets a search go forwards in time. It is not saved, and leaves out a message
 * that was on its way for very long.
 *
 * <pre>
 * entry:  the latest time that anyone had heard so far;
 *         receiver, its time less the time it heard, the latest less the time it heard
 * </pre>
 */
public final class ForwardEdges extends Window {
  static final int WIDTH = 2;
  private static final int FIELD_BITS = 23;
  private static final long FIELD = (1L << FIELD_BITS) - 1;

  private long lastOmitted;
  private long lastHeard;
  private long lastHearer;

  ForwardEdges(WindowBudget budget) {
    super(WIDTH, budget);
    end = 1;
  }

  /** The {@link PackedPoint point} {@code hearer} has this time of the process in its past. */
  void add(long sentAt, long hearer) {
    // With a mask for a branch, since the comparison goes both ways at random.
    long isLatest = (lastHeard - sentAt) >> (Long.SIZE - 1);
    lastHeard ^= (lastHeard ^ sentAt) & isLatest;
    lastHearer ^= (lastHearer ^ hearer) & isLatest;
    long lag = PackedPoint.time(hearer) - sentAt;
    long age = lastHeard - sentAt;
    if ((lag | age) <= FIELD) {
      reserve(1);
      int slot = WIDTH * ((int) end++ & mask);
      words[slot] = lastHeard;
      words[slot + 1] = PackedPoint.of(PackedPoint.timeline(hearer), lag << FIELD_BITS | age);
    } else {
      lastOmitted = Math.max(lastOmitted, sentAt);
    }
  }

  void restore(long heard, long hearer) {
    lastOmitted = heard;
    lastHeard = heard;
    lastHearer = hearer;
  }

  /** The latest time of the process that any record read so far refers to. */
  public long lastHeard() {
    return lastHeard;
  }

  /** A {@link PackedPoint point} that has the {@link #lastHeard} time in its past. */
  public long lastHearer() {
    return lastHearer;
  }

  /** Whether the window has every receive of this time or later that has been read. */
  public boolean isWholeFrom(long time) {
    if (time <= latestAt(first())) {
      noteMiss();
      return false;
    }
    return time > lastOmitted;
  }

  /** The same with no cache miss, given the time's {@link #firstFrom}. */
  public boolean isWholeFrom(long time, long firstFrom) {
    return firstFrom > first() + 1 ? time > lastOmitted : isWholeFrom(time);
  }

  @Override
  long highest() {
    return lastHeard;
  }

  /** The first entry that can have this time of the process or a later one, or {@link #end}. */
  public long firstFrom(long time) {
    return Math.max(first(), lastAtMost(time - 1)) + 1;
  }

  /** The latest time heard by this entry or an earlier one. */
  public long latestAt(long index) {
    return words[WIDTH * ((int) index & mask)];
  }

  public long sentAt(long index) {
    return latestAt(index) - (fields(index) & FIELD);
  }

  public int receiver(long index) {
    return PackedPoint.timeline(fields(index));
  }

  public long receivedAt(long index) {
    return sentAt(index) + (fields(index) >>> FIELD_BITS & FIELD);
  }

  private long fields(long index) {
    return words[WIDTH * ((int) index & mask) + 1];
  }
}
