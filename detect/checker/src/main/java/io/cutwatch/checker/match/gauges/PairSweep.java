package io.cutwatch.checker.match.gauges;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Obstacle;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.variables.Join;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the match to report for one instance that compares two processes. Several matches may each
 * be preceded by no other. So it takes the instance's starts in one order, that of a {@link
 * SweepPosition}, and stops at the first that is the last start of a match.
 */
final class PairSweep {
  enum Outcome {
    /** No start is left. */
    NONE,
    MATCHED,
    /** More history must come before the present start can be decided. */
    UNDECIDED,
    /** A process may yet show a match that comes first. A gap waits for that as a match does. */
    PREMATURE,
    INTERRUPTED
  }

  private final WatchContext watch;
  private final Pairing pairing;
  private final Elimination elimination;

  /** By the names of their processes, which settles the order of equal positions. */
  private final List<ValuedIntervals> parts = new ArrayList<>();

  /** For each part, its next start. */
  private final List<ValuedIntervals> cursors = new ArrayList<>();

  private final int left;
  private final int right;
  private SweepPosition position = SweepPosition.FIRST;
  private int current;
  private @Nullable SweepPosition passedOver;
  private @Nullable Timeline awaited;

  PairSweep(
      Join.Context context,
      Pairing pairing,
      Elimination elimination,
      Instance instance,
      List<Literal> sides) {
    watch = context.watch();
    this.pairing = pairing;
    this.elimination = elimination;
    List<List<Literal>> sorted = new ArrayList<>(instance.parts());
    sorted.sort(Comparator.comparing(part -> part.get(0).process(), LeastBinding.BY_NAME));
    for (List<Literal> part : sorted) {
      parts.add(new ValuedIntervals(context, pairing, part, sides));
      cursors.add(new ValuedIntervals(context, pairing, part, sides));
    }
    List<Timeline> processes = parts.stream().map(Intervals::timeline).toList();
    left = processes.indexOf(sides.get(Pairing.LEFT).process());
    right = processes.indexOf(sides.get(Pairing.RIGHT).process());
  }

  /** After MATCHED, their heads are the match. */
  List<ValuedIntervals> parts() {
    return parts;
  }

  /** Where it stopped, unless the outcome was NONE. */
  SweepPosition position() {
    return position;
  }

  /**
   * The first start that was left undecided, since no more history is expected. Such a choice
   * cannot precede a match that the same history proves: that would have the same open head, and
   * starts that ask no less of it.
   */
  @Nullable SweepPosition passedOver() {
    return passedOver;
  }

  /** After UNDECIDED or PREMATURE, a history that would help. */
  @Nullable Timeline awaited() {
    return awaited;
  }

  /** It gets beyond this position, however little effort is left. */
  Outcome from(SweepPosition first) {
    for (ValuedIntervals cursor : cursors) {
      cursor.limit(
          cursor.lastChange(time -> SweepPosition.of(cursor.timeline(), time).isBefore(first)),
          any -> true);
      while (cursor.findHead() && SweepPosition.of(cursor).isBefore(first)) {
        cursor.pass();
      }
    }
    for (SweepPosition tried = null; moveOn(); tried = position) {
      if (tried != null && tried.isBefore(position) && watch.shard().effort().exhausted()) {
        return Outcome.INTERRUPTED;
      }
      Outcome outcome = tryAsLast();
      if (outcome != Outcome.NONE) {
        return outcome;
      }
      cursors.get(current).pass();
    }
    return Outcome.NONE;
  }

  /** As {@link #from}, but never INTERRUPTED. */
  Outcome atOnceFrom(SweepPosition first) {
    Outcome outcome = from(first);
    while (outcome == Outcome.INTERRUPTED) {
      outcome = from(position);
    }
    return outcome;
  }

  private boolean moveOn() {
    SweepPosition least = null;
    for (int i = 0; i < cursors.size(); i++) {
      SweepPosition own = cursors.get(i).findHead() ? SweepPosition.of(cursors.get(i)) : null;
      if (own != null && (least == null || own.isBefore(least))) {
        least = own;
        position = own;
        current = i;
      }
    }
    return least != null;
  }

