package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Life;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.history.Death;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Condition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a watch asks of the wall clocks: WITHIN, FOR, WHILE ALIVE, and a time by which nothing may
 * have ended. Nor may anything have ended before its origin.
 */
public final class WallLimits {
  private static final long UNLIMITED = Long.MAX_VALUE;

  /** How long before the latest start an interval may end. */
  private final long slackMicros;

  private final boolean hasFor;
  private final boolean whileAlive;
  private final long sinceMicros;
  private final Origin origin;

  public WallLimits(Condition condition, @Nullable Long sinceMicros, Origin origin) {
    slackMicros = Objects.requireNonNullElse(condition.slackMicros(), UNLIMITED);
    hasFor = condition.forMicros() != null;
    whileAlive = condition.whileAlive();
    this.sinceMicros = Objects.requireNonNullElse(sinceMicros, Long.MIN_VALUE);
    this.origin = origin;
  }

  Origin origin() {
    return origin;
  }

  /** Whether the wall clock can rule out an interval that ended by itself. */
  public boolean any() {
    return hasSlack() || sinceMicros != Long.MIN_VALUE;
  }

  /** Whether the watch has WITHIN or FOR. */
  public boolean hasSlack() {
    return slackMicros != UNLIMITED;
  }

  public boolean whileAlive() {
    return whileAlive;
  }

  /** Whether a death at any moment before the latest start rules out the interval that it ends. */
  boolean needLifeAtStart() {
    return whileAlive || slackMicros <= 0;
  }

  /** The wall time of a point, if it matters to these limits. */
  public long wallAt(Timeline timeline, long time) {
    return (hasSlack() || whileAlive) && time > 0 ? timeline.wallAt(time) : HistoryFormat.NO_WALL;
  }

  /** Where all parts hold from the start, FOR counts from when the first process opened. */
  public long orOpening(long latestStartWall, List<? extends Intervals> parts) {
    return hasFor && latestStartWall == HistoryFormat.NO_WALL
        ? parts.stream().mapToLong(part -> part.timeline().wallAt(0)).min().orElseThrow()
        : latestStartWall;
  }

  /**
   * Whether every interval that ends with this event, or before, is out, given a start at that wall
   * time. If not, one that a restart ended has yet to be judged by {@link Deaths}.
   */
  public boolean excludesEnd(Timeline timeline, long end, long startWall) {
    return end <= origin.floor(timeline)
        || (any() && excludesAlive(timeline.endsBy(end), startWall));
  }

  /** As {@link #excludesEnd} for this one head, which WHILE ALIVE can rule out too. */
  boolean excludesClosed(Intervals head, long startWall) {
    Timeline timeline = head.timeline();
    return excludesEnd(timeline, head.end(), startWall)
        || (diedIn(timeline, head.end()) && timeline.endsBy(head.end()) < startWall)
        || killedBy(timeline, head.end() - 1) < startWall;
  }

  /** The end of a closed head's life, if a kill rules all of that life out; or else its own. */
  long excludedThrough(Intervals head, long startWall) {
    Timeline timeline = head.timeline();
    return killedBy(timeline, head.end() - 1) < startWall
        ? timeline.lifeAfter(head.end() - 1).end()
        : head.end();
  }

  /** As {@link #excludesClosed}, were its process to have died when it was last seen. */
  public boolean excludesSeenEnd(Timeline timeline, long end, long startWall) {
    long aliveWall = timeline.lastAliveBefore(end);
    return end <= origin.floor(timeline)
        || excludesAlive(aliveWall, startWall)
        || (diedIn(timeline, end) && aliveWall < startWall)
        || (killedBy(timeline, end - 1) != UNLIMITED
            && timeline.lifeAfter(end - 1).aliveMicros() < startWall);
  }

  /** Whether any interval that lasts until this wall time is too short. */
  public boolean excludesAlive(long aliveWall, long startWall) {
    return isTooEarly(aliveWall, startWall) || aliveWall < sinceMicros;
  }

  public boolean isTooEarly(long endWall, long startWall) {
    return hasSlack() && endWall < startWall - slackMicros;
  }

  /** The wall time until which the head must last, or {@link Long#MIN_VALUE} if any will do. */
  long neededUntil(Intervals head, long startWall) {
    long needed = hasSlack() ? Math.max(sinceMicros, startWall - slackMicros) : sinceMicros;
    return whileAlive && (head.isOpen() || diedIn(head.timeline(), head.end()))
        ? Math.max(needed, startWall)
        : needed;
  }

  /** Under WHILE ALIVE, no later start matches any interval of the life that follows this time. */
  private long killedBy(Timeline timeline, long time) {
    Life life = whileAlive ? timeline.lifeAfter(time) : null;
    return life != null && life.fate() == Life.Fate.KILLED ? life.deadByMicros() : UNLIMITED;
  }

  /** Whether WHILE ALIVE is about the interval that this event ends. A gap may hide a death. */
  private boolean diedIn(Timeline timeline, long end) {
    return whileAlive && timeline.breaks().lastSplit(end) == end;
  }

  /**
   * A wall time after which no start can match an interval, whatever history is yet to come.
   *
   * @param end {@link Span#OPEN} if it has not ended by the time {@code through}
   * @param wholePart false if other terms on its process could end the part sooner, by themselves
   */
  public long deadline(Timeline timeline, long end, long through, boolean wholePart) {
    boolean open = end == Span.OPEN;
    if ((!any() && !whileAlive)
        || (open && !(timeline.hasEnded() && through == timeline.known()))) {
      return UNLIMITED;
    }
    Death death = open ? timeline.deathBefore(through + 1) : null;
    long aliveWall =
        open
            ? (death == null ? timeline.lastAliveWall() : death.deadByMicros())
            : timeline.endsBy(end);
    if (aliveWall < sinceMicros) {
      return Long.MIN_VALUE;
    }
    long deadline =
        Math.min(
            hasSlack() ? aliveWall + slackMicros : UNLIMITED,
            killedBy(timeline, open ? through : end - 1));
    return wholePart && whileAlive && (open || diedIn(timeline, end))
        ? Math.min(deadline, aliveWall)
        : deadline;
  }
}
