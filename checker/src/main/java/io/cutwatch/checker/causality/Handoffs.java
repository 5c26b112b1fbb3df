package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.List;

/**
 * Quick ways to show that one point follows another, for the commonest question: whether a key's
 * new holder follows the old one's end. A full search would fan out over thousands of records.
 *
 * <p>If that end is old, an earlier answer about the same two processes covers it. If it is recent,
 * one of the {@link Chains} mostly does.
 */
public final class Handoffs {
  private static final int ANSWER_BITS = 14;

  private final Chains chains;
  private final Cones cones;

  /** The last point that needed a search. Going on with that is cheaper than guessing again. */
  private long searched = -1;

  /** Pairs of {@link Heard} words, a point and then one in its past. A newer pair may evict one. */
  private final long[] answers = new long[2 << ANSWER_BITS];

  public Handoffs(RunIndex run) {
    this(new IndexedChains(run), new Cones(() -> new IndexedCone(run)));
  }

  public Handoffs(Chains chains, Cones cones) {
    this.chains = chains;
    this.cones = cones;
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
    if (least == 0 || earlierAnswer(from, time, target, least) > 0) {
      return true;
    }
    long point = Heard.of(from.number(), time);
    boolean guess = from.isDirect() && point != searched;
    long found = guess ? chains.follow(from, time, target, least) : 0;
    if (found == 0) {
      searched = point;
      Cone past = cones.of(from, time);
      if (!past.reaches(target, least)) {
        return false;
      }
      found = past.reached(target);
    }
    learn(from, time, target, found);
    return true;
  }

  /** Whether it pays to {@link #foresee} questions, many at a time. */
  public boolean needsNotice() {
    return chains.needsNotice();
  }

  /** For each, a time of the target that shows the answer to be yes; or 0 if none was at hand. */
  public long[] foresee(List<Handoff> coming) {
    long[] found = new long[coming.size()];
    for (int i = 0; i < found.length; i++) {
      Handoff each = coming.get(i);
      found[i] = earlierAnswer(each.from(), each.time(), each.target(), each.least());
    }
    chains.followAll(coming, found);
    return found;
  }

  /** The point has this time of the target in its past. */
  public void learn(Timeline from, long time, Timeline target, long found) {
    int slot = slot(from, target);
    answers[slot] = Heard.of(from.number(), time);
    answers[slot + 1] = Heard.of(target.number(), found);
  }

  private long earlierAnswer(Timeline from, long time, Timeline target, long least) {
    int slot = slot(from, target);
    boolean covers =
        Heard.timeline(answers[slot]) == from.number()
            && Heard.time(answers[slot]) <= time
            && Heard.timeline(answers[slot + 1]) == target.number()
            && Heard.time(answers[slot + 1]) >= least;
    return covers ? Heard.time(answers[slot + 1]) : 0;
  }

  private static int slot(Timeline from, Timeline target) {
    int pair = from.number() * 0x9e3779b9 + target.number() * 0x85ebca6b;
    return 2 * (pair >>> (Integer.SIZE - ANSWER_BITS));
  }
}
