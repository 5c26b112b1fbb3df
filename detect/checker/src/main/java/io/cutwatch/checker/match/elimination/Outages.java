package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Life;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Lives.Lived;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Under FOR, a process that is down has no flag raised, so a part of NOT terms alone holds there.
 * Its intervals keep their numbers and their places among the events. But on the wall clock, one
 * that begins a life goes back to when a process of that name last had a flag up, and one that ends
 * a life lasts until the name lives again.
 */
public final class Outages {
  /** Far off, but before a moment that is never surely reached. */
  private static final long NO_END = Clocks.FOREVER - 1;

  private static final String LIVED_IN_BLACKOUT =
      "it lived while no other process did, and was not known when that time was trimmed";

  /**
   * When a name came to life again, on the clock of the process that had died.
   *
   * @param death the gap for a death on whose unknown time that depends
   */
  record End(long earliestMicros, long latestMicros, @Nullable Gap death) {}

  private final RunIndex run;
  private final WallLimits limits;
  private final Lives lives;

  Outages(RunIndex run, WallLimits limits) {
    this.run = run;
    this.limits = limits;
    lives = new Lives(run);
  }

  public boolean holdsWhileDown(List<Literal> part) {
    return limits.findsOutages() && part.stream().allMatch(Literal::negated);
  }

  public boolean holdsWhileDown(Intervals head) {
    return holdsWhileDown(head.literals());
  }

  /** For a part that does not hold after all events up to this time: whether a death starts it. */
  public boolean startsAtDeath(List<Literal> part, long through) {
    Timeline process = part.get(0).process();
    return holdsWhileDown(part)
        && process.hasEnded()
        && through == process.known()
        && !lives.of(process).isEmpty();
  }

  /**
   * Whether the head may have begun, on the wall clock, at another time than its starting event.
   */
  boolean mayStartSooner(Intervals head) {
    return holdsWhileDown(head) && (head.startsAtDeath() || beginsALife(head));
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
    return holdsWhileDown(head)
        && (head.isOpen()
            ? head.isSearchedWhole() && process.hasEnded()
            : process.breaks().isRestart(head.end()));
  }

