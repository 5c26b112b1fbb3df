package io.cutwatch.checker.causality;

import static io.cutwatch.checker.causality.BidirectionalSearch.GAVE_UP;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;

/**
 * Quick ways to show that one point follows another, for the commonest question: whether a key's
 * new holder follows the old one's end. A full search would fan out over thousands of records.
 *
 * <p>If that end is old, an earlier answer about the same two processes covers it. If it is recent,
 * a {@link BidirectionalSearch} finds the chain.
 */
public final class Handoffs {
  private static final int QUICK_TURNS = 12;
  private static final int ANSWER_BITS = 14;

  private final BidirectionalSearch search;
  private final Cones cones;
  private final ClockEntries clockEntries;
  private final Frontier frontier;

  /** Pairs of {@link Heard} words, a point and then one in its past. A newer pair may evict one. */
  private final long[] answers = new long[2 << ANSWER_BITS];

  public Handoffs(RunIndex run, Effort effort) {
    search = new BidirectionalSearch(run, effort);
    clockEntries = new ClockEntries(run, effort);
    frontier = run.frontier();
    cones = new Cones(run, effort);
  }

  /** Where it searches when the quick ways fail. A shard's watches share these too. */
  public Cones cones() {
    return cones;
  }

  public ClockEntries clockEntries() {
    return clockEntries;
  }

  /** Whether the records read so far put the target's time in the past of the point. */
  public boolean follows(Timeline from, long time, Timeline target, long least) {
    return ask(from, time, target, least, Integer.MAX_VALUE);
  }

  /**
   * As {@link #follows}, but false unless that is quick to show. A no costs far more than a yes.
   */
  public boolean plainlyFollows(Timeline from, long time, Timeline target, long least) {
    return ask(from, time, target, least, QUICK_TURNS);
  }

  private boolean ask(Timeline from, long time, Timeline target, long least, int turns) {
    if (from == target || least >= time) {
      return from == target && least <= time;
    }
    if (least == 0 || wasShownEarlier(from, time, target, least)) {
      return true;
    }
    long found = from.isDirect() ? search.find(from, time, target, least, turns) : GAVE_UP;
    if (found == GAVE_UP && (turns > QUICK_TURNS || !from.isDirect())) {
      Cone past = cones.of(from, time);
      if (clockEntries.reaches(past, time, target, least)) {
        found = Math.max(least, past.reached(target));
      }
    }
    if (found > 0) {
      learn(from, time, target, found);
    }
    return found > 0;
  }

  /** Loads what a question will need into the processor's cache. The result means nothing. */
  public long touch(Timeline from, int target, long least) {
    return answers[slot(from.number(), target)] + frontier.hearers(target).touchFrom(least);
  }

  /** The point has this time of the target in its past. */
  private void learn(Timeline from, long time, Timeline target, long found) {
    int slot = slot(from.number(), target.number());
    answers[slot] = Heard.of(from.number(), time);
    answers[slot + 1] = Heard.of(target.number(), found);
  }

  private boolean wasShownEarlier(Timeline from, long time, Timeline target, long least) {
    int slot = slot(from.number(), target.number());
    return Heard.timeline(answers[slot]) == from.number()
        && Heard.time(answers[slot]) <= time
        && Heard.timeline(answers[slot + 1]) == target.number()
        && Heard.time(answers[slot + 1]) >= least;
  }

  private static int slot(int from, int target) {
    int pair = from * 0x9e3779b9 + target * 0x85ebca6b;
    return 2 * (pair >>> (Integer.SIZE - ANSWER_BITS));
  }
}
