package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Says which events have had their causes read, apart from the histories that it does not wait for.
 *
 * <p>That holds of an event if no record up to its time refers to unread history. This alone would
 * let a group with a slow clock hold back one with a fast clock. So there are also rounds: what had
 * been read when a round began is ready once all that it referred to has been read too.
 */
final class Rounds {
  private final RunIndex run;
  private final IntPredicate awaited;
  private final ClosedCut closed;

  /** The {@link PackedPoint points} that were heard of as the round began, and are still unread. */
  private final LongArrayList wanted = new LongArrayList();

  // By timeline.
  private long[] readyThrough = {};
  private long[] readAtStart = {};

  private long orderedThrough;
  private long startNanos;
  private long version;

  Rounds(RunIndex run, IntPredicate awaited) {
    this.run = run;
    this.awaited = awaited;
    closed = new ClosedCut(run, awaited);
  }

  /** Goes on from here, but waits only for these. */
  Rounds waitingFor(IntPredicate fewer) {
    var copy = new Rounds(run, fewer);
    copy.wanted.addAll(wanted);
    copy.readyThrough = readyThrough.clone();
    copy.readAtStart = readAtStart.clone();
    copy.startNanos = startNanos;
    return copy;
  }

  /** As {@link Watermark#update}. */
  void update(BitSet backlog, boolean moreAtHand, long nowNanos) {
    Frontier frontier = run.frontier();
    long orderedBefore = orderedThrough;
    orderedThrough = moreAtHand ? Long.MAX_VALUE - 1 : Long.MAX_VALUE;
    for (int next = backlog.nextSetBit(0); next >= 0; next = backlog.nextSetBit(next + 1)) {
      if (frontier.known(next) < orderedThrough && awaited.test(next)) {
        orderedThrough = frontier.known(next);
      }
    }
    IntArrayList behind = frontier.behind();
    for (int i = 0; i < behind.size(); i++) {
      long whole = frontier.wholeThrough(behind.getInt(i));
      if (whole < orderedThrough && awaited.test(behind.getInt(i))) {
        orderedThrough = whole;
      }
    }
    while (!wanted.isEmpty() && !isWanted(wanted.getLong(wanted.size() - 1))) {
      wanted.popLong();
    }
    version += wanted.isEmpty() || orderedThrough != orderedBefore ? 1 : 0;
    if (wanted.isEmpty()) {
      begin(backlog, nowNanos);
    }
  }

  /** Makes ready, ahead of its round, what no unread history reaches. */
  void hasten(long nowNanos) {
    version += closed.advanceIfDue(!isAllReady(), nowNanos) ? 1 : 0;
  }

  private boolean isWanted(long point) {
    int timeline = PackedPoint.timeline(point);
    return run.frontier().known(timeline) < PackedPoint.time(point) && awaited.test(timeline);
  }

  private void begin(BitSet backlog, long nowNanos) {
    Frontier frontier = run.frontier();
    startNanos = nowNanos;
    long[] known = frontier.allKnown();
    long[] spare = readyThrough.length < known.length ? new long[known.length] : readyThrough;
    readyThrough =
        readAtStart.length < known.length ? Arrays.copyOf(readAtStart, known.length) : readAtStart;
    readAtStart = spare;
    System.arraycopy(known, 0, spare, 0, run.all().size());
    // A backlog gets ready only in Lamport order, and holds back only those that refer to it.
    backlog.stream().forEach(timeline -> spare[timeline] = readyThrough[timeline]);
    frontier.behind().forEachInt(t -> wanted.addLong(PackedPoint.of(t, frontier.lastHeard(t))));
  }

  /** The timelines that the present round waits for. */
  void forEachWanted(IntConsumer action) {
    wanted.forEachLong(
        point -> {
          if (isWanted(point)) {
            action.accept(PackedPoint.timeline(point));
          }
        });
  }

  /** It stays the same while no event gets ready. */
  long version() {
    return version;
  }

  long ageNanos(long nowNanos) {
    return nowNanos - startNanos;
  }

  boolean isReady(int timeline, long time) {
    return time <= orderedThrough
        || (timeline < readyThrough.length && time <= readyThrough[timeline])
        || closed.contains(timeline, time);
  }

  boolean isAllReady() {
    return orderedThrough == Long.MAX_VALUE;
  }
}
