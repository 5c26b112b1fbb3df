package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Says which events are <em>ready</em>: those whose causes have been read. Taking only ready
 * events, in Lamport order, lets a key's holders arrive one after the other with nothing unknown,
 * which is the cheap case. No answer depends on it.
 *
 * <p>An event is ready if no record up to its time refers to unread history. That alone would let a
 * group with a slow clock hold back one with a fast clock. So there are also rounds: what had been
 * read when a round began is ready once all that it referred to has been read too.
 */
public final class Watermark {
  /** After this long, watches with little to do stop waiting for a round. */
  private static final long OVERDUE_NANOS = 30_000_000;

  /** A history that is wanted but has not grown for this long holds nothing back. */
  private static final long STALLED_NANOS = 500_000_000;

  private final RunIndex run;

  // By timeline.
  private long[] readyThrough = {};
  private long[] readAtRoundStart = {};
  private long[] lastKnown = {};
  private long[] movedNanos = {};
  private long[] lastUpdateBehind = {};

  /** The histories that were behind as the round began, each with the time that was wanted. */
  private final LongArrayList wanted = new LongArrayList();

  private long updates = 1;
  private long orderedThrough;
  private long roundStartNanos;
  private boolean overdue;

  Watermark(RunIndex run) {
    this.run = run;
  }

  /**
   * Looks again, after reading.
   *
   * @param backlog the histories that are being read from the store
   * @param moreAtHand whether any confirmed bytes are unread
   */
  void update(List<Timeline> backlog, boolean moreAtHand, long nowNanos) {
    Frontier frontier = run.frontier();
    grow(frontier.allKnown().length);
    updates++;
    orderedThrough = moreAtHand ? Long.MAX_VALUE - 1 : Long.MAX_VALUE;
    backlog.forEach(timeline -> orderedThrough = Math.min(orderedThrough, timeline.known()));
    boolean roundDone = true;
    if (moreAtHand || !run.facts().finished()) {
      IntArrayList behind = frontier.behind();
      for (int i = 0; i < behind.size(); i++) {
        noteProgress(behind.getInt(i), nowNanos);
        if (isAwaited(behind.getInt(i), nowNanos)) {
          orderedThrough = Math.min(orderedThrough, frontier.wholeThrough(behind.getInt(i)));
        }
      }
      for (int i = 0; i < wanted.size() && roundDone; i++) {
        int timeline = PackedPoint.timeline(wanted.getLong(i));
        roundDone =
            frontier.known(timeline) >= PackedPoint.time(wanted.getLong(i))
                || !isAwaited(timeline, nowNanos);
      }
    }
    if (roundDone) {
      beginRound(backlog, nowNanos);
    }
    // A backlog is the checker's own to clear, unless it is only that of a few returning hosts.
    overdue = 2 * backlog.size() <= run.all().size() && nowNanos - roundStartNanos >= OVERDUE_NANOS;
  }

  private void grow(int length) {
    if (length > readyThrough.length) {
      readyThrough = Arrays.copyOf(readyThrough, length);
      readAtRoundStart = Arrays.copyOf(readAtRoundStart, length);
      lastKnown = Arrays.copyOf(lastKnown, length);
      movedNanos = Arrays.copyOf(movedNanos, length);
      lastUpdateBehind = Arrays.copyOf(lastUpdateBehind, length);
    }
  }

  private void beginRound(List<Timeline> backlog, long nowNanos) {
    Frontier frontier = run.frontier();
    roundStartNanos = nowNanos;
    long[] spare = readyThrough;
    readyThrough = readAtRoundStart;
    readAtRoundStart = spare;
    System.arraycopy(frontier.allKnown(), 0, spare, 0, run.all().size());
    // A backlog gets ready only in Lamport order, and holds back only those that refer to it.
    backlog.forEach(timeline -> spare[timeline.number()] = readyThrough[timeline.number()]);
    wanted.clear();
    frontier.behind().forEachInt(t -> wanted.addLong(PackedPoint.of(t, frontier.lastHeard(t))));
  }

  private void noteProgress(int timeline, long nowNanos) {
    long known = run.frontier().known(timeline);
    if (lastUpdateBehind[timeline] != updates - 1 || known != lastKnown[timeline]) {
      movedNanos[timeline] = nowNanos;
      lastKnown[timeline] = known;
    }
    lastUpdateBehind[timeline] = updates;
  }

  private boolean isAwaited(int timeline, long nowNanos) {
    return nowNanos - movedNanos[timeline] < STALLED_NANOS
        || run.numbered(timeline).readProgress().unreadBytes() > 0;
  }

  public boolean isReady(int timeline, long time) {
    return time <= orderedThrough
        || (timeline < readyThrough.length && time <= readyThrough[timeline]);
  }

  /** Whether all that has been confirmed has been read, and is ready. */
  public boolean isAllReady() {
    return orderedThrough == Long.MAX_VALUE;
  }

  /** Whether events that are not ready have waited for longer than history usually takes. */
  public boolean isOverdue() {
    return overdue;
  }
}
