package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.ToLongFunction;

/**
 * The histories whose bytes must come from the store. They are all read up to the same Lamport
 * time, so that a backlog is read in much the same order as a live run.
 *
 * <p>While they are few, as when a host returns, the others stay on time. Once they are most of the
 * run, the checker is <em>swamped</em>: every history then waits for its turn, even one that it
 * could keep up with. Records that are read far ahead of their causes would hide the hearers and
 * landmarks that searches need.
 *
 * <p>Hosts that catch up leave the due bytes ending at very different times. So a swamped checker
 * also fetches what follows them in queued pages, for as long as other histories have much due.
 */
final class Backlog {
  /** A history that is no further behind than this is read to its end at once. */
  static final int SHORT_READ_BYTES = 4096;

  static final long MAX_SPAN = 1L << 46;

  private static final int MAX_READ_AHEAD_BYTES = 64 << 10;

  /** In a large run, more would make the heap grow just when the checker has no time for that. */
  private static final int AMPLE_READ_AHEAD_BYTES = 8 << 10;

  /** What each history of the run adds to the room for bytes that are read ahead. */
  private static final int READ_AHEAD_BYTES_PER_HISTORY = 512;

  /** A history whose next record is so many spans away is not about to be read. */
  private static final int FAR_SPANS = 8;

  /** A flood from fewer than one history in so many must not hold up the others. */
  private static final int HISTORIES_PER_SWAMPING = 16;

  private static final int PUNCTUAL_PASSES_AT_ONCE = 8;

  private final RunIndex run;
  private final ReadTables tables;
  private final ByteCounts counts;

  // By timeline. No history is in two of them.
  private final BitSet newlyBehind = new BitSet();
  final BitSet slightlyBehind = new BitSet();
  final BitSet farBehind = new BitSet();

  private final BitSet lagged = new BitSet();
  private boolean swamped;
  private boolean readsPastDue;
  private long readAheadBytes;

  /** How much Lamport time one pass reads. */
  private long span = 64;

  private long oldest;

  Backlog(RunIndex run) {
    this.run = run;
    tables = run.tables();
    counts = new ByteCounts(tables);
  }

  /** Has the history read from the store up to a {@link ByteCounts#place}. */
  void add(int timeline, long place) {
    counts.moveTo(timeline);
    counts.makeDue(place);
    add(timeline);
  }

  void add(int timeline) {
    counts.moveTo(timeline);
    if (counts.dueBytes() > 0 && !farBehind.get(timeline)) {
      newlyBehind.set(timeline);
    }
  }

  boolean hasAny(int[] timelines) {
    return Arrays.stream(timelines).anyMatch(each -> farBehind.get(each) || newlyBehind.get(each));
  }

  boolean isEmpty() {
    return newlyBehind.isEmpty() && farBehind.isEmpty();
  }

  boolean isSwamped() {
    return swamped;
  }

  /** Whether the {@link #farBehind} are read beyond their due bytes, to keep them in step. */
  boolean readsPastDue() {
    return readsPastDue;
  }

  /** Whether a pass has left some of the history unread, since the checker was swamped. */
  boolean hasLagged(int timeline) {
    return lagged.get(timeline);
  }

  long dueBytes() {
    return sum(newlyBehind, ByteCounts::dueBytes) + sum(farBehind, ByteCounts::dueBytes);
  }

  /**
   * Chooses the {@link #slightlyBehind}, with about so many bytes at most, and returns how many.
   */
  long beginPass(long roomBytes) {
    // One that has just woken has an old time, which would hold back every pass of a live run.
    boolean goesOn = swamped;
    oldest = goesOn ? oldestFarBehind() : 0;
    long bytes = swamped || !run.watermark().hasLate() ? 0 : choosePunctual();
    boolean grew = false;
    for (int next = newlyBehind.nextSetBit(0); next >= 0; next = newlyBehind.nextSetBit(next + 1)) {
      counts.moveTo(next);
      if (!swamped && counts.dueBytes() <= SHORT_READ_BYTES && bytes < roomBytes) {
        slightlyBehind.set(next);
        bytes += counts.dueBytes();
      } else {
        farBehind.set(next);
        grew = true;
      }
    }
    newlyBehind.clear();
    if (!swamped && grew && hasOverThirdsOfRun(2)) {
      swamped = true;
      farBehind.or(slightlyBehind);
      slightlyBehind.clear();
    }
    oldest = goesOn ? oldest : oldestFarBehind();
    return swamped ? 0 : bytes;
  }

