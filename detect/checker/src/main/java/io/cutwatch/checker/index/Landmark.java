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

  // By timeline: how long before its own time the past is known to reach, and how long after it the
  // future starts. Threads read what others write, which is safe for an int: it is seen whole, and
  // either value is true.
  private int[] before = {};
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
    if (future.length < timelines) {
      before = new int[timelines + timelines / 8];
      future = new int[before.length];
    }
    Arrays.fill(before, NEVER);
    Arrays.fill(future, NEVER);
    ownTime = time;
    before[timeline] = 0;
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
    return Math.max(target, later) < future.length
        && latestInPast(target) >= least
        && isInFuture(later, time);
  }

  /** The target's latest time that it shows to precede the later point, or 0. */
  long lastBefore(int target, int later, long time) {
    return isBetween(target, 1, later, time) ? latestInPast(target) : 0;
  }

  /** The timeline's latest time that is known to be in the past, or 0. */
  private long latestInPast(int timeline) {
    int distance = before[timeline];
    return distance == NEVER ? 0 : ownTime - distance;
  }

  private boolean isInFuture(int timeline, long time) {
    return future[timeline] <= Math.min(NEVER - 1, time - ownTime);
  }

  /** How many timelines are known to have it in their past. */
  int countFollowers() {
    int followers = 0;
    for (int each = 0; each < future.length; each++) {
      followers += future[each] == NEVER ? 0 : 1;
    }
    return followers;
  }

  boolean hasPastToSearch() {
    return searched < found.size();
  }

  /** Searches its past breadth first, in up to so many more timelines. */
  void extendPast(long timelines) {
    for (long left = timelines; left > 0 && hasPastToSearch(); left--) {
      int timeline = found.getInt(searched++);
      if (log.frontier.isDirect(timeline)) {
        searchPast(timeline);
      }
    }
  }

  private void searchPast(int timeline) {
    int left = RECEIVES_IN_VAIN;
    for (long time = latestInPast(timeline);
        left > 0 && time > 0 && receives.readFrom(log.rows, timeline, 0, time, left);
        time = receives.rest()) {
      for (int i = 0; i < receives.size(); i++, left--) {
        int sender = PackedPoint.timeline(receives.heard(i));
        long sentAt = PackedPoint.time(receives.heard(i));
        if (sender < future.length && sentAt > 0 && ownTime - sentAt < NEVER) {
          if (before[sender] == NEVER) {
            found.addInt(sender);
            left = RECEIVES_IN_VAIN + 1;
          }
          before[sender] = Math.min(before[sender], (int) (ownTime - sentAt));
        }
      }
    }
  }

  /** Looks whether some of its receives put a timeline in the future. Tasks call this at once. */
  void extendFuture(int timeline, long[] messages, int from, int to) {
    for (int at = from; at < to; at += MessagesBySender.WORDS) {
      long sent = messages[at + MessagesBySender.SENT];
      int sender = PackedPoint.timeline(sent);
      if (sender < future.length && isInFuture(sender, PackedPoint.time(sent))) {
        long time = PackedPoint.time(messages[at + MessagesBySender.RECEIVED]);
        future[timeline] = (int) Math.min(NEVER, time - ownTime);
        return;
      }
    }
  }

  boolean mayGainFollower(int timeline) {
    return timeline < future.length && future[timeline] == NEVER;
  }
}
