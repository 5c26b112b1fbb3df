package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Lives.Lived;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Clocks;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * In {@link Outages}, a name has a flag while any living process of that name has it. One interval
 * stands for each stretch in which the name has none: that of the process which had one last or,
 * before any had, which opened first. A namesake's raise ends it. The name's other intervals are
 * <em>void</em>.
 */
final class Namesakes {
  /** Of a search through one namesake's history. */
  private static final int SEARCH_EFFORT = 200;

  /** From this time on, a namesake has a flag up, or may have one in history that is lost. */
  record Raise(Timeline process, long time, long micros) {
    /** Before any moment that an interval could need to last until. */
    static final long VOID = Long.MIN_VALUE;

    boolean isVoiding() {
      return micros == VOID;
    }
  }

  private final RunIndex run;
  private final Effort effort;
  private final Origin origin;
  private final Lives lives;

  Namesakes(Shard shard, Origin origin, Lives lives) {
    run = shard.run();
    effort = shard.effort();
    this.origin = origin;
    this.lives = lives;
  }

  private List<Timeline> of(Intervals head) {
    List<Timeline> named = run.named(head.timeline().process());
    effort.spend(named.size() - 1L);
    return named.size() == 1
        ? List.of()
        : named.stream().filter(each -> each != head.timeline()).toList();
  }

  /** By clocks that differ, a namesake that seems to have let go sooner may have been the last. */
  Start widen(Start own, Intervals head) {
    Reading latest = own.latest();
    long micros = latest.micros();
    for (Timeline namesake : own.opening() ? List.<Timeline>of() : of(head)) {
      long from = latest.earliestOn(namesake, 0, run.clocks());
      Raise raise = from < latest.micros() ? firstRaise(head, namesake, from) : null;
      if (raise != null && raise.micros <= latest.micros()) {
        micros =
            Math.max(
                micros,
                new Reading(namesake, latest.micros()).latestOn(head.timeline(), 0, run.clocks()));
      }
    }
    return new Start(
        own.earliest(), new Reading(head.timeline(), micros), own.opening(), own.death());
  }

  /**
   * For a head whose process has never had a flag up: by when the lost namesakes were dead, if the
   * head stands for the time since. That falls to the first of the others that had raised none by
   * then, but not to the name's very first, which stands for the time before any raise.
   */
  OptionalLong killingBefore(Intervals head) {
    String name = head.timeline().process();
    return lives.killings(name).filter(deadBy -> heirOf(deadBy, head) == head.timeline()).max();
  }

  private @Nullable Timeline heirOf(long deadByMicros, Intervals head) {
    List<Lived> firsts =
        run.named(head.timeline().process()).stream()
            .flatMap(each -> lives.of(each).stream().limit(1))
            .sorted(Lived.BY_BIRTH)
            .toList();
    return firsts.stream()
        .skip(firsts.get(0).bornMicros() < deadByMicros ? 1 : 0)
        .map(Lived::process)
        .filter(each -> !lives.wasKilledBy(each, deadByMicros))
        .filter(each -> !hadRaisedBy(deadByMicros, each, head))
        .findFirst()
        .orElse(null);
  }

  private boolean hadRaisedBy(long wallMicros, Timeline process, Intervals head) {
    // Its own process's raise would have ended the head too soon to matter.
    if (process == head.timeline() || process.wallAt(0) >= wallMicros) {
      return false;
    }
    Raise raise = firstRaise(head, process, HistoryFormat.NO_WALL);
    return raise != null && raise.micros < wallMicros;
  }

  /** What ends a head that held from its process's opening. */
  List<Raise> raisesEver(Intervals head) {
    Lived own = lives.of(head.timeline()).get(0);
    boolean isFirst =
        of(head).stream()
            .map(lives::of)
            .allMatch(other -> other.isEmpty() || Lived.BY_BIRTH.compare(own, other.get(0)) < 0);
    return isFirst
        ? raisesAfter(head, HistoryFormat.NO_WALL)
        : List.of(new Raise(head.timeline(), head.start(), Raise.VOID));
  }

