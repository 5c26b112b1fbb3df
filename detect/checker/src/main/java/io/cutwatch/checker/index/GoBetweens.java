package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.RowLists.PLACE;
import static io.cutwatch.checker.index.RowLists.TIME;

/**
 * Shows the commonest hand-over with no search: one process lets go and tells a
 * <em>go-between</em>, such as a lock's manager, whose answer is among the last things that the
 * next holder heard. It reads a few rows where they lie, and can only say yes. See
 * journal/what-matching-costs.md.
 */
public final class GoBetweens {
  private static final int LAST_RECEIVES = 4;
  private static final int MOST_HEARERS = 512;

  private static final int ROWS_AHEAD = 6;
  private static final int TRY_EFFORT = 10;
  private static final int HEARERS_PER_EFFORT = 8;

  // Each try costs one credit, so where hand-overs take other ways, few are tried.
  private static final int MOST_CREDIT = 64;
  private static final int CREDIT_PER_YES = 4;

  private final RunIndex run;
  private final Effort effort;
  private final int questionsPerTry;
  private int credit;

  /** The {@link PackedPoint} words that the later point had last heard. */
  private final long[] heard = new long[LAST_RECEIVES];

  private int count;

  /** A bit for each of their timelines, by its remainder. */
  private long senders;

  /** The go-between's time at the hearing that was last found. */
  private long hearingTime;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  public GoBetweens(RunIndex run, Effort effort) {
    this.effort = effort;
    this.run = run;
    questionsPerTry = run.thresholds().shortcuts().questionsPerGoBetween();
    credit = questionsPerTry == Shortcuts.OFF ? 0 : MOST_CREDIT;
  }

  /**
   * A time of the target, at least {@code least}, which is above 0, from which one or two messages
   * lead to the point; or 0 if it saw none.
   */
  public long find(int from, long time, int target, long least) {
    return isWorthATry() ? scored(follow(from, time, target, least)) : 0;
  }

  /** Call {@link #scored} after the try. */
  public boolean isWorthATry() {
    credit = credit == -questionsPerTry ? 1 : credit;
    return credit-- > 0;
  }

  /** Whether tries have lately found far more than they have missed. */
  public boolean areTheRule() {
    return credit > MOST_CREDIT / 2;
  }

  /** Returns what a try has found, which is 0 for nothing. */
  public long scored(long found) {
    credit = found == 0 ? credit : Math.min(MOST_CREDIT, credit + CREDIT_PER_YES);
    return found;
  }

  /**
   * The go-between's time when it heard of this {@link PackedPoint} by one message, or 0. It may be
   * after the time that is sought.
   */
  public long heardAt(long point, int goBetween, long sought) {
    RowLists hearers = run.revisit().logUpTo(sought).hearers;
    int sender = PackedPoint.timeline(point);
    long least = PackedPoint.time(point);
    heard[0] = PackedPoint.of(goBetween, PackedPoint.time(-1));
    count = 1;
    senders = 1L << goBetween;
    effort.spend(TRY_EFFORT);
    long first = hearers.firstAbove(sender, TIME, least - 1);
    return findAmongHearers(hearers, sender, first, least) == 0 ? 0 : hearingTime;
  }

  private long follow(int from, long time, int target, long least) {
    effort.spend(TRY_EFFORT);
    PageLog again = run.revisit().logWith(from, time);
    if (again != null) {
      run.revisit().noteUse(from);
    }
    RowLists receives = (again == null ? run.log() : again).rows.receives;
    RowLists hearers = run.revisit().logUpTo(time).hearers;
    long back = Math.min(receives.firstAbove(from, TIME, time), receives.end(from) - 1);
    long forth = hearers.firstAbove(target, TIME, least - 1);
    loadAhead(hearers, target, forth);
    readLast(receives, from, back, time, least);
    for (int i = 0; i < count; i++) {
      if (PackedPoint.timeline(heard[i]) == target) {
        return PackedPoint.time(heard[i]);
      }
    }
    return count == 0 ? 0 : findAmongHearers(hearers, target, forth, least);
  }

  /** A process's rows of hearers lie far apart. In a loop of their own, the misses overlap. */
  private void loadAhead(RowLists hearers, int timeline, long first) {
    long sum = 0;
    for (long row = first, end = Math.min(first + ROWS_AHEAD, hearers.end(timeline));
        row < end;
        row++) {
      long place = hearers.get(timeline, row, PLACE);
      sum += hearers.ring.has(place) ? ReceiveRow.touch(hearers.ring, place) : 0;
    }
    touched = sum;
  }

  /** Keeps those of the last receives that were sent no earlier than the least time. */
  private void readLast(RowLists lists, int timeline, long lastRow, long time, long least) {
    count = 0;
    senders = 0;
    int left = LAST_RECEIVES;
    for (long row = lastRow; left > 0; row--) {
      long place = lists.get(timeline, row, PLACE);
      if (!lists.ring.has(place) || lists.get(timeline, row, TIME) <= least) {
        return;
      }
      var entries = new ReceiveRow(lists.ring, place);
      for (int i = entries.countBy(time) - 1; i >= 0 && left > 0; i--, left--) {
        long entry = entries.entry(i);
        long sentAt = entries.time(entry) - entries.lag(entry);
        if (sentAt >= least) {
          heard[count++] = PackedPoint.of(entries.other(entry), sentAt);
          senders |= 1L << entries.other(entry);
        }
      }
    }
  }

  private long findAmongHearers(RowLists lists, int timeline, long firstRow, long least) {
    int left = MOST_HEARERS;
    for (long row = firstRow; left > 0 && row < lists.end(timeline); row++) {
      if (row > firstRow && (row - firstRow) % ROWS_AHEAD == 0) {
        loadAhead(lists, timeline, row);
      }
      long place = lists.get(timeline, row, PLACE);
      if (!lists.ring.has(place)) {
        return 0;
      }
      var entries = new ReceiveRow(lists.ring, place);
      left -= entries.count();
      effort.spend(1 + entries.count() / HEARERS_PER_EFFORT);
      for (int i = 0, length = entries.count(); i < length; i++) {
        long entry = entries.entry(i);
        if ((senders >>> entries.other(entry) & 1) != 0) {
          long sentAt = entries.time(entry);
          hearingTime = sentAt + entries.lag(entry);
          if (sentAt >= least && wasHeard(entries.other(entry), hearingTime)) {
            return sentAt;
          }
        }
      }
    }
    return 0;
  }

  /** Whether the later point had heard this time of the go-between. */
  private boolean wasHeard(int goBetween, long time) {
    for (int i = 0; i < count; i++) {
      if (PackedPoint.timeline(heard[i]) == goBetween && PackedPoint.time(heard[i]) >= time) {
        return true;
      }
    }
    return false;
  }
}