  /** One side's value is fixed, so that the other side's intervals can be sought by theirs. */
  private Outcome tryAsLast() {
    long[] places = IntStream.range(0, parts.size()).mapToLong(this::lastExcluded).toArray();
    limitAll(places);
    if (left == right) {
      return eliminate();
    }
    int fixed = current == right ? right : left;
    ValuedIntervals own = parts.get(fixed);
    while (parts.stream().allMatch(Intervals::findHead)) {
      long start = own.start();
      long next = own.isOpen() ? Breaks.NEVER : own.end();
      parts
          .get(left + right - fixed)
          .keepOnly(pairing.sought(fixed == left ? Pairing.RIGHT : Pairing.LEFT, own.value()));
      own.limit(start, head -> head.start() <= start);
      Outcome outcome = eliminate();
      if (outcome != Outcome.NONE || next == Breaks.NEVER) {
        return outcome;
      }
      places[fixed] = next;
      limitAll(places);
    }
    return Outcome.NONE;
  }

  private long lastExcluded(int part) {
    Timeline starter = cursors.get(current).timeline();
    long start = cursors.get(current).start();
    if (part == current) {
      return start;
    }
    long wall = watch.limits().wallAt(starter, start);
    Timeline other = parts.get(part).timeline();
    return parts
        .get(part)
        .lastChange(
            end ->
                watch.limits().excludesEnd(other, end, wall)
                    || watch.doubtGaps().hides(starter, start, other, end)
                    || watch.handoffs().follows(starter, start, other, end));
  }

  private void limitAll(long[] places) {
    SweepPosition last = position;
    for (int i = 0; i < places.length; i++) {
      int most = i <= current ? 0 : -1;
      parts.get(i).limit(places[i], head -> SweepPosition.of(head).compareTo(last) <= most);
    }
  }

  private Outcome eliminate() {
    awaited = parts.stream().allMatch(Intervals::findHead) ? laggard() : null;
    if (awaited != null) {
      return Outcome.PREMATURE;
    }
    Elimination.Outcome outcome = Elimination.Outcome.INTERRUPTED;
    while (outcome == Elimination.Outcome.INTERRUPTED) {
      outcome =
          parts.stream().allMatch(Intervals::findHead)
              ? elimination.decide(parts)
              : Elimination.Outcome.STARVED;
    }
    if (outcome != Elimination.Outcome.UNDECIDED) {
      return outcome == Elimination.Outcome.MATCHED ? Outcome.MATCHED : Outcome.NONE;
    }
    Obstacle obstacle = elimination.obstacle();
    awaited = obstacle.awaited();
    if (obstacle.holdsUpASweep(this::isAllRead)) {
      return Outcome.UNDECIDED;
    }
    if (awaited != null) {
      passedOver = SweepPosition.earlier(passedOver, position);
    } else if (obstacle.isLostHistory()) {
      watch.skippedCandidate();
    }
    return Outcome.NONE;
  }

  /**
   * A process that may yet show a start before the present one, or null. In a breach, a clock may
   * take any time to get there, so only what is stored is waited for.
   */
  private @Nullable Timeline laggard() {
    long wall = position.wall();
    boolean awaitsOthers =
        watch.run().clocks().breachesIn(wall, wall).isEmpty() && !isAllRead(wall);
    return parts.stream()
        .filter(
            part ->
                seemsLostTooSoon(part.timeline(), wall)
                    || (awaitsOthers && part != parts.get(current) && !isKnownThrough(part, wall)))
        .map(Intervals::timeline)
        .findFirst()
        .orElse(null);
  }

  /** A detection would name its tail as lost by this time, though the stores have more of it. */
  private static boolean seemsLostTooSoon(Timeline process, long wall) {
    return process.latestWall() <= wall && process.lossCause() != null && !process.isSpent();
  }

  private static boolean isKnownThrough(Intervals part, long wall) {
    Timeline process = part.timeline();
    return part.isSearchedWhole()
        ? process.isSpent()
            || (process.isScripted() ? process.latestWall() : process.lastLookWall()) > wall
        : process.wallAt(part.through()) > wall;
  }

  private boolean isAllRead(long wall) {
    return watch.run().listsCover(wall) && parts.stream().allMatch(Intervals::isSearchedWhole);
  }
}
