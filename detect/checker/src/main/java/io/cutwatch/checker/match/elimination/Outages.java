package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Lives.Lived;
import io.cutwatch.checker.match.elimination.Namesakes.Raise;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Under FOR, a process that is down has no flag raised, so a part of NOT terms alone holds there.
 * Its intervals keep their numbers and their places among the events. But on the wall clock, one
 * that begins a life goes back to when its process last had a flag up, and one that ends a life
 * lasts until the restart. {@link Namesakes} can cut either short.
 */
public final class Outages {
  /** Far off, but before a moment that is never surely reached. */
  private static final long NO_END = Clocks.FOREVER - 1;

  private static final String LIVED_IN_BLACKOUT =
      "it lived while no other process did, and was not known when that time was trimmed";

  private final RunIndex run;
  private final Effort effort;
  private final WallLimits limits;
  private final Lives lives;
  private final Namesakes namesakes;

  Outages(Shard shard, WallLimits limits) {
    run = shard.run();
    effort = shard.effort();
    this.limits = limits;
    lives = new Lives(run);
    namesakes = new Namesakes(shard, limits.origin(), lives);
  }

  public boolean holdsWhileDown(List<Literal> part) {
    return limits.findsOutages() && part.stream().allMatch(Literal::negated);
  }

  public boolean holdsWhileDown(Intervals head) {
    return head.once() == null && holdsWhileDown(head.literals());
  }

  /** For a part that does not hold after all events up to this time: whether a death starts it. */
  public boolean startsAtDeath(List<Literal> part, long through) {
    Timeline process = part.get(0).process();
    return holdsWhileDown(part)
        && process.hasEnded()
        && through == process.known()
        && !lives.of(process).isEmpty();
  }

  private static boolean beginsALife(Intervals head) {
    Breaks breaks = head.timeline().breaks();
    long start = head.start();
    return start == 0
        || breaks.isRestart(start)
        || (breaks.lastSplit(start) == start && breaks.isUnborn(start - 1));
  }

  /** Whether the head holds on after the end of its process's life. */
  public boolean outlastsItsLife(Intervals head) {
    Timeline process = head.timeline();
    return (holdsWhileDown(head) || head.once() != null)
        && (head.isOpen()
            ? head.isSearchedWhole() && process.hasEnded()
            : process.breaks().isRestart(head.end()));
  }

  /**
   * A history whose host may yet show that the process's name lived by this time. Which histories
   * an abandoned host had is not known before the finish, so then only the name's own are waited
   * for.
   */
  @Nullable Timeline unheardBy(Timeline process, long wallMicros) {
    Timeline any = lives.unheardBy(wallMicros);
    return any != null && run.hasLostAHost() && !process.isScripted()
        ? lives.unheardAmong(run.named(process.process()), wallMicros)
        : any;
  }

  /**
   * One whose host may yet show that any process lived by then, or any at all while a process of
   * the run may have yet to appear.
   */
  @Nullable Timeline unheardOrAbsentBy(long wallMicros) {
    Set<String> roster = run.roster();
    boolean allHere =
        roster != null && roster.stream().noneMatch(name -> run.named(name).isEmpty());
    return lives.unheardBy(allHere ? wallMicros : Clocks.FOREVER);
  }

  /** A history that may yet show another life before the one that the head begins. */
  @Nullable Timeline unheardAtStart(Intervals head) {
    Timeline process = head.timeline();
    return beginsALife(head) ? unheardBy(process, process.wallAt(head.start())) : null;
  }

  /** Whether every host has shown which processes it had started by this time. */
  public boolean knowsEveryLifeBy(long wallMicros) {
    return lives.unheardBy(wallMicros) == null;
  }

  /** A host that holds an outage up by not answering the roll call, or nothing. */
  public String waitingFor() {
    return lives.waitingFor();
  }

  /** For a head that {@link #holdsWhileDown}, as are the next four. */
  Start startOf(Intervals head) {
    return namesakes.widen(ownStartOf(head), head);
  }

