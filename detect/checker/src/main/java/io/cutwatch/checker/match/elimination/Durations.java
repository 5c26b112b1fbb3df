package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.Life;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.Death;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Judges one choice of heads by a watch's {@link WallLimits}: whether each lasted long enough, and
 * under WHILE ALIVE whether its process did. A head passes only if it does so however the hosts'
 * clocks differ and whenever a process died unseen, and fails only if it does so in every case.
 */
final class Durations {
  /** For each part: a few searches for times and lives. */
  private static final int OUTAGE_EFFORT = 100;

  /** How the wall clock stands with the end of a head, or of a life. */
  private enum State {
    /** It may yet be seen to last longer. */
    GOING_ON,
    /** The rest of its history is lost. */
    CUT_SHORT,
    ENDED,
    DIED
  }

  /**
   * A head, or the rest of its process's life. One that goes on has been seen as far as its end.
   */
  private record Stretch(
      Timeline process, long end, State state, long seenMicros, @Nullable Death death) {
    long atMostMicros() {
      return death == null ? seenMicros : death.deadByMicros();
    }
  }

  private final WatchContext watch;
  private final WallLimits limits;
  private final Outages outages;
  private final Clocks clocks;
  private final List<? extends Intervals> parts;
  private final Map<Intervals, Start> starts = new LinkedHashMap<>();
  private final LatestStart start;
  private final Distance toNode;

  /** A history that may yet show another life before the start of an outage. */
  private @Nullable Timeline unheard;

  private final Set<Timeline> asked = new HashSet<>();

  Durations(WatchContext watch, List<? extends Intervals> parts) {
    this.watch = watch;
    this.parts = parts;
    limits = watch.limits();
    outages = watch.outages();
    clocks = watch.run().clocks();
    toNode = WallLimits.distanceToNode(parts);
    watch.shard().effort().spend(limits.findsOutages() ? (long) OUTAGE_EFFORT * parts.size() : 0);
    parts.forEach(part -> starts.put(part, startOf(part)));
    Long blind = limits.findsOutages() ? limits.origin().unknownFallsUntil() : null;
    start =
        blind == null
            ? new LatestStart(starts.values(), clocks)
            : LatestStart.notBefore(
                new Reading(parts.get(0).timeline(), blind), starts.values(), clocks);
  }

  /** A part with no head will start no sooner than its process opened. */
  private Start startOf(Intervals part) {
    boolean found = part.findHead();
    if (found && outages.holdsWhileDown(part)) {
      unheard = unheard == null ? outages.unheardAtStart(part) : unheard;
      return outages.startOf(part);
    }
    if (found && part.startsAtDeath()) {
      return deathOf(part);
    }
    long time = found ? part.start() : 0;
    var reading = new Reading(part.timeline(), part.timeline().wallAt(time));
    return new Start(reading, reading, time == 0, null);
  }

  private static Start deathOf(Intervals head) {
    Timeline process = head.timeline();
    var seen = new Reading(process, head.startWall());
    Death death = head.death();
    return death == null
        ? Start.at(seen)
        : new Start(
            seen,
            new Reading(process, death.deadByMicros()),
            false,
            WallGaps.ofDeath(process, death));
  }

  /** Outside an outage, what a death starts lasts just until that death, whenever that was. */
  private @Nullable LatestStart startToReach(Intervals head) {
    if (!limits.seesGaugesDie() || !head.startsAtDeath()) {
      return start;
    }
    List<Start> others = parts.stream().filter(part -> part != head).map(starts::get).toList();
    return others.isEmpty() ? null : new LatestStart(others, clocks);
  }

  boolean countFromOpening() {
    return start.isOpening();
  }

  @Nullable Timeline hardestStartFor(Intervals head) {
    return starts.entrySet().stream()
        .filter(each -> !each.getValue().opening())
        .max(
            Comparator.comparingLong(
                each -> each.getValue().latest().latestOn(head.timeline(), 0, clocks)))
        .map(each -> each.getKey().timeline())
        .orElse(null);
  }

  /** In the order of the parts. After a closed head that plainly fails, the rest are left out. */
  List<Lasted> judgeAll() {
    List<Lasted> all = new ArrayList<>();
    for (Intervals head : parts) {
      Lasted lasted = judge(head);
      all.add(lasted);
      if (lasted.equals(Lasted.NO) && !head.isOpen()) {
        return all;
      }
    }
    if (limits.hasFor()
        && all.stream().allMatch(Durations::mayPass)
        && parts.stream().allMatch(head -> head.once() != null || outages.holdsWhileDown(head))) {
      leaveOutBlackout(all);
    }
    return all;
  }

