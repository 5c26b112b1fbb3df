package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.RowLists.PLACE;
import static io.cutwatch.checker.index.RowLists.TIME;

import java.util.Arrays;

/**
 * A copy of some consecutive receives of one history, newest first, which can be filled again and
 * again. A copy never ends among the entries of one vector clock, which share a time.
 */
public final class Receives {
  private static final int TOUCHED_ROWS = 16;

  /** So many of a row cost hardly more than one. */
  private static final int LEAST_COPIED = 16;

  private final RunIndex run;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  /** For each, the history's time and then the {@link PackedPoint} word of the sender. */
  private long[] pairs = new long[2];

  private int size;

  public Receives(RunIndex run) {
    this.run = run;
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
    PageLog again = run.revisit().logWith(timeline, through);
    if (again != null && readFrom(again.rows, timeline, after, through, wanted)) {
      run.revisit().noteUse(timeline);
    } else if (!readFrom(run.log().rows, timeline, after, through, wanted)) {
      readFrom(run.numbered(timeline).blocks().at(through).rows, 0, after, through, wanted);
    }
  }

  /** Loads where so many timelines will be {@link #read} from, so that the misses overlap. */
  public void loadAhead(int[] timelines, int count, long through) {
    RowLists lists = run.log().rows.receives;
    for (int i = 0; i < count; i++) {
      touched += lists.touch(timelines[i]);
    }
    long[] places = roomFor(count);
    size = 0;
    for (int i = 0; i < count; i++) {
      int timeline = timelines[i];
      long row = Math.min(lists.firstAbove(timeline, TIME, through), lists.end(timeline) - 1);
      places[2 * i] = lists.get(timeline, row, PLACE);
      places[2 * i + 1] = lists.get(timeline, row - 1, PLACE);
    }
    for (int i = 0; i < 2 * count; i++) {
      touched += lists.ring.has(places[i]) ? ReceiveRow.touch(lists.ring, places[i]) : 0;
    }
  }

  /** As {@link #read}, but false if these rows no longer have that time. */
  boolean readFrom(Rows rows, int timeline, long after, long through, int wanted) {
    RowLists lists = rows.receives;
    long row = Math.min(lists.firstAbove(timeline, TIME, through), lists.end(timeline) - 1);
    touch(lists, timeline, row, after, wanted);
    size = 0;
    long rest;
    for (; ; row--) {
      rest = lists.get(timeline, row, TIME);
      long place = lists.get(timeline, row, PLACE);
      if (rest <= after || !rows.ring.has(place) || (size >= wanted && rest != time(size - 1))) {
        break;
      }
      long uncopied = copy(rows.ring, place, through, wanted);
      if (uncopied > 0) {
        rest = uncopied;
        break;
      }
    }
    while (size > 0 && time(size - 1) == rest) {
      size--;
    }
    pairs[2 * size] = rest;
    return rest < through;
  }

  /** A history's rows lie far apart. In a loop of their own, their cache misses overlap. */
  private void touch(RowLists lists, int timeline, long last, long after, int wanted) {
    int count = 0;
    for (long row = last; count < wanted && row > last - TOUCHED_ROWS; row--) {
      long place = lists.get(timeline, row, PLACE);
      if (!lists.ring.has(place) || lists.get(timeline, row, TIME) <= after) {
        return;
      }
      touched += ReceiveRow.touch(lists.ring, place);
      count += row == last ? PageRing.count(place) / 2 : PageRing.count(place);
    }
  }

  /** Copies what is wanted of a row. Returns the time of the latest that it left out, or 0. */
  private long copy(PageRing ring, long place, long through, int wanted) {
    var row = new ReceiveRow(ring, place);
    int count = row.countBy(through);
    int left = Math.max(0, count - Math.max(LEAST_COPIED, wanted - size));
    long[] to = roomFor(size + count);
    int next = 2 * size;
    long uncopied = 0;
    for (int i = count - 1; i >= 0; i--, next += 2) {
      long entry = row.entry(i);
      long time = row.time(entry);
      if (i < left && time != to[next - 2]) {
        uncopied = time;
        break;
      }
      to[next] = time;
      to[next + 1] = PackedPoint.of(row.other(entry), time - row.lag(entry));
    }
    size = next / 2;
    return uncopied;
  }

  private long[] roomFor(int receives) {
    if (2 * receives >= pairs.length) {
      pairs = Arrays.copyOf(pairs, 3 * receives + 2);
    }
    return pairs;
  }
}
