package io.cutwatch.checker.index;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;

/**
 * The memory of some pages: <em>frames</em> that are filled in turn, and used again when they are
 * the oldest. It starts small, and grows towards its limit when readers often miss what it has let
 * go.
 *
 * <p>A <em>place</em> names some entries of a page for good. It has a frame's number, which is
 * never given out twice, an offset, and how many entries there are.
 */
final class PageRing {
  /** The place of something that was never kept. */
  static final long GONE = 0;

  private static final int COUNT_BITS = 8;
  static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
  private static final int OFFSET_BITS = 15;
  private static final int FRAME_SHIFT = OFFSET_BITS + COUNT_BITS;
  private static final int FEWEST_FRAMES = 64;

  /** A miss costs a few times what writing 16 KiB does, so one in so many words is put up with. */
  private static final double WORDS_PER_MISS = 1 << 17;

  private static final long[] NO_FRAME = {};

  private final Deque<long[]> spares = new ArrayDeque<>(0);

  /** By the low bits of their numbers. One task may read it while another makes it grow. */
  private volatile long[][] frames = {NO_FRAME};

  private long oldest = 1;
  private long end = 1;
  private long[] newest = NO_FRAME;
  private int filled;

  /** A page that is longer has a frame of its own. */
  private int frameWords;

  // These count words.
  private long held;
  private long written;
  private long writtenBefore;
  private long mostWords;
  private long roomForPass;
  private long demand;

  /** Beyond those that are put up with. */
  private double misses;

  /** So many words beyond a place that has no count. */
  static long place(long origin, int offset, int count) {
    return origin + ((long) offset << COUNT_BITS) + count;
  }

  static int offset(long place) {
    return (int) (place >>> COUNT_BITS) & ((1 << OFFSET_BITS) - 1);
  }

  static int count(long place) {
    return (int) place & MAX_COUNT;
  }

  boolean has(long place) {
    return place >>> FRAME_SHIFT >= oldest;
  }

  long heldBytes() {
    return Long.BYTES * held;
  }

  /** It has all places above this one. */
  long lastGone() {
    return (oldest << FRAME_SHIFT) - 1;
  }

  /** All that it has been given lies below this place, and nothing that it will be given does. */
  long nextPlace() {
    return place((end - 1) << FRAME_SHIFT, filled, 0);
  }

  /** For a place that it has. */
  long[] frame(long place) {
    long[][] all = frames;
    return all[(int) (place >>> FRAME_SHIFT) & (all.length - 1)];
  }

  /**
   * Loads the first and the last of about so many words into the processor's cache. In a short loop
   * of these, the misses overlap. The result means nothing.
   */
  long touch(long place, int length) {
    long[] frame = frame(place);
    return frame[offset(place)] + frame[Math.min(frame.length, offset(place) + length) - 1];
  }

  /** Copies a page in, and returns its place. Tasks may call this at once. */
  long append(long[] words, int from, int length) {
    long place = reserve(length + Draft.SLACK);
    System.arraycopy(words, from, frame(place), offset(place), length);
    return place;
  }

  private synchronized long reserve(int length) {
    Objects.checkIndex(length, 1 << OFFSET_BITS);
    if (filled + length > newest.length) {
      boolean recycles = length <= frameWords && !spares.isEmpty();
      addFrame(recycles ? spares.remove() : new long[Math.max(length, frameWords)]);
    }
    written += length;
    filled += length;
    return place((end - 1) << FRAME_SHIFT, filled - length, 0);
  }

  private void addFrame(long[] frame) {
    long[][] all = frames;
    if (end - oldest == all.length) {
      long[][] doubled = new long[2 * all.length][];
      for (long number = oldest; number < end; number++) {
        doubled[(int) number & (doubled.length - 1)] = all[(int) number & (all.length - 1)];
      }
      all = doubled;
    }
    all[(int) end++ & (all.length - 1)] = frame;
    frames = all;
    newest = frame;
    filled = 0;
    held += frame.length;
  }

  /** A reader needed a place that is gone. Readers may race here, since the count is rough. */
  void noteMiss() {
    misses++;
  }

  /** Has it keep as much as the next {@link #endPass} allows. */
  void growFully() {
    demand = Long.MAX_VALUE;
  }

  long bytesWritten() {
    return Long.BYTES * writtenBefore;
  }

  /** Has it keep the latest so many bytes, and some before. Returns whether it has the room. */
  boolean keep(long bytes) {
    long wanted = (bytes + bytes / 8) / Long.BYTES + 2 * roomForPass;
    demand = Math.max(demand, wanted);
    return bytes == 0 || wanted <= mostWords;
  }

  /** Has it keep about so many passes like the latest, if {@link #endPass} allows. */
  void growToPasses(int count) {
    demand = Math.max(demand, count * roomForPass);
  }

  /** Lets the oldest frames go, to make room for the next pass. Call it while no task runs. */
  void endPass(long leastBytes, long mostBytes) {
    roomForPass = Math.max(written, roomForPass * 63 / 64);
    demand = Math.max(demand, Math.max(leastBytes / Long.BYTES, 4 * written));
    misses = Math.max(0, misses - (double) written / WORDS_PER_MISS);
    if (misses > (double) held / WORDS_PER_MISS) {
      demand = Math.max(demand, held + held / 4);
      misses = 0;
    }
    mostWords = mostBytes / Long.BYTES;
    demand = Math.min(mostWords, demand);
    int fitting = (int) Math.min(1 << OFFSET_BITS, Long.highestOneBit(demand / FEWEST_FRAMES));
    if (fitting != frameWords) {
      frameWords = fitting;
      spares.clear();
    }
    long lastPass = written + written / 4 + 2L * frameWords;
    long kept = Math.min(demand, Math.max(lastPass, demand - roomForPass));
    while (held > kept) {
      dropOldest();
    }
    while (held + (long) frameWords * spares.size() > demand) {
      spares.remove();
    }
    writtenBefore += written;
    written = 0;
  }

  private void dropOldest() {
    long[][] all = frames;
    int slot = (int) oldest++ & (all.length - 1);
    held -= all[slot].length;
    if (all[slot].length == frameWords) {
      spares.add(all[slot]);
    }
    all[slot] = NO_FRAME;
    newest = oldest == end ? NO_FRAME : newest;
  }
}