  /** Time counts only while some process of the run is alive. */
  private void leaveOutBlackout(List<Lasted> all) {
    long lasting = -limits.slackMicros();
    Blackout blackout = outages.blackout(start, lasting);
    Moment needed = start.plus(lasting + blackout.leastMicros(), lasting + blackout.mostMicros());
    for (int i = 0; i < all.size() && blackout.mostMicros() > 0; i++) {
      Intervals head = parts.get(i);
      Lasted lasted = lastsUntil(head, needed, blackout.death());
      // A history that is yet to come may show that its process lived meanwhile.
      Timeline late =
          lasted.answer() == Answer.YES
              ? null
              : outages.unheardOrAbsentBy(head.isOpen() ? Clocks.FOREVER : wallAtEnd(head));
      all.set(i, all.get(i).and(late == null ? lasted : Lasted.awaiting(late)));
    }
  }

  private static long wallAtEnd(Intervals closed) {
    return closed.timeline().wallAt(closed.end());
  }

  Lasted judge(Intervals head) {
    Lasted lasted = startedInTime(head);
    Long since = limits.sinceMicros();
    if (since != null && !head.isEndless()) {
      Moment armed = onNodesClock(since);
      lasted = lasted.and(lastsUntil(head, armed, null));
      if (head.isOpen() && outages.outlastsItsLife(head)) {
        lasted = lasted.and(outages.runLastsUntil(armed));
      }
    }

    if (unheard != null) {
      return lasted.and(Lasted.awaiting(unheard));
    }
    LatestStart latest = limits.hasSlack() ? startToReach(head) : null;
    if (latest != null && (limits.hasFor() || !latest.isOpening())) {
      lasted = lasted.and(lastsUntil(head, latest.plus(-limits.slackMicros()), null));
    }
    if (head.once() != null) {
      return lasted.and(hasNoUnknownNamesake(head, start.plus(0)));
    }
    return limits.whileAlive() && !start.isOpening() ? lasted.and(livesUntilStart(head)) : lasted;
  }

  /** Whether the times at which its process was seen left it open, when the head was judged. */
  boolean askedWhatItHeard(Intervals head) {
    return asked.contains(head.timeline());
  }

  private Moment onNodesClock(long micros) {
    return new Moment.Between(clocks.earliest(micros, 0, toNode), clocks.latest(micros, 0, toNode));
  }

  /** One that surely starts after its arming has ended is never judged. */
  private Lasted startedInTime(Intervals head) {
    Long until = watch.assignment().arming().untilMicros();
    if (until == null) {
      return Lasted.YES;
    }
    if (head.startsAtDeath() && !outages.holdsWhileDown(head)) {
      Start death = deathOf(head);
      if (death.death() != null && death.latest().micros() > until) {
        return Lasted.unknown(death.death());
      }
    }
    long started = watch.armedWallOf(head);
    return started <= onNodesClock(until).earliestOn(head.timeline())
        ? Lasted.YES
        : Lasted.unknown(WallGaps.ofClocks(clocks, head.timeline(), started, until, until));
  }

  private Lasted lastsUntil(Intervals head, Moment needed, @Nullable Gap otherDeath) {
    Lasted lasted =
        outages.outlastsItsLife(head) || head.isEndless()
            ? isReachedAt(head.timeline(), Outages.ownEndOf(head), needed, otherDeath)
            : reaches(stretchOf(head), needed, otherDeath);
    if (!outages.holdsWhileDown(head)) {
      return mayPass(lasted) ? lasted.and(hasNoUnknownNamesake(head, needed)) : lasted;
    }
    if (!lasted.equals(Lasted.NO)) {
      lasted = lasted.and(lastsAmongNamesakes(head, needed, otherDeath));
    }
    return mayPass(lasted) ? lasted.and(outages.isNameKnownUntil(head, needed)) : lasted;
  }

  /** NOT ONCE has a head for each process of the name, so none may be missing by this moment. */
  private Lasted hasNoUnknownNamesake(Intervals head, Moment needed) {
    return head.isNotOnce() ? outages.areAllLivesKnownBy(head.timeline(), needed) : Lasted.YES;
  }