  /**
   * The burst of a host that returns crowds other hosts' pages out. Their histories must not then
   * wait for their turn behind its outage.
   */
  private long choosePunctual() {
    var punctual = (BitSet) newlyBehind.clone();
    run.watermark().late().forEach(punctual::clear);
    long bytes = sum(punctual, ByteCounts::dueBytes);
    if (bytes > PUNCTUAL_PASSES_AT_ONCE * run.passBytes()) {
      return 0;
    }
    slightlyBehind.or(punctual);
    newlyBehind.andNot(punctual);
    return bytes;
  }

  /** The time up to which this pass reads the {@link #farBehind}. */
  long untilTime() {
    return oldest + span;
  }

  private long oldestFarBehind() {
    return farBehind.isEmpty()
        ? 0
        : farBehind.stream().mapToLong(run.frontier()::known).min().orElseThrow();
  }

  /** By their lengths, since the busy histories of a run may be few. */
  private boolean hasOverThirdsOfRun(int thirds) {
    var others = new BitSet();
    others.set(0, run.all().size());
    others.andNot(farBehind);
    long othersBytes =
        others.stream()
            .mapToObj(run::numbered)
            .filter(other -> !other.hasEnded())
            .mapToLong(other -> other.readProgress().confirmedBytes())
            .sum();
    long ownBytes = sum(farBehind, ByteCounts::confirmedBytes);
    return 3 * ownBytes > thirds * (ownBytes + othersBytes)
        && HISTORIES_PER_SWAMPING * farBehind.cardinality()
            > Math.max(HISTORIES_PER_SWAMPING, run.liveCount());
  }

  private long sum(BitSet timelines, ToLongFunction<ByteCounts> count) {
    long sum = 0;
    for (int next = timelines.nextSetBit(0); next >= 0; next = timelines.nextSetBit(next + 1)) {
      counts.moveTo(next);
      sum += count.applyAsLong(counts);
    }
    return sum;
  }

  /** The size of a new {@link ReadAhead}, if all may have so much memory. */
  int readAheadSize(long memoryBytes) {
    long fair = memoryBytes / Math.max(1, farBehind.cardinality());
    fair = Math.min(fair, Math.max(AMPLE_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES / run.stride()));
    return (int) Math.max(SHORT_READ_BYTES, fair);
  }

  /**
   * Returns the room that is left for them. If not every history can have one, those that are far
   * ahead give theirs up.
   */
  long freeReadAheads(long memoryBytes) {
    long room = memoryBytes + (long) READ_AHEAD_BYTES_PER_HISTORY * run.all().size();
    boolean crowded = (long) SHORT_READ_BYTES * farBehind.cardinality() > room;
    for (int next = farBehind.nextSetBit(0);
        next >= 0 && (crowded || readAheadBytes > room);
        next = farBehind.nextSetBit(next + 1)) {
      if (readAheadBytes > room || run.frontier().known(next) > oldest + FAR_SPANS * span) {
        freeReadAhead(next);
      }
    }
    return room - readAheadBytes;
  }

  private void freeReadAhead(int timeline) {
    ReadAhead ahead = tables.readAheads[timeline];
    if (ahead != null) {
      readAheadBytes -= ahead.bytes.length;
      tables.readAheads[timeline] = null;
    }
  }

  /**
   * The pass has read so much of the {@link #farBehind}, and made so much of {@link ReadAhead}s.
   */
  void endPass(long readBytes, long newReadAheadBytes) {
    readAheadBytes += newReadAheadBytes;
    slightlyBehind.clear();
    readsPastDue = swamped && dueBytes() > run.passBytes();
    if (readsPastDue) {
      run.frontier().behind().forEachInt(farBehind::set);
      newlyBehind.andNot(farBehind);
    }
    for (int next = farBehind.nextSetBit(0); next >= 0; next = farBehind.nextSetBit(next + 1)) {
      counts.moveTo(next);
      if ((readsPastDue ? counts.unreadBytes() : counts.dueBytes()) == 0) {
        farBehind.clear(next);
        freeReadAhead(next);
      }
    }
    swamped =
        swamped && !farBehind.isEmpty() && (dueBytes() <= run.passBytes() || hasOverThirdsOfRun(1));
    if (swamped) {
      lagged.or(farBehind);
    } else {
      lagged.clear();
    }
    if (!farBehind.isEmpty() || readBytes > run.passBytes()) {
      span = nextSpan(span, readBytes, run.passBytes());
    }
  }

  /** How much Lamport time the next pass should read, when the last span had so many bytes. */
  static long nextSpan(long span, long bytes, long passBytes) {
    if (bytes > 2 * passBytes) {
      return Math.max(1, span / 2);
    }
    return bytes < passBytes * 2 / 3 ? Math.min(MAX_SPAN, span + span / 2 + 1) : span;
  }
}
