package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * Finds each history's rows of one kind in the {@link Slabs}. A history's rows are numbered from 0,
 * and no word of their entries ever falls. A history that writes no row costs a pass nothing.
 *
 * <p>The entries of a history's last eight rows are its <em>tail</em>. Tails lie side by side, so a
 * pass writes them as a stream. Each full eight is copied into the slab as a <em>node</em>, whose
 * entry goes into the tail of the next level. That entry has the node's place, and the other words
 * of its last row.
 *
 * <p>A band whose rows are all gone <em>rests</em>: it has no tails, and each of its histories has
 * one row that stands for all that it had.
 *
 * <pre>
 * entry:  the latest time so far, the place; for events, also the position and the wall time
 * </pre>
 */
final class Directory {
  static final int TIME = 0;
  static final int PLACE = 1;
  static final int POSITION = 2;
  static final int WALL = 3;

  private static final int NODE_BITS = 3;
  private static final int NODE_ENTRIES = 1 << NODE_BITS;
  private static final int LEVELS = 5;
  private static final long[] EMPTY_PAGE = new long[Band.TIMELINES * NODE_ENTRIES * (WALL + 1)];

  private final ChunkRing ring;
  private final int width;
  private long[] counts = {};

  /** For each {@link Band} and level, the tails. */
  private long[][] pages = {};

  /** For each band that rests, its histories' only entries. */
  private long[][] resting = {};

  /** For each band, a place of one of its rows. While the ring has that, the band cannot rest. */
  private long[] witnesses = {};

  private long bytes;

  /** Its entries have the words up to this one. */
  Directory(ChunkRing ring, int lastWord) {
    this.ring = ring;
    width = lastWord + 1;
  }

  /** Call while no task runs, before any adds rows for so many timelines. */
  void makeRoom(int timelines) {
    if (timelines > counts.length) {
      counts = Arrays.copyOf(counts, timelines + timelines / 4);
      int before = pages.length;
      pages = Arrays.copyOf(pages, pageIndex(counts.length, LEVELS));
      Arrays.fill(pages, before, pages.length, EMPTY_PAGE);
      resting = Arrays.copyOf(resting, pages.length / LEVELS);
      witnesses = Arrays.copyOf(witnesses, resting.length);
    }
  }

  /** Frees the tails of the bands whose rows are all gone. Call it while no task runs. */
  void restIdleBands() {
    for (int band = 0; band < witnesses.length; band++) {
      if (pages[band * LEVELS] != EMPTY_PAGE && !ring.has(witnesses[band])) {
        restIfIdle(band);
      }
    }
  }

  private void restIfIdle(int band) {
    int first = band * Band.TIMELINES;
    int end = Math.min(counts.length, first + Band.TIMELINES);
    long[] lasts = new long[Band.TIMELINES * width];
    for (int timeline = first; timeline < end; timeline++) {
      int at = Band.slotOf(timeline) * width;
      System.arraycopy(
          pages[band * LEVELS], tail(timeline) + offset(counts[timeline] - 1), lasts, at, width);
      witnesses[band] = Math.max(witnesses[band], lasts[at + PLACE]);
    }
    if (!ring.has(witnesses[band])) {
      resting[band] = lasts;
      for (int timeline = first; timeline < end; timeline++) {
        counts[timeline] = Math.min(1, counts[timeline]);
      }
      for (int index = band * LEVELS; index < (band + 1) * LEVELS; index++) {
        dropPage(index);
      }
    }
  }

  private synchronized void dropPage(int index) {
    bytes -= pages[index] == EMPTY_PAGE ? 0 : (long) Long.BYTES * pages[index].length;
    pages[index] = EMPTY_PAGE;
  }

  /** Loads what {@link #add} will write into the processor's cache. The result means nothing. */
  long touch(int timeline) {
    return pages[pageIndex(timeline, 0)][tail(timeline) + offset(counts[timeline])];
  }

  /** The same for what {@link #firstAbove} will read of so many levels. */
  long touchTails(int timeline, int levels) {
    long sum = 0;
    for (int level = 0; level < levels && timeline < counts.length; level++) {
      long[] page = pages[pageIndex(timeline, level)];
      int tail = tail(timeline);
      sum +=
          counts[timeline]
              + page[tail]
              + page[tail + offset(NODE_ENTRIES / 2)]
              + page[tail + NODE_ENTRIES * width - 1];
    }
    return sum;
  }

  synchronized long bytes() {
    return bytes;
  }

  void add(int timeline, long time, long place, ChunkRing.Writer out) {
    add(timeline, time, place, 0, 0, out);
  }

