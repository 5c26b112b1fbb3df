package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.PackedReceive.AGE_BITS;
import static io.cutwatch.checker.index.PackedReceive.MAX_ROW;
import static io.cutwatch.checker.index.ReceivesBySender.SENDERS_PER_BIN;

import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Writes some senders' rows of a slab: who heard from them in the pass. It takes a bin at a time,
 * with a counting sort. No two tasks have the same sender.
 */
final class TransposeTask implements Runnable {
  /** A sender with several rows has its receives sorted into about so many buckets for each. */
  private static final int BUCKETS_PER_ROW = 16;

  private final Slabs slabs;
  private final Frontier frontier;
  private final ChunkRing.Writer out;
  private final int number;
  private List<SlabWriter> writers = List.of();
  private int tasks;
  private int timelines;

  /** For each sender of the bin: first how many receives it has, then where they end. */
  private final int[] ends = new int[SENDERS_PER_BIN];

  private final Directory.Entry previous = new Directory.Entry();

  private final IntArrayList newlyBehind = new IntArrayList();
  private long[] sorted = {};
  private long[] byAge = {};

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  TransposeTask(Slabs slabs, ChunkRing.Writer out, int number) {
    this.slabs = slabs;
    this.out = out;
    this.number = number;
    frontier = slabs.frontier;
  }

  /** So many of the writers were used, and there are as many tasks. */
  void assign(List<SlabWriter> all, int used, int timelineCount) {
    writers = all;
    tasks = used;
    timelines = timelineCount;
  }

  @Override
  public void run() {
    for (int bin = number; bin * SENDERS_PER_BIN < timelines; bin += tasks) {
      long senders = 0;
      for (int i = 0; i < tasks; i++) {
        ReceivesBySender receives = writers.get(i).bySender;
        if (receives.size(bin) > 0) {
          frontier.heard(receives.words(bin), receives.size(bin), newlyBehind);
          senders |= count(receives.words(bin), receives.size(bin));
        }
      }
      if (senders != 0) {
        sort(bin, senders);
        addRows(bin, senders);
      }
    }
    frontier.addBehind(newlyBehind);
    newlyBehind.clear();
  }

  /** Returns a bit for each sender that it met. */
  private long count(long[] pairs, int words) {
    long senders = 0;
    for (int i = 1; i < words; i += 2) {
      int sender = PackedPoint.timeline(pairs[i]) % SENDERS_PER_BIN;
      ends[sender]++;
      senders |= 1L << sender;
    }
    return senders;
  }

  private void sort(int bin, long senders) {
    int total = 0;
    for (long left = senders; left != 0; left &= left - 1) {
      int count = ends[Long.numberOfTrailingZeros(left)];
      ends[Long.numberOfTrailingZeros(left)] = total;
      total += count;
      touched += slabs.bySender.touch(bin * SENDERS_PER_BIN + Long.numberOfTrailingZeros(left));
    }
    sorted = total > sorted.length ? new long[total + total / 2] : sorted;
    for (int i = 0; i < tasks; i++) {
      ReceivesBySender receives = writers.get(i).bySender;
      if (receives.size(bin) > 0) {
        scatter(receives.words(bin), receives.size(bin));
        receives.clear(bin);
      }
    }
  }

  private void scatter(long[] pairs, int words) {
    for (int i = 0; i < words; i += 2) {
      int sender = PackedPoint.timeline(pairs[i + 1]);
      long sentAt = PackedPoint.time(pairs[i + 1]);
      long lag = PackedPoint.time(pairs[i]) - sentAt;
      long age = frontier.lastHeard(sender) - sentAt;
      long word = PackedReceive.of(PackedPoint.timeline(pairs[i]), lag, sentAt, AGE_BITS);
      if (!PackedReceive.fits(lag, age, AGE_BITS)) {
        frontier.omit(sender, sentAt);
        // This says only that a point of the sender follows itself.
        word = PackedReceive.of(sender, 0, frontier.lastHeard(sender), AGE_BITS);
      }
      sorted[ends[sender % SENDERS_PER_BIN]++] = word;
    }
  }

  private void addRows(int bin, long senders) {
    int from = 0;
    for (long left = senders; left != 0; left &= left - 1) {
      int sender = bin * SENDERS_PER_BIN + Long.numberOfTrailingZeros(left);
      int to = ends[Long.numberOfTrailingZeros(left)];
      ends[Long.numberOfTrailingZeros(left)] = 0;
      if (to - from <= MAX_ROW) {
        addRow(sender, frontier.lastHeard(sender), sorted, from, to);
      } else {
        addRowsByAge(sender, from, to);
      }
      from = to;
    }
  }

  private void addRow(int sender, long latest, long[] words, int from, int to) {
    long place = out.put(words, from, to - from, PackedReceive.shape(to - from, AGE_BITS));
    slabs.bySender.add(sender, latest, place, out);
  }

  /**
   * In no order, a search from a hub or in a long pass would mostly read what was sent too early.
   */
  private void addRowsByAge(int sender, int from, int to) {
    long latest = frontier.lastHeard(sender);
    long rows = slabs.bySender.rows(sender);
    previous.time = 0;
    if (rows > 0) {
      slabs.bySender.find(sender, rows - 1, previous);
    }
    long leastAge = latest - previous.time;
    sortByAge(from, to, latest, leastAge);
    for (int first = 0; first < to - from; first += MAX_ROW) {
      int end = Math.min(to - from, first + MAX_ROW);
      for (int i = first; i < end; i++) {
        leastAge = Math.min(leastAge, PackedReceive.age(byAge[i], latest, AGE_BITS));
      }
      addRow(sender, latest - leastAge, byAge, first, end);
    }
  }

  /** Roughly, and the oldest first. Ages above the greatest count as that. */
  private void sortByAge(int from, int to, long latest, long greatestAge) {
    int greatest = (int) Math.min(greatestAge, 1 << AGE_BITS);
    int buckets = BUCKETS_PER_ROW * (to - from) / MAX_ROW;
    int shift = Integer.SIZE - Integer.numberOfLeadingZeros(greatest / buckets);
    int[] starts = new int[buckets + 1];
    for (int i = from; i < to; i++) {
      starts[bucketOf(sorted[i], latest, greatest, shift) + 1]++;
    }
    for (int bucket = 1; bucket < buckets; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    byAge = to - from > byAge.length ? new long[sorted.length] : byAge;
    for (int i = from; i < to; i++) {
      byAge[starts[bucketOf(sorted[i], latest, greatest, shift)]++] = sorted[i];
    }
  }

  private static int bucketOf(long word, long latest, int greatestAge, int shift) {
    return Math.max(0, greatestAge - (int) PackedReceive.age(word, latest, AGE_BITS)) >> shift;
  }
}
