package io.cutwatch.checker.index;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The memory of some {@link Slabs}: chunks of words that are written once, and used again when they
 * are the oldest. Whatever a pass writes lies after all that earlier passes wrote.
 *
 * <p>A <em>place</em> names some words for good. Its high bits are their address, which is never
 * given out twice, and its low bits are their <em>shape</em>, which only the writer understands.
 *
 * <p>The ring starts small, and grows towards its limit when readers often miss what it has let go.
 */
final class ChunkRing {
  /** The place of something that was never kept. */
  static final long GONE = 0;

  private static final int CHUNK_BITS = 11;
  private static final int CHUNK_WORDS = 1 << CHUNK_BITS;
  private static final int CHUNK_BYTES = Long.BYTES * CHUNK_WORDS;
  private static final int SHAPE_BITS = 12;

  /** A miss costs a few times what writing a chunk does, so fewer than this are put up with. */
  private static final double MISSES_PER_CHUNK = 1.0 / 64;

  private static final long[] NO_WORDS = {};

  private final Deque<long[]> spares = new ArrayDeque<>();

  /** By the low bits of their numbers. One task may read it while another makes it grow. */
  private volatile long[][] chunks = {NO_WORDS};

  // These count chunks.
  private long oldest = 1;
  private long end = 1;
  private long endOfLastPass = 1;
  private long roomForPass;
  private long demand;

  /** Beyond those that are put up with. */
  private double misses;

  boolean has(long place) {
    return place >>> (SHAPE_BITS + CHUNK_BITS) >= oldest;
  }

  /** It has all places above this one. */
  long lastGone() {
    return (oldest << (SHAPE_BITS + CHUNK_BITS)) - 1;
  }

  /** For a place that it has. */
  long[] chunk(long place) {
    long[][] all = chunks;
    return all[(int) (place >>> (SHAPE_BITS + CHUNK_BITS)) & (all.length - 1)];
  }

  /** Where the place's words start in their {@link #chunk}. */
  static int start(long place) {
    return (int) (place >>> SHAPE_BITS) & (CHUNK_WORDS - 1);
  }

  static int shape(long place) {
    return (int) place & ((1 << SHAPE_BITS) - 1);
  }

  /**
   * Loads the words at so many places into the processor's cache. In so short a loop, the misses
   * overlap. The result means nothing.
   *
   * @param lengthMask the bits of a shape that say how many words there are
   */
  long touch(long[] places, int count, int lengthMask) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long[] chunk = chunk(places[i]);
      sum +=
          chunk[start(places[i])] + chunk[start(places[i]) + (shape(places[i]) & lengthMask) - 1];
    }
    return sum;
  }

  /**
   * A reader needed a place that is gone. Readers may race here, since the count is rough anyway.
   */
  void noteMiss() {
    misses++;
  }

  /** The same, also for the lines between the first and the last of a long row. */
  long touchWhole(long[] places, int count, int lengthMask) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long[] chunk = chunk(places[i]);
      int last = (shape(places[i]) & lengthMask) - 1;
      for (int part = 0; part <= 4; part++) {
        sum += chunk[start(places[i]) + last * part / 4];
      }
    }
    return sum;
  }

  /** Has it keep as much as the next {@link #endPass} allows. */
  void growFully() {
    demand = Long.MAX_VALUE;
  }

  /** Has it keep about so many passes like the latest, if {@link #endPass} allows. */
  void growToPasses(int count) {
    demand = Math.max(demand, count * roomForPass);
  }

  /** Lets the oldest chunks go, to make room for the next pass. Call it while no task runs. */
  void endPass(long leastBytes, long mostBytes) {
    long written = end - endOfLastPass;
    endOfLastPass = end;
    roomForPass = Math.max(written, roomForPass * 63 / 64);
    long held = end - oldest;
    demand = Math.max(demand, Math.max(leastBytes / CHUNK_BYTES, 4 * written));
    misses = Math.max(0, misses - MISSES_PER_CHUNK * (double) written);
    if (misses > MISSES_PER_CHUNK * (double) held) {
      demand = Math.max(demand, held + held / 4);
      misses = 0;
    }
    demand = Math.min(mostBytes / CHUNK_BYTES, demand);
    long kept = Math.min(demand, Math.max(written + 1, demand - roomForPass));
    for (long[][] all = chunks; end - oldest > kept; oldest++) {
      spares.add(all[(int) oldest & (all.length - 1)]);
      all[(int) oldest & (all.length - 1)] = NO_WORDS;
    }
    while (end - oldest + spares.size() > demand) {
      spares.remove();
    }
  }

  private synchronized long @Nullable [] takeSpare() {
    return spares.poll();
  }

  /** Returns the new chunk's number. */
  private synchronized long addChunk(long[] words) {
    long[][] all = chunks;
    if (end - oldest == all.length) {
      long[][] doubled = new long[2 * all.length][];
      for (long number = oldest; number < end; number++) {
        doubled[(int) number & (doubled.length - 1)] = all[(int) number & (all.length - 1)];
      }
      all = doubled;
    }
    all[(int) end & (all.length - 1)] = words;
    chunks = all;
    return end++;
  }

  /** Writes for one task. */
  final class Writer {
    private long[] words = NO_WORDS;
    private long number;
    private int next;

    /** Call before any task of the pass runs. Only the newest chunk may be filled up. */
    void beginPass() {
      if (number != end - 1 || number < oldest) {
        words = NO_WORDS;
      }
    }

    /** Copies some words into one chunk, and returns their place. */
    long put(long[] from, int start, int length, int shape) {
      if (next + length > words.length) {
        // With no lock held, since making one may wait for the collector or the kernel.
        long[] spare = takeSpare();
        words = spare == null ? new long[CHUNK_WORDS] : spare;
        number = addChunk(words);
        next = 0;
      }
      long address = number << CHUNK_BITS | next;
      System.arraycopy(from, start, words, next, length);
      next += length;
      return address << SHAPE_BITS | shape;
    }
  }
}
