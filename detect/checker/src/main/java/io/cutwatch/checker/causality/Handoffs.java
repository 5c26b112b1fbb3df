package io.cutwatch.checker.causality;

import static io.cutwatch.checker.causality.BidirectionalSearch.GAVE_UP;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.GoBetweens;
import io.cutwatch.checker.index.Landmarks;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;

/**
 * Quick ways to show that one point follows another, for the commonest question: whether a key's
 * new holder follows the old one's end. A full search would fan out over thousands of records.
 *
 * <p>If that end is old, one of the {@link Landmarks} covers it, or an earlier answer about the
 * same two processes. If it is recent, a {@link BidirectionalSearch} finds the chain.
 */
public final class Handoffs {
  private static final int QUICK_TURNS = 12;

  private static final int MAX_HEARERS = 3;
  private static final int MISSES_AT_ONCE = 16;
  private static final int ANSWER_BITS = 12;

  private final RunIndex run;
  private final Landmarks landmarks;
  private final Effort effort;
  private final Patience patience;
  private final PromptSearch prompt;
  private final BidirectionalSearch search;
  private final Cones cones;
  private final GoBetweens goBetweens;
  private final ClockEntries clockEntries;
  private final KnownEntries knownEntries = new KnownEntries();

  /**
   * Pairs of {@link PackedPoint} words, a point and then one in its past. A newer pair may evict
   * one. It is empty until the first answer, since most shards of a small run never have one.
   */
  private long[] answers = {};

  /** The questions that no landmark answered. */
  private int misses;

  public Handoffs(RunIndex run, Effort effort, ScannedPasts pasts) {
    this.effort = effort;
    patience = new Patience(effort, run.thresholds().shortcuts().effortToYield());
    prompt = new PromptSearch(run, effort);
    search = new BidirectionalSearch(run, effort, prompt);
    clockEntries = new ClockEntries(run, effort, patience);
    this.run = run;
    landmarks = run.landmarks();
    cones = new Cones(run, effort, patience, pasts);
    goBetweens = new GoBetweens(run, effort);
  }

  /** The cones that are searched when the quick ways fail. A shard's watches share these too. */
  public Cones cones() {
    return cones;
  }

  public Patience patience() {
    return patience;
  }

  public ClockEntries clockEntries() {
    return clockEntries;
  }

  public KnownEntries knownEntries() {
    return knownEntries;
  }

  /** Whether the records read so far put the target's time in the past of the point. */
  public boolean follows(Timeline from, long time, Timeline target, long least) {
    return follows(from.number(), time, target.number(), least);
  }

  /** The same by the timelines' numbers. */
  public boolean follows(int from, long time, int target, long least) {
    return ask(from, time, target, least, Integer.MAX_VALUE);
  }

  /** As {@link #follows}, but false if that takes more than a turn to show. */
  public boolean followsInTime(int from, long time, int target, long least) {
    patience.beginIfTimeIsLeft();
    boolean follows = follows(from, time, target, least);
    patience.ranOut();
    return follows;
  }

  /**
   * As {@link #follows}, but false unless that is quick to show. A no costs far more than a yes.
   */
  public boolean plainlyFollows(Timeline from, long time, Timeline target, long least) {
    return ask(from.number(), time, target.number(), least, QUICK_TURNS);
  }

  private boolean ask(int from, long time, int target, long least, int turns) {
    if (from == target || least >= time) {
      return from == target && least <= time;
    }
    if (isKnown(from, time, target, least) || followsLastHearer(from, time, target, least)) {
      return true;
    }
    if (++misses % MISSES_AT_ONCE == 0) {
      landmarks.noteMisses(MISSES_AT_ONCE);
    }
    boolean direct = run.frontier().isDirect(from);
    long found = direct ? goBetweens.find(from, time, target, least) : GAVE_UP;
    found = direct && found == GAVE_UP ? search.find(from, time, target, least, turns) : found;
    if (found == GAVE_UP && (turns > QUICK_TURNS || !direct)) {
      long before = effort.total();
      found = searchCone(run.numbered(from), time, run.numbered(target), least);
      prompt.noteCone(effort.total() - before);
    }
    if (found > 0) {
      learn(from, time, target, found);
    }
    return found > 0;
  }

  /** A process that ended long ago is in no landmark, but whoever last heard from it may be. */
  private boolean followsLastHearer(int from, long time, int target, long least) {
    Frontier frontier = run.frontier();
    long point = PackedPoint.of(target, least);
    for (int hop = 0;
        hop < MAX_HEARERS
            && frontier.lastHeard(PackedPoint.timeline(point)) >= PackedPoint.time(point);
        hop++) {
      point = frontier.lastHearer(PackedPoint.timeline(point));
      int hearer = PackedPoint.timeline(point);
      if (PackedPoint.time(point) >= time || !frontier.isDirect(hearer)) {
        return false;
      }
      if (hearer == from || isKnown(from, time, hearer, PackedPoint.time(point))) {
        return true;
      }
    }
    return false;
  }

  private long searchCone(Timeline from, long time, Timeline target, long least) {
    Cone past = cones.of(from, time);
    return clockEntries.reaches(past, time, target, least)
        ? Math.max(least, past.reached(target))
        : GAVE_UP;
  }

  /** The point has this time of the target in its past. */
  private void learn(int from, long time, int target, long found) {
    if (answers.length == 0) {
      answers = new long[2 << ANSWER_BITS];
    }
    int slot = slot(from, target);
    answers[slot] = PackedPoint.of(from, time);
    answers[slot + 1] = PackedPoint.of(target, found);
  }

  /** Whether it is known with no search that the point follows the target's time. */
  public boolean isKnown(int from, long time, int target, long least) {
    return least == 0
        || landmarks.show(from, time, target, least)
        || run.revisit().landmarksShow(from, time, target, least)
        || wasShown(from, time, target, least);
  }

  /** Whether one of the {@link GoBetweens} shows it, for a point with direct stamps. */
  boolean hasGoBetween(int from, long time, int target, long least) {
    return goBetweens.find(from, time, target, least) > 0;
  }

  private boolean wasShown(int from, long time, int target, long least) {
    int slot = slot(from, target);
    return (slot < answers.length
        && PackedPoint.timeline(answers[slot]) == from
        && PackedPoint.time(answers[slot]) <= time
        && PackedPoint.timeline(answers[slot + 1]) == target
        && PackedPoint.time(answers[slot + 1]) >= least);
  }

  private static int slot(int from, int target) {
    int pair = from * 0x9e3779b9 + target * 0x85ebca6b;
    return 2 * (pair >>> (Integer.SIZE - ANSWER_BITS));
  }
}
