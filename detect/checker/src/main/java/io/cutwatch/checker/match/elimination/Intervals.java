package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.history.Death;
import io.cutwatch.model.CutEntry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The intervals of one local part, oldest first. The first not yet dropped is the head. */
public interface Intervals {
  /** In place of a number: the effort ran out first. */
  long UNNUMBERED = -1;

  Timeline timeline();

  List<Literal> literals();

  /** Finds the head, and its end if that is known. False if the part has not held again. */
  boolean findHead();

  /** The time of the head's starting event, or 0 if it held from the start. */
  long start();

  /**
   * Whether the end of a life began the head: as one of the {@link Outages}, or by taking the
   * values of gauges. Its {@link #start} is then that life's last time. It is open, or else ends at
   * the restart and shares its number with the interval that begins there.
   */
  boolean startsAtDeath();

  /** The least wall time of what started the head. */
  default long startWall() {
    return startsAtDeath() ? aliveWall() : timeline().wallAt(start());
  }

  /**
   * For a part of NOT terms: when one of its flags last fell before the head, or 0 if none was ever
   * up. If one was up at the death that starts the head, that is after the history's last time.
   */
  long lastFall();

  /**
   * For the same: the first time, from this one, just after which a namesake has one of those flags
   * up. It is {@code Breaks.NEVER} if there is none by {@link #throughOn}.
   */
  long firstUpOn(Timeline namesake, long time);

  default long throughOn(Timeline namesake) {
    return namesake.known();
  }

  /** The time of the head's ending event; if it is open, the least that this can be. */
  long end();

  boolean isOpen();

  /** The head's number, from 1; or {@code Intervals.UNNUMBERED}, and then ask again. */
  long number();

  /** Whether {@link #number} counts only the intervals that start after the watch's floor. */
  default boolean isNumberedFromFloor() {
    return false;
  }

  /** The head's {@link io.cutwatch.model.CutEntry#values}. */
  default Map<String, Long> values() {
    return Map.of();
  }

  /** Null unless its intervals are holds. */
  default CutEntry.@Nullable Hold hold() {
    return null;
  }

  /** Null unless it is the one interval of a term with ONCE, which is in no local part. */
  default CutEntry.@Nullable Once once() {
    return null;
  }

  /** Null unless it stands, from its start on, for this head of a group's match. */
  default @Nullable Intervals inGroup() {
    return null;
  }

  /** Whether it is that of a term with NOT ONCE. */
  default boolean isNotOnce() {
    return once() != null && !isEndless();
  }

  /** Tells apart the holds that one process has at once. It is 0 for a local part. */
  default int lane() {
    return 0;
  }

  /** Whether the head is taken never to end. */
  default boolean isEndless() {
    return false;
  }

  default long startPosition() {
    return timeline().positionAt(start());
  }

  /** Whether a hold's {@link #number} may be too low. */
  default boolean isNumberABound() {
    return false;
  }

  /** Drops a head that is not open. */
  void drop();

  /** As {@link #drop}, and it may drop the intervals that end by this time too. */
  default void dropThrough(long time) {
    drop();
  }

  /** The timeline has been searched for intervals up to this time. */
  long through();

  /** Whether {@link #findHead} stopped short because the allowed effort was spent. */
  default boolean isPaused() {
    return false;
  }

  /** Whether the search has seen every event that has been read. */
  default boolean isSearchedWhole() {
    return through() == timeline().known();
  }

  /** The head's start. With no head yet, any that comes will start after this time. */
  default long leastStart() {
    return findHead() ? start() : through();
  }

  /** Whether there is a head that has an ending event, or may yet get one. */
  default boolean mayEnd() {
    return findHead() && !(isOpen() && isSearchedWhole() && timeline().hasEndedForGood());
  }

  default TimedPoint timedStart() {
    return TimedPoint.ofEvent(timeline(), leastStart());
  }

  /** The head's {@link #end}. One that is open ends after it was last seen, if ever. */
  default TimedPoint timedEnd() {
    if (isOpen()) {
      return new TimedPoint(timeline(), end(), aliveWall(), TimedPoint.UNBOUNDED);
    }
    long wall = timeline().wallAt(end());
    long held = timeline().breaks().isBelated(end()) ? timeline().wallAt(end() - 1) : wall;
    return new TimedPoint(timeline(), end(), held, wall);
  }

  /** The last wall time at which the head was seen to hold. */
  default long aliveWall() {
    return isOpen() && isSearchedWhole()
        ? timeline().lastAliveWall()
        : timeline().lastAliveBefore(end());
  }

  /** The death until which the head lasted, if there is one and its moment is not known exactly. */
  default @Nullable Death death() {
    return isOpen() && !isSearchedWhole() ? null : timeline().deathBefore(end());
  }
}