  /** A history that may yet show another life of the head's name before it. */
  @Nullable Timeline unheardAtStart(Intervals head) {
    if (head.startsAtDeath() && !head.timeline().breaks().isUnborn(head.start())) {
      return null;
    }
    long born = head.timeline().wallAt(head.start());
    for (Timeline namesake : run.named(head.timeline().process())) {
      boolean behind = !head.isIndexed(namesake) && namesake.wallAt(0) <= born;
      if (namesake != head.timeline() && behind) {
        return namesake;
      }
    }
    return unheardBy(head.timeline(), born);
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

  /** Whether every host has shown which processes it had started by this time. */
  public boolean knowsEveryLifeBy(long wallMicros) {
    return lives.unheardBy(wallMicros) == null;
  }

  /** A host that holds an outage up by not answering the roll call, or nothing. */
  public String waitingFor() {
    return lives.waitingFor();
  }

  /** For a head that {@link #mayStartSooner}. A namesake in the same cut counts by itself. */
  Start startOf(Intervals head, List<? extends Intervals> cut) {
    List<Lived> ofName =
        lives.named(head.timeline().process()).sorted(Lived.BY_DEATH.reversed()).toList();
    Lived life = lifeOf(head);
    Start start = head.startsAtDeath() ? lastUpIn(life, head) : null;
    // Where it is too close to call whether two lives overlapped, it may begin with the later.
    Start unsure = null;
    while (start == null) {
      Lived before = predecessor(life, ofName);
      if (before == null) {
        start = new Start(life.born(), life.born(), true, null);
      } else if (ranBeside(before, life, head)
          || (before.process() != life.process() && isSeparate(before, life, head, cut))) {
        start = Start.at(life.born());
      } else {
        if (unsure == null && before.process() != life.process() && mayOverlap(before, life)) {
          unsure = new Start(life.born(), life.born(), false, before.unseenDeath());
        }
        start = lastUpIn(before, head);
        life = before;
      }
    }
    return unsure == null
        ? start
        : new Start(start.earliest(), unsure.latest(), false, unsure.death());
  }

  /** The last life that began by the head's start. */
  private Lived lifeOf(Intervals head) {
    return lives.of(head.timeline()).stream()
        .filter(lived -> lived.birth() <= head.start())
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  /** Of the lives that began before this one, the last to end. */
  private static @Nullable Lived predecessor(Lived life, List<Lived> lastToEndFirst) {
    return lastToEndFirst.stream()
        .filter(other -> Lived.BY_BIRTH.compare(other, life) < 0)
        .findFirst()
        .orElse(null);
  }

  /**
   * Whether a namesake lived beside an earlier life of the head's own. Going back through it could
   * put this head's start before that of an earlier one, and starts must rise along a history.
   */
  private boolean ranBeside(Lived namesake, Lived later, Intervals head) {
    return namesake.process() != head.timeline()
        && lives.of(head.timeline()).stream()
            .filter(own -> Lived.BY_BIRTH.compare(own, later) < 0)
            .anyMatch(own -> namesake.bornMicros() <= own.life().aliveMicros());
  }

  private boolean isSeparate(
      Lived before, Lived life, Intervals head, List<? extends Intervals> cut) {
    Timeline other = before.process();
    return before.life().aliveMicros() > life.born().latestOn(other, 0, run.clocks())
        || (other != head.timeline() && cut.stream().anyMatch(part -> part.timeline() == other));
  }

  private boolean mayOverlap(Lived before, Lived life) {
    return before.deadBy().micros() > life.born().earliestOn(before.process(), 0, run.clocks());
  }

  /** When a flag of the part was last up in that life, or may have been. Null if never. */
  private @Nullable Start lastUpIn(Lived lived, Intervals head) {
    Timeline process = lived.process();
    Breaks breaks = process.breaks();
    long end = lived.life().end();
    long fall = head.lastFall(process, lived.birth(), end);
    // A base keeps only the last changes of a flag, which may be those of a later life.
    boolean forgotten = process != head.timeline() && end <= limits.origin().floor(process);
    if (fall == end
        || forgotten
        || breaks.isInGap(end - 1)
        || head.literals().stream().anyMatch(term -> term.on(process).isHiddenAt(end - 1))) {
      Reading seen = lived.lastSeen();
      return new Start(seen, lived.deadBy(), false, lived.unseenDeath());
    }
    long since = Math.max(fall, breaks.lastSplit(end - 1));
    return since > lived.birth() ? Start.at(new Reading(process, process.wallAt(since))) : null;
  }

  /** For a head that {@link #outlastsItsLife}. */
  End endOf(Intervals head) {
    Timeline process = head.timeline();
    Lived own = lifeOf(head);
    Life life = own.life();
    Clocks clocks = run.clocks();
    long earliest = head.isOpen() ? NO_END : process.wallAt(head.end());
    long latest = earliest;
    Gap death = own.unseenDeath();
    for (Lived other : lives.named(process.process()).toList()) {
      if (other.process() == process) {
        continue;
      }
      // Of two that die at once, only one is down afterwards.
      long tie = Lived.BY_BIRTH.compare(other, own) > 0 ? 1 : 0;
      if (other.deadBy().latestOn(process, tie, clocks) > life.aliveMicros()) {
        earliest = Math.min(earliest, other.born().earliestOn(process, 0, clocks));
        death = death == null ? other.unseenDeath() : death;
      }
      if (other.lastSeen().earliestOn(process, tie, clocks) > life.deadByMicros()) {
        latest = Math.min(latest, other.born().latestOn(process, 0, clocks));
      }
    }
    return new End(
        Math.max(earliest, life.aliveMicros()), Math.max(latest, life.deadByMicros()), death);
  }

  Blackout blackout(LatestStart start, long countedMicros) {
    return Blackout.after(start, countedMicros, lives.all().toList(), run.clocks());
  }

  /** A gap for each process that turned out to have lived in a blackout, once that was trimmed. */
  List<Gap> trimmedBlackouts() {
    Origin origin = limits.origin();
    if (!limits.findsOutages() || origin.base().isEmpty()) {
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
    return unknown.stream()
        .filter(lived -> !lived.process().isScripted() && lived.bornMicros() < last)
        .filter(
            lived ->
                Blackout.liesBetween(
                    Math.max(first, lived.bornMicros()),
                    Math.min(last, lived.deadBy().micros()),
                    known))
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
    return lives
        .all()
        .filter(lived -> lived.deadBy().micros() >= needed.earliestOn(lived.process()))
        .max(Lived.BY_DEATH)
        .map(lived -> Lasted.unknown(lived.unseenDeath()))
        .orElse(Lasted.NO);
  }

  /** For a detection: when the head began, or {@code NO_WALL} if it held from the start. */
  public long startMicros(Intervals head, List<? extends Intervals> cut) {
    boolean untraceable = limits.origin().unknownFallsUntil() != null && !head.startsAtDeath();
    if (untraceable || !mayStartSooner(head)) {
      return head.start() == 0 ? HistoryFormat.NO_WALL : head.startWall();
    }
    Start start = startOf(head, cut);
    return start.opening() ? HistoryFormat.NO_WALL : start.latest().micros();
  }

  /** For a detection: until when a head that {@link #outlastsItsLife} is known to hold. */
  public long endMicros(Intervals head, List<? extends Intervals> cut) {
    long end = endOf(head).earliestMicros();
    if (end != NO_END) {
      return end;
    }
    LongStream deaths =
        cut.stream()
            .filter(Intervals::startsAtDeath)
            .mapToLong(dead -> lifeOf(dead).life().deadByMicros());
    return LongStream.concat(deaths, run.opened().stream().mapToLong(Timeline::lastAliveWall))
        .max()
        .orElseThrow();
  }
}