  void add(int timeline, long time, long place, long position, long wall, ChunkRing.Writer out) {
    long index = counts[timeline]++;
    long placeAtLevel = place;
    int tail = tail(timeline);
    for (int level = 0; ; level++, index >>= NODE_BITS) {
      long[] page = pages[pageIndex(timeline, level)];
      page = page == EMPTY_PAGE ? addPage(pageIndex(timeline, level)) : page;
      int at = tail + offset(index);
      page[at + TIME] = time;
      page[at + PLACE] = placeAtLevel;
      if (width > POSITION) {
        page[at + POSITION] = position;
        page[at + WALL] = wall;
      }
      if (level == LEVELS - 1) {
        // The oldest entry so stands for all that were overwritten.
        page[tail + offset(index + 1) + PLACE] = ChunkRing.GONE;
        return;
      }
      if (offset(index + 1) != 0) {
        return;
      }
      placeAtLevel = out.put(page, tail, NODE_ENTRIES * width, 0);
    }
  }

  private synchronized long[] addPage(int index) {
    pages[index] = new long[Band.TIMELINES * NODE_ENTRIES * width];
    bytes += (long) Long.BYTES * pages[index].length;
    long[] lasts = resting[index / LEVELS];
    resting[index / LEVELS] = null;
    for (int slot = 0; lasts != null && slot < Band.TIMELINES; slot++) {
      System.arraycopy(lasts, slot * width, pages[index], tail(slot), width);
    }
    return pages[index];
  }

  private static int pageIndex(int timeline, int level) {
    return timeline / Band.TIMELINES * LEVELS + level;
  }

  private int tail(int timeline) {
    return Band.slotOf(timeline) * NODE_ENTRIES * width;
  }

  private int offset(long index) {
    return ((int) index & (NODE_ENTRIES - 1)) * width;
  }

  long rows(int timeline) {
    return timeline < counts.length ? counts[timeline] : 0;
  }

  /**
   * The first row with more than the bound in this word of its entry, or {@link #rows}. If that row
   * is gone, it may give a later one that is gone too. The bound must not be negative.
   */
  long firstAbove(int timeline, int word, long bound) {
    long end = rows(timeline);
    for (int level = 0; end > 0; level++, end >>= NODE_BITS) {
      long[] page = pages[pageIndex(timeline, level)];
      if (page == EMPTY_PAGE) {
        return resting[timeline / Band.TIMELINES][Band.slotOf(timeline) * width + word] > bound
            ? 0
            : 1;
      }
      int above = countAbove(page, tail(timeline) + word, bound);
      if (above < NODE_ENTRIES || level == LEVELS - 1) {
        long place = page[tail(timeline) + offset(end - above) + PLACE];
        return level == 0 ? end - above : descend(level, end - above, place, word, bound);
      }
    }
    return 0;
  }

  private long descend(int level, long index, long place, int word, long bound) {
    if (level == 0 || !ring.has(place)) {
      return ((index + 1) << (NODE_BITS * level)) - 1;
    }
    long[] chunk = ring.chunk(place);
    int above = countAbove(chunk, ChunkRing.start(place) + word, bound);
    if (above == 0) {
      // Only a node's place can be above those of all its rows.
      return (index + 1) << (NODE_BITS * level);
    }
    long child = ((index + 1) << NODE_BITS) - above;
    return descend(
        level - 1, child, chunk[ChunkRing.start(place) + offset(child) + PLACE], word, bound);
  }

  /** By signs, so that no branch waits for the memory. */
  private int countAbove(long[] words, int first, long bound) {
    int above = 0;
    for (int entry = 0; entry < NODE_ENTRIES; entry++) {
      above += (int) ((bound - words[first + entry * width]) >>> (Long.SIZE - 1));
    }
    return above;
  }

  /** Finds a row's entry. If the node that had it is gone, it finds that node's entry. */
  void find(int timeline, long row, Entry found) {
    long count = counts[timeline];
    int shift = 0;
    while ((count >> shift) - (row >> shift) > NODE_ENTRIES && shift < NODE_BITS * (LEVELS - 1)) {
      shift += NODE_BITS;
    }
    long[] words = pages[pageIndex(timeline, shift / NODE_BITS)];
    int at = tail(timeline) + offset(Math.max(row >> shift, (count >> shift) - NODE_ENTRIES));
    if (words == EMPTY_PAGE) {
      words = resting[timeline / Band.TIMELINES];
      at = Band.slotOf(timeline) * width;
    }
    for (long place = words[at + PLACE]; shift > 0 && ring.has(place); place = words[at + PLACE]) {
      shift -= NODE_BITS;
      words = ring.chunk(place);
      at = ChunkRing.start(place) + offset(row >> shift);
    }
    found.time = words[at + TIME];
    found.place = words[at + PLACE];
    if (width > POSITION) {
      found.position = words[at + POSITION];
      found.wall = words[at + WALL];
    }
  }

  /** What {@link #find} fills in. */
  static final class Entry {
    long time;
    long place;
    long position;
    long wall;
  }
}
