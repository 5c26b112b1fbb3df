package io.cutwatch.checker.index;

import java.util.BitSet;
import org.agrona.collections.IntArrayList;

/**
 * Gives a {@link HistoryReader} one pass's bytes of some histories, from memory or else from the
 * source. No two decode tasks have the same {@link Band}, so they can run at once.
 */
final class DecodeTask implements Runnable {
  private static final int MOST_FETCH_BYTES = 64 << 10;
  private static final int LEAST_FETCH_BYTES = 512;

  /** So much is counted at a time, since the tasks share the count. */
  private static final int COUNTED_BYTES = 16 << 10;

  /**
   * What all decode tasks are to do in one pass.
   *
   * @param firstFetchBytes for a history that has nothing in memory
   * @param fetchGrowth each further fetch is so many times as long as the last
   */
  record Work(
      Cursors cursors,
      Cursors.Plan plan,
      long roomBytes,
      long firstFetchBytes,
      double fetchGrowth,
      int tasks) {}

  private final RunIndex run;
  private final ReadTables tables;
  private final int number;
  private final HistoryReader reader;
  private final ByteCounts counts;
  private final Work work;

  /** The timelines that need more than they have in memory. */
  private final IntArrayList spent = new IntArrayList();

  private long uncountedBytes;

  /** What its {@link ReadAhead}s have come to take of the heap, less what they have freed. */
  long heapBytesTaken;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  DecodeTask(RunIndex run, ReadTables tables, int number, HistoryReader reader, Work work) {
    this.run = run;
    this.tables = tables;
    this.number = number;
    this.reader = reader;
    this.work = work;
    counts = reader.counts;
  }

  @Override
  public void run() {
    heapBytesTaken = work.cursors.keepArrivals(number, work.roomBytes);
    BitSet due = work.plan.due();
    for (int first = due.nextSetBit(0); first >= 0; ) {
      int end = first - Band.slotOf(first) + Band.TIMELINES;
      if (Band.ownerOf(first, work.tasks) == number) {
        readBand(due, first, end);
      }
      first = due.nextSetBit(end);
    }
    // Fetches were put off, and announced, so that they can overlap.
    for (int next = 0; next < spent.size(); next++) {
      reader.enter(spent.getInt(next));
      if (wantsMore()) {
        fetch();
        readAtHand();
      }
    }
    work.cursors.countInStep(uncountedBytes);
    reader.finish();
  }

  private void readBand(BitSet due, int first, int end) {
    // In a loop of their own, the cache misses overlap.
    for (int next = first; next >= 0 && next < end; next = due.nextSetBit(next + 1)) {
      ReadAhead ahead = tables.readAheads[next];
      counts.moveTo(next);
      touched += ahead == null ? 0 : ahead.touch(counts);
    }
    for (int next = first; next >= 0 && next < end; next = due.nextSetBit(next + 1)) {
      reader.enter(next);
      readAtHand();
    }
  }

  private boolean isInStep() {
    return work.plan.inStep().get(reader.timeline());
  }

  private boolean wantsMore() {
    return counts.unreadBytes() > 0
        && (!isInStep() || (reader.known() < work.plan.untilTime() && work.cursors.mayReadOn()));
  }

  private void readAtHand() {
    int timeline = reader.timeline();
    ReadAhead ahead = tables.readAheads[timeline];
    while (ahead != null && !ahead.isSpent(counts) && wantsMore()) {
      if (isInStep()) {
        count(ahead.giveTo(reader, work.plan.untilTime()));
      } else {
        ahead.giveTo(reader, Long.MAX_VALUE);
      }
    }
    if (wantsMore()) {
      spent.addInt(timeline);
      announce(counts.readBytes());
    } else if (ahead != null && counts.unreadBytes() == 0) {
      heapBytesTaken -= ahead.heapBytes();
      tables.readAheads[timeline] = null;
    }
    reader.leave();
  }

  private void count(int bytes) {
    uncountedBytes += bytes;
    if (uncountedBytes >= COUNTED_BYTES) {
      work.cursors.countInStep(uncountedBytes);
      uncountedBytes = 0;
    }
  }

  private void fetch() {
    int length = fetchLength(counts.readBytes());
    ReadAhead ahead = tables.readAheads[reader.timeline()];
    if (ahead == null) {
      ahead = new ReadAhead(0);
      tables.readAheads[reader.timeline()] = ahead;
    }
    heapBytesTaken -= ahead.heapBytes();
    ahead.fetch(run.source(), history(), counts.readBytes(), length);
    heapBytesTaken += ahead.heapBytes();
    announce(ahead.end());
  }

  private void announce(long place) {
    run.source().prefetch(history(), place, fetchLength(place));
  }

  private long history() {
    return run.numbered(reader.timeline()).history();
  }

  /**
   * What was tried and not read is part of one record, which the next fetch must get further in.
   */
  private int fetchLength(long place) {
    ReadAhead last = tables.readAheads[reader.timeline()];
    long wanted =
        Math.max(
            work.firstFetchBytes, last == null ? 0 : (long) (work.fetchGrowth * last.length()));
    long more = Math.max(LEAST_FETCH_BYTES, Math.min(MOST_FETCH_BYTES, wanted));
    long end = Math.max(place + more, counts.triedBytes() + LEAST_FETCH_BYTES);
    return (int) (Math.min(end, counts.confirmedBytes()) - place);
  }
}
