package io.cutwatch.checker.match.elimination;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Life;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.watch.Condition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a watch asks of the wall clocks: WITHIN, FOR, WHILE ALIVE, and a time by which nothing may
 * have ended. Nor may anything have ended before its origin.
 *
 * <p>This class rules out only what fails on any two hosts' clocks, so that its callers can prune
 * by a single time. {@link Durations} judges the rest.
 */
public final class WallLimits {
  public static final long UNLIMITED = Long.MAX_VALUE;

  private final RunIndex run;

  /** How long before the latest start an interval may end. */
  private final long slackMicros;

  private final boolean hasFor;
  private final boolean whileAlive;
  private final boolean findsOutages;
  private final boolean seesGaugesDie;

  /** Some flags outlast their processes, so only a decision can go by the end of a life. */
  private final boolean hasOnce;

  private final @Nullable Long sinceMicros;
  private final Origin origin;

  /** The most that lies between any two of so many of the opened histories. */
  private Distance widest = Distance.SAME_MACHINE;

  private int processesSeen;

  public WallLimits(RunIndex run, Condition condition, @Nullable Long sinceMicros, Origin origin) {
    this.run = run;
    slackMicros = Objects.requireNonNullElse(condition.slackMicros(), UNLIMITED);
    hasFor = condition.forMicros() != null;
    whileAlive = condition.whileAlive();
    findsOutages = condition.findsOutages();
    seesGaugesDie = condition.seesGaugesDie();
    hasOnce = condition.hasOnce();
    this.sinceMicros = sinceMicros;
    this.origin = origin;
  }

  /**
   * How far a time of a node, such as a re-arming's, is taken to be from these parts' clocks. It
   * needs the tolerance only if they do among themselves.
   */
  static Distance distanceToNode(List<? extends Intervals> parts) {
    Timeline first = parts.get(0).timeline();
    if (first.isScripted()) {
      return Distance.SAME_HOST;
    }
    return parts.stream().anyMatch(part -> part.timeline().distanceTo(first) == Distance.APART)
        ? Distance.APART
        : Distance.SAME_MACHINE;
  }

  Origin origin() {
    return origin;
  }

  /** Whether the wall clock can rule out an interval that ended by itself. */
  public boolean any() {
    return hasSlack() || sinceMicros != null;
  }

  /** Whether the watch has WITHIN or FOR. */
  public boolean hasSlack() {
    return slackMicros != UNLIMITED;
  }

  public long slackMicros() {
    return slackMicros;
  }

  boolean hasFor() {
    return hasFor;
  }

  public boolean whileAlive() {
    return whileAlive;
  }

  /** See {@link Outages}. */
  public boolean findsOutages() {
    return findsOutages;
  }

  /** Whether a part of NOT terms can fail for the time that its process was down. */
  public boolean rulesOutTheDead() {
    return sinceMicros != null || (setDeadlines() && !findsOutages);
  }

  /** See {@link Condition#seesGaugesDie}. */
  public boolean seesGaugesDie() {
    return seesGaugesDie;
  }

  /** Whether any interval can {@link Intervals#startsAtDeath start at a death}. */
  public boolean seesDeaths() {
    return findsOutages || seesGaugesDie;
  }

  /**
   * Whether that is so even though this event is a restart. Only WITHIN or a re-arming can rule out
   * the restart's interval and not the death's, so otherwise the one stands for the other.
   */
  public boolean seesDeathBefore(Timeline process, long time) {
    return seesGaugesDie
        && process.breaks().isRestart(time)
        && (hasSlack() || origin.mayHaveEndedBefore(process.wallAt(time)));
  }

  /**
   * The least wall time at which what starts at this point can count as starting, for an arming.
   */
  long leastArmedWall(Timeline process, long time) {
    Breaks breaks = process.breaks();
    boolean inherits = time > 0 && breaks.isUnborn(time - 1) && !breaks.isRestart(time);
    long birth = inherits ? breaks.lastSplit(time - 1) : time;
    return seesDeaths() && breaks.isRestart(birth)
        ? process.lastAliveBefore(birth)
        : process.wallAt(time);
  }

  @Nullable Long sinceMicros() {
    return sinceMicros;
  }

  /** Whether a death at any moment before the latest start rules out the interval that it ends. */
  boolean needLifeAtStart() {
    return whileAlive || slackMicros <= 0;
  }

  /** The least wall time of a start at this point, if it matters to these limits. */
  public long wallAt(Timeline timeline, long time) {
    if ((!hasSlack() && !whileAlive) || time == 0) {
      return NO_WALL;
    }
    Breaks breaks = timeline.breaks();
    boolean mayGoBack = findsOutages && (breaks.lastSplit(time) == time || breaks.isUnborn(time));
    return mayGoBack ? NO_WALL : timeline.wallAt(time);
  }

  /** The last moment at which what this event ends may have held. */
  private long endsBy(Timeline timeline, long end) {
    return findsOutages ? timeline.wallAt(end) : timeline.endsBy(end);
  }

  /** Whether every interval that ends with this event, or before, is out, given such a start. */
  public boolean excludesEnd(Timeline timeline, long end, long startWall) {
    return end <= origin.floor(timeline)
        || (any() && excludesAlive(endsBy(timeline, end), startWall));
  }