  /** When its own process last had a flag of the part up, or may have. */
  private Start ownStartOf(Intervals head) {
    Timeline process = head.timeline();
    if (!head.startsAtDeath() && !beginsALife(head)) {
      return Start.at(new Reading(process, process.wallAt(head.start())));
    }
    Breaks breaks = process.breaks();
    long fall = head.lastFall();
    long hole = breaks.lastHole(head.start());
    Lived lived = fall == 0 && hole == 0 ? null : lives.at(process, Math.max(fall - 1, hole));
    if (lived == null) {
      Lived first = lives.of(process).get(0);
      // A lost history has no last interval to stand for its name, so its successor's first does.
      OptionalLong killing = namesakes.killingBefore(head);
      return killing.isPresent()
          ? Start.at(new Reading(process, killing.getAsLong()))
          : new Start(first.born(), first.born(), true, null);
    }
    long end = lived.life().end();
    if (fall >= end
        || breaks.isInGap(end - 1)
        || head.literals().stream().anyMatch(term -> term.isHiddenAt(end - 1))) {
      return new Start(lived.lastSeen(), lived.deadBy(), false, lived.unseenDeath());
    }
    long since = Math.max(fall, breaks.lastSplit(end - 1));
    return Start.at(new Reading(process, process.wallAt(since)));
  }

  /** The raises of namesakes that end the head, if it began at this bound of its start. */
  List<Raise> raisesAfter(Intervals head, Function<Start, Reading> bound) {
    if (run.named(head.timeline().process()).size() == 1) {
      return List.of();
    }
    Start start = ownStartOf(head);
    return start.opening()
        ? namesakes.raisesEver(head)
        : namesakes.raisesAfter(head, bound.apply(start).micros());
  }

  /** Whether no process of its name, on any host, can yet show a raise before this moment. */
  Lasted isNameKnownUntil(Intervals head, Moment needed) {
    Timeline process = head.timeline();
    Start start = ownStartOf(head);
    long since = start.opening() ? Long.MIN_VALUE : start.earliest().micros();
    Lasted known = namesakes.areKnownUntil(head, since, needed, ownEndOf(head));
    long until = Math.min(ownEndOf(head), needed.latestOn(process));
    if (!process.isScripted()) {
      known = known.and(hasLostNoLife(process, since, until));
    }
    return known.and(hasEveryLife(process, until));
  }

  /** Whether the index has every life that the process's name has had by this moment. */
  Lasted areAllLivesKnownBy(Timeline process, Moment needed) {
    long until = process.isScripted() ? Clocks.FOREVER : needed.latestOn(process);
    Lasted known = hasLostNoLife(process, Long.MIN_VALUE, until);
    return (known.gap() == null ? known : Lasted.unknown(WallGaps.ofLostNamesake(process)))
        .and(hasEveryLife(process, until));
  }

  private Lasted hasLostNoLife(Timeline process, long since, long until) {
    return lives.mayBeLostBetween(process.process(), since, until)
        ? Lasted.unknown(WallGaps.ofLostLife(process))
        : lives.areKnownOnLostHosts(process, until);
  }

  private Lasted hasEveryLife(Timeline process, long until) {
    Timeline late = run.hasLostAHost() ? unheardBy(process, until) : lives.unheardRaisesBy(until);
    return late == null ? Lasted.YES : Lasted.awaiting(late);
  }

  /** The wall time of the event that ends it, even if its process was down before that. */
  static long ownEndOf(Intervals head) {
    return head.isOpen() ? NO_END : head.timeline().wallAt(head.end());
  }

  /**
   * As {@link WallLimits#wallAt} for any head's start, but it knows how far an outage goes back.
   */
  public long leastStartWall(Intervals head) {
    Start start = holdsWhileDown(head) ? ownStartOf(head) : null;
    return start == null || start.opening()
        ? limits.wallAt(head.timeline(), head.start())
        : start.earliest().micros();
  }

  /** As {@link WallLimits#leastArmedWall}, but a first interval may go back to a reboot. */
  long leastArmedWall(Timeline process, long time) {
    long own = limits.leastArmedWall(process, time);
    return time == 0 && limits.findsOutages()
        ? lives.killings(process.process()).reduce(own, Math::min)
        : own;
  }

  /** When a head that {@link #holdsWhileDown} starts, for an arming. */
  long armedWallOf(Intervals head) {
    long own = limits.leastArmedWall(head.timeline(), head.start());
    return head.start() == 0 ? Math.min(own, namesakes.killingBefore(head).orElse(own)) : own;
  }

  /** As {@link WallLimits#deadline}, by the namesakes of any head that is a whole part. */
  public long deadlineOf(Intervals head) {
    return holdsWhileDown(head)
        ? Math.max(deadlineOf(head, Start::earliest), deadlineOf(head, Start::latest))
        : WallLimits.UNLIMITED;
  }

  private long deadlineOf(Intervals head, Function<Start, Reading> bound) {
    return raisesAfter(head, bound).stream()
        .mapToLong(
            raise ->
                raise.isVoiding()
                    ? Long.MIN_VALUE
                    : run.clocks().latest(raise.micros(), limits.slackMicros(), Distance.APART))
        .reduce(WallLimits.UNLIMITED, Math::min);
  }