  /** What ends a head that began at this wall time: the first raise of each namesake. */
  List<Raise> raisesAfter(Intervals head, long startMicros) {
    List<Raise> raises = new ArrayList<>();
    for (Timeline namesake : of(head)) {
      // Of two that let go at once, only one was the last.
      long tie = namesake.history() < head.timeline().history() ? 1 : 0;
      Raise raise =
          opensAfterAny(namesake, raises) ? null : firstRaise(head, namesake, startMicros + tie);
      if (raise != null && raise.isVoiding()) {
        return List.of(raise);
      } else if (raise != null) {
        raises.add(raise);
      }
    }
    return raises;
  }

  private boolean opensAfterAny(Timeline namesake, List<Raise> raises) {
    return raises.stream()
        .anyMatch(
            raise ->
                namesake.wallAt(0)
                    > new Reading(raise.process, raise.micros).latestOn(namesake, 0, run.clocks()));
  }

  /** The first that is known to have lasted until this wall time, or longer. */
  private @Nullable Raise firstRaise(Intervals head, Timeline namesake, long fromMicros) {
    if (isOverBefore(lives.at(namesake, namesake.known()), fromMicros)) {
      return null;
    }
    effort.spend(SEARCH_EFFORT);
    long before = Times.lastBefore(namesake, fromMicros);
    Lived lived = lives.at(namesake, before);
    if (lived != null && !lived.life().isOver() && lived.life().aliveMicros() < fromMicros) {
      return null;
    }
    long from =
        lived != null && isOverBefore(lived, fromMicros)
            ? Math.max(before, lived.life().end())
            : before;
    long time = Math.min(head.firstUpOn(namesake, from), firstUnknown(head, namesake, from));
    if (time > head.throughOn(namesake)) {
      return null;
    }
    // A base keeps only a flag's last raise. What an earlier one ended was judged before the trim.
    if (time == before || time <= origin.floor(namesake)) {
      return new Raise(namesake, time, Raise.VOID);
    }
    return new Raise(
        namesake, time, namesake.wallAt(namesake.breaks().isBelated(time) ? time - 1 : time));
  }

  private static boolean isOverBefore(@Nullable Lived lived, long wallMicros) {
    return lived == null || (lived.life().isOver() && lived.deadBy().micros() < wallMicros);
  }

  private static long firstUnknown(Intervals head, Timeline namesake, long time) {
    Breaks breaks = namesake.breaks();
    boolean unknown =
        (breaks.isInGap(time) && !breaks.isUnborn(time))
            || head.literals().stream().anyMatch(term -> term.on(namesake).isHiddenAt(time));
    return unknown ? time : breaks.nextHole(time);
  }

  /** Whether every raise that a known namesake made before this moment has been taken. */
  Lasted areKnownUntil(Intervals head, long startMicros, Moment needed, long ownEndMicros) {
    Clocks clocks = run.clocks();
    Lasted known = Lasted.YES;
    for (Timeline namesake : of(head)) {
      if (lives.wasKilledBy(namesake, startMicros)) {
        continue;
      }
      long until =
          Math.min(
              needed.latestOn(namesake),
              new Reading(head.timeline(), ownEndMicros).latestOn(namesake, 0, clocks));
      long through = head.throughOn(namesake);
      // A prelude keeps only the last raise, however early the first one was.
      boolean inPrelude = through < origin.floor(namesake);
      if (through < namesake.known() && (inPrelude || namesake.wallAt(through) < until)) {
        return Lasted.awaiting(namesake);
      }
      if (inPrelude || (!namesake.hasEnded() && namesake.lastAliveWall() < until)) {
        known =
            known.and(
                namesake.isSpent()
                    ? Lasted.unknown(null)
                    : Lasted.awaiting(new Reading(namesake, until)));
      }
    }
    return known;
  }
}