  /** As {@link #excludesEnd} for this one head, which WHILE ALIVE can rule out too. */
  boolean excludesClosed(Intervals head, long startWall) {
    Timeline timeline = head.timeline();
    if (head.once() != null) {
      return excludesEnd(timeline, head.end(), startWall);
    }
    return excludesEnd(timeline, head.end(), startWall)
        || (diedIn(timeline, head.end()) && isBefore(timeline.endsBy(head.end()), startWall, 0))
        || isBefore(deadBy(timeline, head.end() - 1), startWall, 0);
  }

  /** The end of a closed head's life, if all of that life is ruled out; or else its own. */
  long excludedThrough(Intervals head, long startWall) {
    Timeline timeline = head.timeline();
    return isBefore(deadBy(timeline, head.end() - 1), startWall, 0)
        ? timeline.lifeAfter(head.end() - 1).end()
        : head.end();
  }

  /** For an explanation: whether the times alone, as they were seen, rule out an ended interval. */
  public boolean excludesSeenEnd(Timeline timeline, long end, long startWall) {
    long aliveWall = timeline.lastAliveBefore(end);
    return end <= origin.floor(timeline)
        || (hasSlack() && aliveWall < startWall - slackMicros)
        || (sinceMicros != null && aliveWall < sinceMicros)
        || (diedIn(timeline, end) && aliveWall < startWall)
        || (deadBy(timeline, end - 1) != UNLIMITED
            && timeline.lifeAfter(end - 1).aliveMicros() < startWall);
  }

  /** The same for one that was open when its process ended. An outage goes on after that. */
  public boolean excludesSeenExit(Timeline timeline, long startWall) {
    long aliveWall = timeline.lastAliveWall();
    return setDeadlines()
        && !findsOutages
        && startWall != NO_WALL
        && aliveWall != NO_WALL
        && (sinceMicros == null || aliveWall >= sinceMicros)
        && aliveWall < startWall - (whileAlive ? Math.min(0, slackMicros) : slackMicros);
  }

  /** Whether any interval that lasts until this wall time is too short. */
  public boolean excludesAlive(long aliveWall, long startWall) {
    return isTooEarly(aliveWall, startWall) || isBeforeSince(aliveWall);
  }

  private boolean isTooEarly(long endWall, long startWall) {
    return hasSlack() && isBefore(endWall, startWall, -slackMicros);
  }

  public boolean mayBeBeforeSince(long wall) {
    return sinceMicros != null && wall < run.clocks().latest(sinceMicros, 0, Distance.APART);
  }

  private boolean isBeforeSince(long wall) {
    return sinceMicros != null && isBefore(wall, sinceMicros, 0);
  }

  private boolean isBefore(long wall, long otherWall, long laterByMicros) {
    return wall < run.clocks().earliest(otherWall, laterByMicros, Distance.APART);
  }

  /** Under WHILE ALIVE, no later start matches any interval of the life that follows this time. */
  private long deadBy(Timeline timeline, long time) {
    Life life = whileAlive ? timeline.lifeAfter(time) : null;
    return life != null && life.isOver() ? life.deadByMicros() : UNLIMITED;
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
        || (open
            && (findsOutages || hasOnce || !timeline.hasEnded() || through != timeline.known()))) {
      return UNLIMITED;
    }
    long aliveWall = open ? timeline.lifeAfter(through).deadByMicros() : endsBy(timeline, end);
    if (isBeforeSince(aliveWall)) {
      return Long.MIN_VALUE;
    }
    long lifeEnd =
        wholePart && !open && diedIn(timeline, end)
            ? aliveWall
            : deadBy(timeline, open ? through : end - 1);
    return Math.min(
        hasSlack() ? run.clocks().latest(aliveWall, slackMicros, Distance.APART) : UNLIMITED,
        lifeEnd == UNLIMITED ? UNLIMITED : run.clocks().latest(lifeEnd, 0, Distance.APART));
  }

  /** Whether an interval can have a {@link #deadline} that later starts pass. */
  public boolean setDeadlines() {
    return hasSlack() || whileAlive;
  }

  /** For {@link #isPast}: that of a raised flag that falls at this wall time. */
  public long deadlineOfEnd(long wall) {
    return hasSlack() ? run.clocks().latest(wall, slackMicros, Distance.SAME_MACHINE) : UNLIMITED;
  }

  /** Likewise, that of any flag raised in the life that follows this time. */
  public long deadlineOfLife(Timeline timeline, long time) {
    boolean mayBeOver =
        setDeadlines()
            && !hasOnce
            && (timeline.hasEnded() || timeline.breaks().nextSplit(time) != Breaks.NEVER);
    Life life = mayBeOver ? timeline.lifeAfter(time) : null;
    if (life == null || !life.isOver()) {
      return UNLIMITED;
    }
    long slack = whileAlive ? Math.min(0, slackMicros) : slackMicros;
    return run.clocks().latest(life.deadByMicros(), slack, Distance.SAME_MACHINE);
  }

  /** It allows for the tolerance only once the run has histories of several machines. */
  public boolean isPast(long deadline, long startWall) {
    if (deadline == UNLIMITED) {
      return false;
    }
    List<Timeline> opened = run.opened();
    for (; processesSeen < opened.size(); processesSeen++) {
      if (opened.get(processesSeen).distanceTo(opened.get(0)) == Distance.APART) {
        widest = Distance.APART;
      }
    }
    return deadline < run.clocks().earliest(startWall, 0, widest);
  }
}