  /** Gives each namesake whose raise ends the head, with the time of that raise. */
  public void forEachEndingRaise(Intervals head, ObjLongConsumer<Timeline> action) {
    endingRaises(head)
        .filter(raise -> !raise.isVoiding())
        .forEach(raise -> action.accept(raise.process(), raise.time()));
  }

  private Stream<Raise> endingRaises(Intervals head) {
    return holdsWhileDown(head) ? raisesAfter(head, Start::latest).stream() : Stream.empty();
  }

  Blackout blackout(LatestStart start, long countedMicros) {
    effort.spend(run.opened().size());
    return Blackout.after(start, countedMicros, lives.byHistory(), run.clocks());
  }

  /** A gap for each process that turned out to have lived in a blackout, once that was trimmed. */
  List<Gap> trimmedBlackouts() {
    Origin origin = limits.origin();
    if (!origin.condition().countsDowntime() || origin.base().isEmpty()) {
      return List.of();
    }
    List<Lived> known = new ArrayList<>();
    List<Lived> unknown = new ArrayList<>();
    lives
        .all()
        .forEach(
            lived -> (origin.foresaw(lived.process(), lived.birth()) ? known : unknown).add(lived));
    long first = known.stream().mapToLong(Lived::bornMicros).min().orElse(Clocks.FOREVER);
    long last = origin.base().latestWall();
    Collection<List<Lived>> byHistory =
        known.stream().collect(Collectors.groupingBy(Lived::process)).values();
    return unknown.stream()
        .filter(lived -> !lived.process().isScripted() && lived.bornMicros() < last)
        .filter(
            lived ->
                Blackout.liesBetween(
                    Math.max(first, lived.bornMicros()),
                    Math.min(last, lived.deadBy().micros()),
                    byHistory))
        .map(lived -> origin.base().trimmed(lived.process().process(), LIVED_IN_BLACKOUT))
        .distinct()
        .limit(WatchContext.MAX_GAPS_NAMED)
        .toList();
  }

  /** An outage that never ends lasts as long as the run. */
  Lasted runLastsUntil(Moment needed) {
    if (run.opened().stream().anyMatch(each -> each.lastAliveWall() >= needed.latestOn(each))) {
      return Lasted.YES;
    }
    Timeline late = lives.unheardBy(Clocks.FOREVER);
    if (late != null) {
      return Lasted.awaiting(late);
    }
    return lives.byHistory().stream()
        .map(own -> own.get(own.size() - 1))
        .filter(lived -> lived.deadBy().micros() >= needed.earliestOn(lived.process()))
        .max(Lived.BY_DEATH)
        .map(lived -> Lasted.unknown(lived.unseenDeath()))
        .orElse(Lasted.NO);
  }

  /** For a detection: when the head began, or {@code NO_WALL} if it held from the start. */
  public long startMicros(Intervals head) {
    if (!holdsWhileDown(head)) {
      return head.start() == 0 ? HistoryFormat.NO_WALL : head.startWall();
    }
    Start start = ownStartOf(head);
    Long blind = limits.origin().unknownFallsUntil();
    if (blind != null
        && start.latest().micros() <= blind
        && limits.origin().floor(head.timeline()) > 0
        && !head.startsAtDeath()) {
      // It goes back only as far as the watch has seen, which is where FOR counts from.
      return head.start() == 0 ? HistoryFormat.NO_WALL : Math.min(head.startWall(), blind);
    }
    return start.opening() ? HistoryFormat.NO_WALL : start.latest().micros();
  }

  /** For a detection: when a namesake ended any head, or a time that is far off. */
  public long nameRaisedMicros(Intervals head) {
    return endingRaises(head).mapToLong(Raise::micros).reduce(NO_END, Math::min);
  }

  /** For a detection: until when a head that {@link #outlastsItsLife} is known to hold. */
  public long endMicros(Intervals head, List<? extends Intervals> cut) {
    long end = Math.min(ownEndOf(head), nameRaisedMicros(head));
    if (end != NO_END) {
      return end;
    }
    LongStream deaths =
        cut.stream()
            .filter(Intervals::startsAtDeath)
            .mapToLong(
                dead ->
                    Objects.requireNonNull(lives.at(dead.timeline(), dead.start()))
                        .life()
                        .deadByMicros());
    return LongStream.concat(deaths, run.opened().stream().mapToLong(Timeline::lastAliveWall))
        .max()
        .orElseThrow();
  }
}
