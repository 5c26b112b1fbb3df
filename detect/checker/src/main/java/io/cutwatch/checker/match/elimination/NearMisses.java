package io.cutwatch.checker.match.elimination;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.index.Timeline;
import java.util.Comparator;
import java.util.List;

/** Judges the intervals that a watch's matchers kept, as the wall clock kept them apart. */
public final class NearMisses {
  private final WallLimits limits;
  private final Outages outages;

  /** It is in no snapshot, so a checker that resumes shows only later ones. */
  private List<KeptInterval> lastTakeover = List.of();

  NearMisses(WallLimits limits, Outages outages) {
    this.outages = outages;
    this.limits = limits;
  }

  /**
   * The process of an open head died too soon for the others. A matcher may never learn that, since
   * it can have met the later start before the death was known.
   */
  void diedTooSoon(Intervals dead, List<? extends Intervals> heads) {
    heads.stream()
        .filter(head -> head.timeline() != dead.timeline() && !head.startsAtDeath())
        .max(Comparator.comparingLong(head -> limits.wallAt(head.timeline(), head.start())))
        .ifPresent(successor -> lastTakeover = List.of(kept(dead), kept(successor)));
  }

  private KeptInterval kept(Intervals head) {
    return KeptInterval.ofHead(head, outages);
  }

  /** Groups of intervals, each of one instance, in the order in which to look for a near miss. */
  public List<List<KeptInterval>> groupsWith(List<KeptInterval> ofMatcher) {
    return List.of(shown(ofMatcher), shown(lastTakeover));
  }

  private List<KeptInterval> shown(List<KeptInterval> kept) {
    return kept.stream()
        .filter(held -> held.end() > limits.origin().floor(held.timeline()))
        // A restart ends such an interval, but is no reason why the watch has not held.
        .filter(held -> !(held.holdsWhileDown() && isRestart(held.timeline(), held.end())))
        .map(held -> held.holdsWhileDown() ? fromItsFall(held) : held)
        .toList();
  }

  /** An outage that a restart continues began when a flag last fell. */
  private static KeptInterval fromItsFall(KeptInterval held) {
    Timeline process = held.timeline();
    return isRestart(process, held.start())
        ? new KeptInterval(
            process, held.terms(), held.lastFall(), held.end(), false, true, held.lastFall())
        : held;
  }

  /** Whether the interval is an outage that began with the death before its starting event. */
  public boolean beganAtDeath(KeptInterval held) {
    return held.holdsWhileDown() && isRestart(held.timeline(), held.start());
  }

  private static boolean isRestart(Timeline process, long time) {
    return time != KeptInterval.OPEN && process.breaks().isRestart(time);
  }

  /** Whether the watch's {@code since} rules out an interval that has ended. */
  public boolean endedBeforeArming(KeptInterval ended) {
    return limits.excludesSeenEnd(ended.timeline(), ended.end(), NO_WALL);
  }

  /**
   * Whether the wall clock keeps apart an interval that has ended since the arming, and another.
   */
  public boolean tooFar(KeptInterval ended, KeptInterval other) {
    long startWall = startWall(other);
    if (ended.openAtExit()) {
      return limits.excludesSeenExit(ended.timeline(), startWall);
    }
    long ownStartWall = startWall(ended);
    if (limits.hasFor() && ownStartWall > startWall && lastsBeyond(other, ownStartWall)) {
      startWall = ownStartWall;
    }
    return (limits.hasSlack() || limits.whileAlive())
        && limits.excludesSeenEnd(ended.timeline(), ended.end(), startWall);
  }

  private long startWall(KeptInterval held) {
    return beganAtDeath(held)
        ? held.timeline().lastAliveBefore(held.start())
        : limits.wallAt(held.timeline(), held.start());
  }

  private static boolean lastsBeyond(KeptInterval held, long wall) {
    return held.end() == KeptInterval.OPEN || held.timeline().lastAliveBefore(held.end()) > wall;
  }
}