  private static boolean mayPass(Lasted lasted) {
    return lasted.answer() == Answer.YES || lasted.answer() == Answer.LOST;
  }

  /** If an unseen death began the head, a namesake's raise may lie on either side of that. */
  private Lasted lastsAmongNamesakes(Intervals head, Moment needed, @Nullable Gap otherDeath) {
    Function<Function<Start, Reading>, Lasted> from =
        bound ->
            outages.raisesAfter(head, bound).stream()
                .map(raise -> isReachedAt(raise.process(), raise.micros(), needed, otherDeath))
                .reduce(Lasted.YES, Lasted::and);
    Lasted lasted = from.apply(Start::latest);
    return lasted.equals(Lasted.NO) && mayPass(from.apply(Start::earliest))
        ? Lasted.unknown(outages.startOf(head).death())
        : lasted;
  }

  private Lasted isReachedAt(
      Timeline clock, long endMicros, Moment needed, @Nullable Gap otherDeath) {
    if (endMicros < needed.earliestOn(clock)) {
      return Lasted.NO;
    }
    return endMicros >= needed.latestOn(clock)
        ? Lasted.YES
        : unknown(clock, endMicros, needed, otherDeath);
  }

  private static Stretch stretchOf(Intervals head) {
    Timeline process = head.timeline();
    State state;
    if (!head.isOpen()) {
      state = process.breaks().isRestart(head.end()) ? State.DIED : State.ENDED;
    } else if (head.isSearchedWhole() && process.hasEnded()) {
      state = State.DIED;
    } else {
      state = head.isSearchedWhole() && process.isSpent() ? State.CUT_SHORT : State.GOING_ON;
    }
    long end = state == State.GOING_ON ? head.through() : head.end();
    return new Stretch(process, end, state, head.aliveWall(), head.death());
  }

  /** A life can end between a flag's fall and the stamp that tells of it, so all of it counts. */
  private Lasted livesUntilStart(Intervals head) {
    Timeline process = head.timeline();
    Moment needed = start.plus(0);
    // A gap may hide a death.
    if (head.isOpen() || process.breaks().lastSplit(head.end()) == head.end()) {
      return reaches(stretchOf(head), needed, null);
    }
    Life life = process.lifeAfter(head.end() - 1);
    if (life.isOver() || !process.isSpent()) {
      State state = life.isOver() ? State.DIED : State.GOING_ON;
      var rest = new Stretch(process, life.end(), state, life.aliveMicros(), life.death());
      return !life.isOver() && process.isWholeTrace() ? Lasted.YES : reaches(rest, needed, null);
    }
    if (life.aliveMicros() >= needed.latestOn(process)) {
      return Lasted.YES;
    }
    if (process.isScripted()) {
      return Lasted.unknown(null);
    }
    KnownLifetime known = lifetime(process, life.end(), life.aliveMicros());
    if (needed.isReachedBy(known.times())) {
      return Lasted.YES;
    }
    return known.mayBeLater() == Answer.LATE ? Lasted.awaiting(process) : Lasted.unknown(null);
  }

  private Lasted reaches(Stretch stretch, Moment needed, @Nullable Gap otherDeath) {
    Timeline process = stretch.process;
    if (stretch.seenMicros >= needed.latestOn(process)) {
      return Lasted.YES;
    }
    if (stretch.state == State.GOING_ON) {
      return hasHeardInABreach(stretch, needed)
          ? Lasted.YES
          : Lasted.awaiting(new Reading(process, needed.latestOn(process)));
    }
    if (stretch.state == State.CUT_SHORT || stretch.atMostMicros() < needed.earliestOn(process)) {
      return Lasted.NO;
    }
    KnownLifetime known = lifetime(process, stretch.end, stretch.seenMicros);
    if (needed.isReachedBy(known.times())) {
      return Lasted.YES;
    }
    if (known.mayBeLater() == Answer.LATE) {
      return Lasted.awaiting(process);
    }
    Answer refuted =
        known.mayBeLater() == Answer.NO ? mayBeNoTakeover(stretch, known) : Answer.LOST;
    if (refuted == Answer.LATE) {
      return Lasted.awaiting(process);
    }
    if (refuted == Answer.NO && !mayHaveHeardInBase(stretch, needed)) {
      return Lasted.takenOverAfter(new Reading(process, stretch.seenMicros));
    }
    Death death = stretch.death;
    return death != null && stretch.seenMicros < needed.earliestOn(process)
        ? Lasted.unknown(WallGaps.ofDeath(process, death))
        : unknown(process, stretch.seenMicros, needed, otherDeath);
  }

