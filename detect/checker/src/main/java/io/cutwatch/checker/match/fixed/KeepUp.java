package io.cutwatch.checker.match.fixed;

import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.ReadingClock;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Shard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * While some part of a watch has no interval, no match is possible. This class has the other parts
 * move up now and then all the same, so that no backlog builds up behind a part that rarely holds.
 *
 * <p>The older a head is, the more it is worth. A <em>round</em> first drops the heads that are
 * known with no search to have ended too soon. One that has outlived a few rounds, and so a
 * landmark, gets a short search. Only one that has outlived more goes to the elimination, which may
 * search every process.
 *
 * <p>A part of a wide watch whose flag keeps changing sits most rounds out, since it can {@link
 * Leaps leap} when it is needed.
 *
 * <p>In a backlog, each new landmark also gets a round that makes no short search and ages no head.
 * The parts so take their events before those leave the slabs.
 */
final class KeepUp {
  /** Watches differ in their rest between rounds, so that their rounds do not come together. */
  private static final long LEAST_REST_NANOS = 500_000_000;

  private static final int ROUNDS_TO_SEARCH = 3;
  private static final int ROUNDS_TO_ELIMINATION = 5;

  /** Bounds the short searches that a round makes in vain, as between groups that seldom talk. */
  private static final int PARTS_PER_FAILURE = 16;

  /** Each part misses the cache several times, which effort does not count, and all others wait. */
  private static final int LEAST_PARTS_PER_TURN = 256;

  /** A round must end before the next landmark, which a backlog brings after six steps. */
  private static final int MOST_TURNS = 5;

  private static final int DROP_EFFORT = 4;

  /** Bounds what a part has to read if it turns out that it cannot leap. */
  private static final int ROUNDS_PER_VISIT = 16;

  private final List<StreamedIntervals> parts;
  private final Elimination elimination;
  private final Effort effort;
  private final int partsPerTurn;
  private final Handoffs handoffs;
  private final RunIndex run;
  private final ReadingClock clock;
  private final long restNanos;
  private long lastTick;
  private long lastRoundNanos;

  /** The latest start as of this round, and of those before. */
  private final long[] latestStarts = new long[ROUNDS_TO_ELIMINATION + 1];

  private int failuresLeft;
  private boolean due;
  private int nextPart;
  private int round;
  private long landmarkOnWalk;
  private int nextOnWalk;

  /** Whether all parts that can leap later are left to do so, but those whose turn it is. */
  private boolean lazy;

  private boolean hasOldHead;

  KeepUp(Shard shard, List<StreamedIntervals> parts, Elimination elimination, long hash) {
    effort = shard.effort();
    partsPerTurn =
        Math.max(shard.run().thresholds().cap(LEAST_PARTS_PER_TURN), parts.size() / MOST_TURNS + 1);
    handoffs = shard.handoffs();
    run = shard.run();
    clock = run.readingClock();
    this.parts = parts;
    nextOnWalk = parts.size();
    this.elimination = elimination;
    restNanos = LEAST_REST_NANOS + Math.floorMod(hash, LEAST_REST_NANOS / 2);
  }

  /** Begins a round if it is time, and goes on with it until the allowed effort is spent. */
  void advance(@Nullable Intervals starved) {
    boolean rested = Math.abs(clock.nanos() - lastRoundNanos) >= restNanos;
    if (!due && (rested || clock.ticks() != lastTick)) {
      if (starved != null) {
        // The starved part's next start will follow all that has been read of it, which makes a
        // late start.
        elimination.findHead(starved);
      }
      lastTick = clock.ticks();
      failuresLeft = 0;
      if (rested) {
        lastRoundNanos = clock.nanos();
        System.arraycopy(latestStarts, 0, latestStarts, 1, ROUNDS_TO_ELIMINATION);
        latestStarts[0] = elimination.latestStart();
        failuresLeft = 1 + parts.size() / PARTS_PER_FAILURE;
      }
      due = true;
      nextPart = 0;
      round++;
      lazy = starved != null && !run.facts().finished() && isWide();
      hasOldHead = false;
    }
    int visitsLeft = partsPerTurn;
    while (due && nextPart < parts.size() && !effort.exhausted()) {
      if (visitsLeft == 0) {
        effort.allow(0);
        return;
      }
      StreamedIntervals part = parts.get(nextPart);
      boolean sitsOut = lazy && part.canLeapLater() && (round + nextPart) % ROUNDS_PER_VISIT != 0;
      visitsLeft -= sitsOut ? 0 : 1;
      nextPart += sitsOut || visit(part) ? 1 : 0;
    }
    due &= !lazy || nextPart < parts.size() || hasOldHead;
  }

  /**
   * For a watch that walks behind a rereading. No part could leap, so at each landmark all take
   * their events, before those leave its pages. Returns false if the effort ran out.
   */
  boolean stayWithWalk() {
    long landmark = run.revisit().lastLandmarkBefore(elimination.latestStart());
    if (nextOnWalk == parts.size() && landmark > landmarkOnWalk) {
      landmarkOnWalk = landmark;
      nextOnWalk = 0;
      failuresLeft = 0;
    }
    while (nextOnWalk < parts.size() && dropEarly(parts.get(nextOnWalk))) {
      nextOnWalk++;
    }
    return nextOnWalk == parts.size();
  }

  boolean isWide() {
    return parts.size() >= run.thresholds().partsToSkipAhead();
  }

  /** False if the effort ran out. */
  private boolean visit(StreamedIntervals part) {
    leap(part);
    if (!dropEarly(part)) {
      return false;
    }
    hasOldHead |= part.hasHead() && !part.isOpen() && part.end() <= through();
    if (lazy) {
      part.prepareToLeap();
    }
    return true;
  }

  /** False if the effort ran out. */
  private boolean dropEarly(StreamedIntervals part) {
    while (part.findHead() && !part.isOpen() && endsTooSoon(part)) {
      effort.spend(DROP_EFFORT);
      part.drop();
    }
    return !part.isPaused();
  }

  /** Call before the elimination, which would read all intervals of the parts that sat out. */
  void leapAll() {
    if (isWide()) {
      parts.forEach(this::leap);
    }
  }

  private void leap(StreamedIntervals part) {
    Timeline latest = elimination.latestStarter();
    if (latest != null) {
      int own = part.timeline().number();
      part.leapTowards(run.landmarks().lastBefore(latest.number(), elimination.latestStart(), own));
    }
  }

  private boolean endsTooSoon(Intervals head) {
    Timeline latest = elimination.latestStarter();
    long start = elimination.latestStart();
    if (latest == null) {
      return false;
    }
    if (head.end() > latestStarts[ROUNDS_TO_SEARCH] || failuresLeft == 0) {
      return handoffs.isKnown(latest.number(), start, head.timeline().number(), head.end());
    }
    boolean follows = handoffs.plainlyFollows(latest, start, head.timeline(), head.end());
    failuresLeft -= follows ? 0 : 1;
    return follows;
  }

  /** Whether a round is under way. The elimination has the last part in it. */
  boolean isDue() {
    return due;
  }

  /** The Lamport time by which a head must have ended to go to the elimination. */
  long through() {
    return latestStarts[ROUNDS_TO_ELIMINATION];
  }

  void done() {
    due = false;
  }
}
