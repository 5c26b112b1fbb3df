package io.cutwatch.checker.index;

import java.util.BitSet;
import java.util.function.ToLongFunction;

/**
 * The histories that have unread bytes, and how far the next pass reads each. What is too much for
 * one pass is read <em>in step</em>: all histories up to the same Lamport time. Each pass then has
 * the causes of its records. Records that were read far ahead of those would hide the hearers and
 * landmarks that searches need. The one exception is a backlog that only some histories bring, as
 * when a host returns: the others stay on time. See journal/one-way-in.md.
 */
final class Backlog {
  static final long MAX_SPAN = 1L << 46;

  /** A history with less to read brings no backlog. */
  private static final int FEW_BYTES = 4096;

  /** A flood leaves the other histories no more than one unread byte in so many. */
  private static final int FLOOD_RATIO = 16;

  private static final int TIMES_THE_MEAN = 8;
  private static final double MOST_SPAN_GROWTH = 1.5;
  private static final int PUNCTUAL_PASSES_AT_ONCE = 8;

  private final RunIndex run;
  private final ByteCounts counts;

  // By timeline.
  private final BitSet unread = new BitSet();
  private final BitSet inStep = new BitSet();

  /** How much Lamport time a pass reads: of the whole run, and of a backlog of some histories. */
  private final long[] spans = {64, 64};

  private boolean isPartial;
  private long untilTime;

  Backlog(RunIndex run) {
    this.run = run;
    counts = new ByteCounts(run.tables());
  }

  void add(int timeline) {
    unread.set(timeline);
  }

  boolean isEmpty() {
    return unread.isEmpty();
  }

  /** The timelines that have unread bytes. Do not change it. */
  BitSet timelines() {
    return unread;
  }

  /** Those that this pass reads only {@link #untilTime}, or that the last one left unfinished. */
  BitSet inStep() {
    return inStep;
  }

  long untilTime() {
    return untilTime;
  }

  /** Whether the last pass left bytes unread, and every history waits for its turn. */
  boolean holdsUpAll() {
    return !inStep.isEmpty() && !isPartial;
  }

  long bytes() {
    return sum(unread, ByteCounts::unreadBytes);
  }

  /** Plans a pass, and returns about how many bytes it has. */
  long beginPass(long passBytes) {
    long bytes = bytes();
    var unfinished = (BitSet) inStep.clone();
    inStep.clear();
    if (bytes <= passBytes + passBytes / 2) {
      return bytes;
    }

    run.watermark().late().filter(unread::get).forEach(inStep::set);
    long lateBytes = sum(inStep, ByteCounts::unreadBytes);
    addFloods(bytes);
    long punctualBytes = bytes - sum(inStep, ByteCounts::unreadBytes);
    isPartial =
        punctualBytes <= PUNCTUAL_PASSES_AT_ONCE * passBytes
            && (lateBytes > passBytes || FLOOD_RATIO * punctualBytes <= bytes);
    if (!isPartial) {
      inStep.or(unread);
    }
    untilTime = oldestTime(unfinished) + spans[isPartial ? 1 : 0];
    return passBytes + (isPartial ? punctualBytes : 0);
  }

  /** Those with far more unread than the others, or than their part of the run so far. */
  private void addFloods(long unreadBytes) {
    var all = new BitSet();
    all.set(0, run.all().size());
    double unreadPerRead = (double) unreadBytes / Math.max(1, sum(all, ByteCounts::readBytes));
    double many = (double) unreadBytes / Math.max(2, run.liveCount() / TIMES_THE_MEAN);
    for (int next = unread.nextSetBit(0); next >= 0; next = unread.nextSetBit(next + 1)) {
      counts.moveTo(next);
      double usual = unreadPerRead * counts.readBytes();
      if (counts.unreadBytes() > Math.max(FEW_BYTES, Math.min(many, 2 * usual))) {
        inStep.set(next);
      }
    }
  }

  /** A history that has just woken has an old time too, but few bytes. It does not count. */
  private long oldestTime(BitSet unfinished) {
    long many = Math.min(FEW_BYTES, sum(inStep, ByteCounts::unreadBytes) / inStep.cardinality());
    long oldest = Long.MAX_VALUE;
    for (int next = inStep.nextSetBit(0); next >= 0; next = inStep.nextSetBit(next + 1)) {
      counts.moveTo(next);
      if (unfinished.get(next) || counts.unreadBytes() >= many) {
        oldest = Math.min(oldest, run.frontier().known(next));
      }
    }
    return oldest;
  }

  private long sum(BitSet timelines, ToLongFunction<ByteCounts> count) {
    long sum = 0;
    for (int next = timelines.nextSetBit(0); next >= 0; next = timelines.nextSetBit(next + 1)) {
      counts.moveTo(next);
      sum += count.applyAsLong(counts);
    }
    return sum;
  }

  /** The pass has read so much in step. */
  void endPass(long bytes, long passBytes) {
    for (int next = inStep.nextSetBit(0); next >= 0; next = inStep.nextSetBit(next + 1)) {
      counts.moveTo(next);
      inStep.set(next, counts.unreadBytes() > 0);
    }
    unread.and(inStep);
    if (!inStep.isEmpty() || bytes > passBytes) {
      int kind = isPartial ? 1 : 0;
      spans[kind] = nextSpan(spans[kind], bytes, passBytes);
    }
  }

  /** How much Lamport time the next pass should read, when the last span had so many bytes. */
  static long nextSpan(long span, long bytes, long passBytes) {
    double factor = Math.min(MOST_SPAN_GROWTH, (double) passBytes / Math.max(1, bytes));
    return (long) Math.min(MAX_SPAN, Math.ceil(span * factor));
  }
}