  /**
   * While a breach lasts, no sighting is late enough, but messages may have decided already. A wide
   * cut waits, since each try would search the past of every process.
   */
  private boolean hasHeardInABreach(Stretch going, Moment needed) {
    Timeline process = going.process;
    return needed.latestOn(process) >= Clocks.FOREVER
        && going.seenMicros >= needed.earliestOn(process)
        && parts.size() <= Cones.KEPT
        && needed.isReachedBy(
            KnownLifetime.of(process, going.end, going.seenMicros, parts, watch.handoffs().cones())
                .times());
  }

  private KnownLifetime lifetime(Timeline process, long end, long seenMicros) {
    asked.add(process);
    return KnownLifetime.of(process, end, seenMicros, parts, watch.handoffs().cones());
  }

  private Lasted unknown(Timeline process, long endMicros, Moment needed, @Nullable Gap death) {
    Gap cause = death != null ? death : start.death();
    if (cause == null && !clocks.equals(Clocks.EXACT)) {
      long earliest = needed.earliestOn(process);
      long from = Math.min(endMicros, start.plus(0).earliestOn(process));
      cause =
          WallGaps.ofClocks(
              clocks,
              process,
              earliest,
              Math.min(from, earliest),
              Math.max(endMicros, start.plus(0).latestOn(process)));
    }
    return Lasted.unknown(cause);
  }

  /**
   * A lock that the system frees at its holder's death is taken over before a shipper finds that
   * death, and within the clocks' tolerance. So a start that close to the end of a life counts as
   * coming after it, or no crash test of such a lock could pass. Nothing is assumed in a breach, or
   * of a long unseen stretch, or if a missing stamp could show that it lived on.
   */
  private Answer mayBeNoTakeover(Stretch stretch, KnownLifetime known) {
    if (stretch.state != State.DIED
        || !limits.needLifeAtStart()
        || start.isOpening()
        || (stretch.death != null && stretch.death.isUncertain())) {
      return Answer.YES;
    }
    Answer answer = Answer.YES;
    for (Reading started : start.earliestReadings()) {
      if (!start.isReached(started, 0, known.times()) && !isInBreach(started, stretch)) {
        Answer heard =
            DoubtsOfTheDead.mayHaveHeard(watch, stretch.process, stretch.end, pointOf(started));
        if (heard == Answer.NO) {
          return heard;
        }
        answer = answer == Answer.LATE ? answer : heard;
      }
    }
    return answer;
  }

  private TimedPoint pointOf(Reading started) {
    Timeline process = started.process();
    long time =
        parts.stream()
            .filter(part -> part.timeline() == process && part.findHead())
            .mapToLong(Intervals::start)
            .max()
            .orElse(0);
    return new TimedPoint(process, time, started.micros(), started.micros());
  }

  private boolean isInBreach(Reading started, Stretch stretch) {
    long from = Math.min(started.micros(), stretch.seenMicros);
    long to = Math.max(started.micros() + clocks.toleranceMicros(), stretch.seenMicros);
    return started.process().distanceTo(stretch.process) == Distance.SAME_HOST
        ? !stretch.process.ownView(clocks).jumpsIn(from, to).isEmpty()
        : !clocks.breachesIn(from, to).isEmpty();
  }

  /**
   * A base keeps no receives. So its cut stops where any process that it reckons with was last
   * seen: see {@code TrimBounds.keepSignsOfLife}. If it has the death and the starts, they were
   * judged before it.
   */
  private boolean mayHaveHeardInBase(Stretch stretch, Moment needed) {
    boolean judged =
        stretch.process.isAllTrimmed()
            && parts.stream().allMatch(p -> p.start() <= limits.origin().floor(p.timeline()));
    return !judged
        && !parts.stream().allMatch(part -> limits.origin().reckonsWith(part.timeline()))
        && parts.stream()
            .map(Intervals::timeline)
            .anyMatch(p -> watch.run().base().cutoff(p.history()).wall() >= needed.earliestOn(p));
  }
}
