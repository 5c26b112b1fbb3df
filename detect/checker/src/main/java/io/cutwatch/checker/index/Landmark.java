package io.cutwatch.checker.index;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * One point of a run, with some of its causal past and future. Any point in that future follows any
 * point in that past. Both are found cheaply and not completely, so it can only ever say yes.
 */
final class Landmark {
  /** The search of the past goes on in a history until so many receives bring no new process. */
  private static final int RECEIVES_IN_VAIN = 16;

  private static final int NEVER = Integer.MAX_VALUE;

  private final PageLog log;
  private final Receives receives;

  private long ownTime;

  /** By timeline: its latest time that is known to be in the past. */
  private long[] past = {};

  /**
   * By timeline: how long after {@link #ownTime} it is known to be in the future. Threads read what
   * others write, which is safe for an {@code int}: it is seen whole, and either value is true.
   */
  private int[] future = {};

  /** The timelines in the past, in the order in which they were found. */
  private final IntArrayList found = new IntArrayList();

  private int searched;

  Landmark(PageLog log, Receives receives) {
    this.log = log;
    this.receives = receives;
  }

  long time() {
    return ownTime;
  }

  /** Forgets what it knew, and stands for this point of a run with so many timelines. */
  void moveTo(int timeline, long time, int timelines) {
    if (past.length < timelines) {
      past = new long[timelines + timelines / 8];
      future = new int[past.length];
    }
    Arrays.fill(past, 0);
    Arrays.fill(future, NEVER);
    ownTime = time;
    past[timeline] = time;
    future[timeline] = 0;
    found.clear();
    found.addInt(timeline);
    searched = 0;
  }

  /**
   * Whether the landmark lies between the target's time, which must be above 0, and the later
   * point.
   */
  boolean isBetween(int target, long least, int later, long time) {
    return Math.max(target, later) < past.length
        && past[target] >= least
        && isInFuture(later, time);
  }

  /** The target's latest time that it shows to precede the later point, or 0. */
  long lastBefore(int target, int later, long time) {
    return isBetween(target, 1, later, time) ? past[target] : 0;
  }

  private boolean isInFuture(int timeline, long time) {
    return future[timeline] <= Math.min(NEVER - 1, time - ownTime);
  }

  /** How many timelines are known to have it in their past. */
  int countFollowers() {
    int followers = 0;
    for (int each = 0; each < past.length; each++) {
      followers += future[each] == NEVER ? 0 : 1;
    }
    return followers;
  }

  /** Searches its past breadth first, in up to so many more timelines. */
  void extendPast(long timelines) {
    for (long left = timelines; left > 0 && searched < found.size(); left--) {
      int timeline = found.getInt(searched++);
      if (log.frontier.isDirect(timeline)) {
        searchPast(timeline);
      }
    }
  }

  private void searchPast(int timeline) {
    int left = RECEIVES_IN_VAIN;
    for (long time = past[timeline];
        left > 0 && time > 0 && receives.readFrom(log.rows, timeline, 0, time, left);
        time = receives.rest()) {
      for (int i = 0; i < receives.size(); i++, left--) {
        int sender = PackedPoint.timeline(receives.heard(i));
        long sentAt = PackedPoint.time(receives.heard(i));
        if (sender < past.length && sentAt > 0) {
          if (past[sender] == 0) {
            found.addInt(sender);
            left = RECEIVES_IN_VAIN + 1;
          }
          past[sender] = Math.max(past[sender], sentAt);
        }
      }
    }
  }

  /** Looks whether a row of receives puts its timeline in the future. Tasks call this at once. */
  void extendFuture(long[] page, int at) {
    var row = new ReceiveRow(page, at);
    for (int i = 0; i < row.count(); i++) {
      long entry = row.entry(i);
      int sender = row.other(entry);
      if (sender < past.length && isInFuture(sender, row.time(entry) - row.lag(entry))) {
        future[row.timeline()] = (int) Math.min(NEVER, row.time(entry) - ownTime);
        return;
      }
    }
  }

  boolean mayGainFollower(int timeline) {
    return timeline < past.length && future[timeline] == NEVER;
  }
}
