package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * A copy of some consecutive receives of one history, newest first, which can be filled again and
 * again. A copy never ends among the entries of one vector clock, which share a time.
 */
public final class Receives extends RowReader {
  /** For each, the history's time and then the {@link PackedPoint} word of the sender. */
  private long[] pairs = new long[2];

  private int size;

  public Receives(RunIndex run) {
    super(run);
  }

  public int size() {
    return size;
  }

  /** The least own time that has this receive in its past. At {@link #size}, the {@link #rest}. */
  public long time(int index) {
    return pairs[2 * index];
  }

  /** The {@link PackedPoint} word of the sender. */
  public long heard(int index) {
    return pairs[2 * index + 1];
  }

  /**
   * The receives that come before these are no later than this time, which is before all of these.
   */
  public long rest() {
    return time(size);
  }

  /**
   * Copies about so many receives up to a time that has been read. It may copy none though there
   * are some, but the {@link #rest} is always below that time.
   *
   * @param after a lower time, up to which none is needed
   */
  public void read(int timeline, long after, long through, int wanted) {
    Slabs again = run.revisit().slabsWith(timeline, through);
    if (again != null && readFrom(again, timeline, after, through, wanted)) {
      run.revisit().noteUse(timeline);
    } else if (!readFrom(run.slabs(), timeline, after, through, wanted)) {
      readFrom(run.numbered(timeline).blocks().at(through), through, wanted);
    }
  }

  /** As {@link #read}, but false if these slabs no longer have that time. */
  boolean readFrom(Slabs slabs, int timeline, long after, long through, int wanted) {
    Directory directory = slabs.byReceiver;
    long row = directory.firstAbove(timeline, Directory.TIME, through);
    row = Math.min(row, directory.rows(timeline) - 1);
    size = 0;
    boolean more = hasRow(slabs, timeline, row, after);
    do {
      for (clearRows(); more && wantsRow(Math.max(1, wanted - size)); ) {
        listRow();
        more = hasRow(slabs, timeline, --row, after);
      }
      unpack(slabs.ring, through);
    } while (more && (2 * size < wanted || entry.time == time(0)));
    while (size > 0 && time(size - 1) == entry.time) {
      size--;
    }
    pairs[2 * size] = entry.time;
    return entry.time < through;
  }

  private boolean hasRow(Slabs slabs, int timeline, long row, long after) {
    if (row < 0) {
      entry.time = 0;
      return false;
    }
    slabs.byReceiver.find(timeline, row, entry);
    return entry.time > after && slabs.ring.has(entry.place);
  }

  private void unpack(ChunkRing ring, long through) {
    touchRows(ring);
    long[] to = roomFor(size + words);
    int next = 2 * size;
    for (int row = 0; row < rows; row++) {
      long[] chunk = ring.chunk(places[row]);
      int start = ChunkRing.start(places[row]);
      int ageBits = PackedReceive.ageBits(places[row]);
      long last = rowTimes[row];
      for (int at = start + PackedReceive.rowLength(places[row]) - 1; at >= start; at--) {
        long word = chunk[at];
        long time = last - PackedReceive.age(word, last, ageBits);
        to[next] = time;
        to[next + 1] =
            PackedPoint.of(PackedReceive.other(word), time - PackedReceive.lag(word, ageBits));
        // By its sign, a later one is overwritten.
        next += (int) ((time - through - 1) >> (Long.SIZE - 1)) & 2;
      }
    }
    size = next / 2;
  }

  private void readFrom(Block block, long through, int wanted) {
    int next = block.countReceivesBy(through) - 1;
    for (size = 0;
        next >= 0 && (size < wanted || block.receivedAt(next) == time(size - 1));
        next--) {
      roomFor(size + 1)[2 * size] = block.receivedAt(next);
      pairs[2 * size++ + 1] = block.heard(next);
    }
    pairs[2 * size] = next >= 0 ? block.receivedAt(next) : block.extent.time();
  }

  private long[] roomFor(int receives) {
    if (2 * receives >= pairs.length) {
      pairs = Arrays.copyOf(pairs, 3 * receives + 2);
    }
    return pairs;
  }
}
