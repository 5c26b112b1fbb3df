package io.cutwatch.checker.match.gauges;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Finding;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Obstacle;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.quotas.CandidateSources;
import io.cutwatch.checker.match.quotas.MatchPast;
import io.cutwatch.checker.match.quotas.Sweep;
import io.cutwatch.checker.match.variables.Join;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sweep of an instance that compares two processes. It stops at the first start that is the
 * last of a match. For each, it fixes one side's values in turn, so that the other side's intervals
 * can be sought by theirs, and leaves the rest to the elimination.
 */
final class PairSweep extends Sweep {
  private final Join.Context context;
  private final Pairing pairing;
  private final Elimination elimination;
  private final Instance instance;
  private final Binding binding;

  /** By the names of their processes, which settles the order of equal positions. */
  private final List<List<Literal>> literals;

  private final List<Timeline> processes;
  private final int left;
  private final int right;

  // Of the start that is being tried: its part, and where each part's intervals begin, for any
  // value and for the one that is fixed. No places means that it has yet to be begun.
  private SweepPosition position = SweepPosition.FIRST;
  private int current;
  private long[] places = {};
  private long[] reached = {};
  private List<ValuedIntervals> parts = List.of();

  /**
   * Some start was left undecided, since no more history is expected. Such a choice cannot precede
   * a match that the same history proves: that would have the same open head, and starts that ask
   * no less of it.
   */
  private boolean passedOver;

  private boolean isPremature;

  PairSweep(
      Join.Context context,
      Pairing pairing,
      Elimination elimination,
      Instance instance,
      Binding binding,
      CandidateSources sources,
      SweepPosition from) {
    super(sources, from, true);
    this.context = context;
    this.pairing = pairing;
    this.elimination = elimination;
    this.instance = instance;
    this.binding = binding;
    literals =
        instance.parts().stream()
            .sorted(Comparator.comparing(part -> part.get(0).process(), LeastBinding.BY_NAME))
            .toList();
    processes = literals.stream().map(part -> part.get(0).process()).toList();
    List<Atom> sides = context.pattern().pairedAtoms();
    left = processes.indexOf(binding.processOf(sides.get(Pairing.LEFT)));
    right = processes.indexOf(binding.processOf(sides.get(Pairing.RIGHT)));
  }

  @Override
  protected void tryAsLast(SeekableIntervals head) {
    // A match is judged by the histories as they are in that turn.
    parts = literals.stream().map(this::intervalsOf).toList();
    if (places.length == 0) {
      position = SweepPosition.of(head);
      current = processes.indexOf(head.timeline());
      places = parts.stream().mapToLong(part -> lastExcluded(part, head)).toArray();
      reached = places.clone();
    }
    int fixed = current == right ? right : left;
    long nextValue = limitParts(fixed);
    if (!eliminate()) {
      return;
    }
    if (nextValue == Breaks.NEVER) {
      places = new long[0];
      pass();
    } else {
      places[fixed] = nextValue;
      reached = places.clone();
    }
  }

  private ValuedIntervals intervalsOf(List<Literal> part) {
    long through = context.indexedThrough().applyAsLong(part.get(0).process());
    return new ValuedIntervals(context, pairing, part, through);
  }

  private long lastExcluded(ValuedIntervals part, Intervals last) {
    Timeline starter = last.timeline();
    Timeline other = part.timeline();
    long start = last.start();
    long wall = watch.limits().wallAt(starter, start);
    return other == starter
        ? start
        : part.lastChange(
            end ->
                watch.limits().excludesEnd(other, end, wall)
                    || watch.doubtGaps().hides(starter, start, other, end)
                    || watch
                        .handoffs()
                        .followsInTime(starter.number(), start, other.number(), end));
  }

  /** Returns the time of the fixed side's next value, or NEVER. */
  private long limitParts(int fixed) {
    for (int i = 0; i < places.length; i++) {
      int most = i <= current ? 0 : -1;
      parts.get(i).limit(places[i], head -> SweepPosition.of(head).compareTo(position) <= most);
    }
    long next = Breaks.NEVER;
    if (left != right && parts.stream().allMatch(Intervals::findHead)) {
      ValuedIntervals own = parts.get(fixed);
      long start = own.start();
      next = own.isOpen() ? next : own.end();
      parts
          .get(left + right - fixed)
          .keepOnly(pairing.sought(fixed == left ? Pairing.RIGHT : Pairing.LEFT, own.value()));
      own.limit(start, head -> head.start() <= start);
    }
    for (int i = 0; i < places.length; i++) {
      if (reached[i] > parts.get(i).from()) {
        parts.get(i).moveTo(reached[i]);
      }
    }
    return next;
  }

  /** Returns whether the fixed value is done with, and the sweep goes on. */
  private boolean eliminate() {
    if (!parts.stream().allMatch(Intervals::findHead)) {
      return true;
    }
    Timeline laggard = laggard();
    if (laggard != null) {
      isPremature = true;
      stop(laggard);
      return false;
    }
    Elimination.Outcome outcome = elimination.decide(parts);
    Arrays.setAll(reached, i -> parts.get(i).from());
    if (outcome == Elimination.Outcome.MATCHED && report()) {
      stop(null);
    }
    return outcome == Elimination.Outcome.STARVED
        || (outcome == Elimination.Outcome.UNDECIDED && passes(elimination.obstacle()));
  }

  private boolean passes(Obstacle obstacle) {
    if (obstacle.holdsUpASweep(this::isAllRead)) {
      stop(obstacle.awaited());
      return false;
    }
    if (obstacle.awaited() != null) {
      passedOver = true;
      leaveOpen();
    } else if (obstacle.isLostHistory()) {
      watch.skippedCandidate();
    }
    return true;
  }

  /** Reports the heads if it is time to. Returns false if the effort ran out first. */
  private boolean report() {
    // History that has come since may prove what was passed over.
    if ((passedOver && !isFresh()) || watch.shouldAwaitEnds(parts)) {
      return true;
    }
    Finding found = watch.find(instance, parts, MatchPast.ownLosses(watch, parts));
    if (found == null || found.proof().runsOutOfTime()) {
      return false;
    }
    if (!found.proof().isPremature()) {
      watch.report(found, LeastBinding.of(context.pattern(), instance, binding));
    }
    return true;
  }

  @Override
  protected String waitingFor() {
    return super.waitingFor() + (isPremature ? ", in case it has an earlier match" : "");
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
