package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Block;
import io.cutwatch.checker.index.Blocks;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;

/**
 * Two quick ways to show that one point follows another, for the commonest question: whether a
 * key's new holder follows the old one's end. A full search would fan out over thousands of
 * records.
 *
 * <p>If that end is old, an earlier answer about the same two processes covers it. If it is recent,
 * then the flag mostly rose because of the last message received, which was sent because of its
 * sender's last, and so on.
 */
public final class Handoffs {
  /** How many records to look through at each hop. The second is often a busy go-between. */
  private static final int[] WINDOWS = {8, 2048, 64, 64};

  private static final int ANSWER_BITS = 14;

  private final RunIndex run;
  private final Cones cones;

  /** The last point that needed a search. Going on with that is cheaper than guessing again. */
  private long searched = -1;

  /** Pairs of {@link Heard} words, a point and then one in its past. A newer pair may evict one. */
  private final long[] answers = new long[2 << ANSWER_BITS];

  public Handoffs(RunIndex run) {
    this.run = run;
    cones = new Cones(() -> new IndexedCone(run));
  }

  /** Where it searches when the quick ways fail. A run's watches share these too. */
  public Cones cones() {
    return cones;
  }

  /** Whether the records read so far put the target's time in the past of the point. */
  public boolean follows(Timeline from, long time, Timeline target, long least) {
    if (from == target || least >= time) {
      return from == target && least <= time;
    }
    int pair = from.number() * 0x9e3779b9 + target.number() * 0x85ebca6b;
    int slot = 2 * (pair >>> (Integer.SIZE - ANSWER_BITS));
    if (Heard.timeline(answers[slot]) == from.number()
        && Heard.time(answers[slot]) <= time
        && Heard.timeline(answers[slot + 1]) == target.number()
        && Heard.time(answers[slot + 1]) >= least) {
      return true;
    }
    long point = Heard.of(from.number(), time);
    boolean guess = from.isDirect() && point != searched;
    long found = guess ? alongChain(from, time, target.number(), least) : 0;
    if (found == 0) {
      searched = point;
      Cone past = cones.of(from, time);
      if (!past.reaches(target, least)) {
        return false;
      }
      found = past.reached(target);
    }
    answers[slot] = point;
    answers[slot + 1] = Heard.of(target.number(), found);
    return true;
  }

  /** A time of the target, at least {@code least}, that is in the past of the point; or else 0. */
  private long alongChain(Timeline from, long time, int target, long least) {
    Timeline timeline = from;
    long at = time;
    for (int window : WINDOWS) {
      if (at <= least || at > timeline.known()) {
        return 0;
      }
      Blocks blocks = timeline.blocks();
      Block block = blocks.at(at);
      int end = block.heardThrough(at);
      long last = 0;
      for (int left = window; ; end = block.heardCount()) {
        last = last == 0 && end > 0 ? block.heard(end - 1) : last;
        long found = block.lastHeardFrom(target, least, Math.max(0, end - left), end);
        if (found > 0) {
          return found;
        }
        left -= Math.max(end, window / 8);
        if (left <= 0 || block.number() == 0 || block.startTime() < least) {
          break;
        }
        block = blocks.get(block.number() - 1);
      }
      timeline = run.numbered(Heard.timeline(last));
      at = Heard.time(last);
    }
    return 0;
  }
}
