package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Lifetimes;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Clocks.Distance;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How much of each history may be trimmed, as far as one watch is concerned: at most, all that has
 * been read.
 */
public final class TrimBounds {
  /** No history has this id, under which a base keeps the time of the sweep itself. */
  static final long WHOLE_SWEEP = 1L << 48;

  /** How far each part of the watch has got with one cast. */
  private record Progress(
      List<ToLongFunction<Timeline>> parts,
      Function<ToLongFunction<Timeline>, CommonPast> search) {}

  private final Map<List<Atom>, Progress> byCast = new LinkedHashMap<>();

  private final Queue<CommonPast> searches = new ArrayDeque<>();
  private final Pivots pivots;
  private final RunIndex run;
  private final Origin origin;
  private final String watch;
  private final long goneAfterMicros;
  private final long[] through;
  private final BitSet kept = new BitSet();
  private final BitSet leftOut = new BitSet();
  private final Map<Long, Long> swept = new HashMap<>();
  private Needs.@Nullable Hold oldest;

  /** A process that has been known to be dead for {@code goneAfterMicros} is not expected back. */
  public TrimBounds(
      RunIndex run, Origin origin, String watch, long goneAfterMicros, Pivots pivots) {
    this.pivots = pivots;
    this.run = run;
    this.origin = origin;
    this.watch = watch;
    this.goneAfterMicros = goneAfterMicros;
    through = run.all().stream().mapToLong(Timeline::known).toArray();
  }

  Pivots pivots() {
    return pivots;
  }

  /** Has one search made for all parts that have these atoms, from the least that any has seen. */
  public void searchLater(
      List<Atom> atoms,
      ToLongFunction<Timeline> seen,
      Function<ToLongFunction<Timeline>, CommonPast> search) {
    byCast.computeIfAbsent(atoms, first -> new Progress(new ArrayList<>(), search)).parts.add(seen);
  }

  /** Call once each part has been asked, and before the next step. */
  public void beginCommonPasts() {
    for (Progress each : byCast.values()) {
      searches.add(
          each.search.apply(
              process ->
                  each.parts.stream()
                      .mapToLong(part -> part.applyAsLong(process))
                      .min()
                      .orElseThrow()));
    }
  }

  /** Returns whether a search is left. Until none is, {@link #through} may be too late. */
  public boolean searchSome() {
    if (!searches.isEmpty() && !searches.element().advance()) {
      searches.remove();
    }
    return !searches.isEmpty();
  }

  /** Whether nothing is kept for its sake. Should it return, it is one of the {@link Strangers}. */
  boolean isGone(Timeline process) {
    return process.isSpent()
        || (process.hasEnded()
            && (process.endedForMicros() >= goneAfterMicros || origin.wasGone(process)));
  }

  /** Nothing is kept for its sake, and so it stays a stranger, as if it had yet to appear. */
  void leaveOut(Timeline process) {
    leftOut.set(process.number());
  }

  boolean leavesOut(Timeline process) {
    return leftOut.get(process.number());
  }

  /** The watch needs the records after this time, since they may match an interval on another. */
  void keepFor(@Nullable Timeline other, Timeline process, long time) {
    keep(
        process,
        time,
        () ->
            other == null
                ? "it has yet to get past " + process.describe()
                : "an interval on " + process.describe() + " may yet match on " + other.describe());
  }

  /**
   * Keeps all that one instance has yet to drop, unless it waits for a process that is gone.
   *
   * @param other what the instance waits for, if that is known
   */
  public <T extends Intervals> void keepHeads(
      List<T> parts, Predicate<T> hasHead, WatchContext context, @Nullable Timeline other) {
    var lifetimes = new Lifetimes(context);
    List<Intervals> exhausted = lifetimes.exhausted(parts);
    for (T part : parts) {
      boolean lacking = !hasHead.test(part) || exhausted.contains(part);
      if (lacking && part.isSearchedWhole() && isGone(part.timeline())) {
        return;
      }
    }
    if (parts.stream().allMatch(hasHead) && lifetimes.needReceives(parts)) {
      keepAll("it has yet to judge what a process heard before it died");
    }
    if (parts.stream().allMatch(hasHead) && exhausted.isEmpty()) {
      for (T part : parts) {
        context
            .outages()
            .forEachEndingRaise(part, (namesake, time) -> keepFor(other, namesake, time - 1));
      }
    }
    for (T part : parts) {
      boolean closed = hasHead.test(part) && !part.isOpen();
      keepFor(closed ? other : null, part.timeline(), closed ? part.end() - 1 : part.through());
    }
  }

  /**
   * A process that heard of an event was alive then, but a base keeps no receives. So the cut must
   * not pass the moment at which any of these was last seen alive, in case it died just after. Call
   * this once all else has been kept.
   *
   * @param undecidedFromWall no start that the watch has yet to try is earlier, or NO_WALL
   */
  public void keepSignsOfLife(List<Timeline> parties, WallLimits limits, long undecidedFromWall) {
    ToLongFunction<Timeline> lastSeen = party -> lastSeen(party, limits, undecidedFromWall);
    Timeline unseen =
        parties.stream()
            .filter(party -> !party.isScripted() && !isGone(party))
            .min(Comparator.comparingLong(lastSeen))
            .orElse(null);
    long seen =
        unseen == null
            ? Long.MAX_VALUE
            : run.clocks().earliest(lastSeen.applyAsLong(unseen), 0, Distance.APART);
    if (unseen == null
        || !(limits.hasSlack() || limits.whileAlive() || limits.mayBeBeforeSince(seen))) {
      return;
    }
    // In a breach that moment is known only to be after its start, however long it lasts.
    boolean inBreach = seen < lastSeen.applyAsLong(unseen) - run.clocks().toleranceMicros();
    Map<Timeline, Long> heard = inBreach ? heardByAll(parties) : Map.of();
    for (Timeline party : parties) {
      keepFor(unseen, party, Math.max(lastTimeBy(party, seen), heard.getOrDefault(party, 0L) - 1));
    }
  }

  /**
   * By party, a time of which all that are not gone had heard before what they must keep. If that
   * is kept, so are the receives that tell of it, and no earlier sign of life adds anything.
   */
  private Map<Timeline, Long> heardByAll(List<Timeline> parties) {
    List<Timeline> living = parties.stream().filter(party -> !isGone(party)).toList();
    Timeline pivot = pivots.among(living);
    Cone past = origin.handoffs().cones().create();
    long point = through(pivot);
    for (int i = 0; i < living.size() && point > 0; i++) {
      Timeline party = living.get(i);
      point =
          Math.min(point, pivots.heard(pivot, origin.floor(pivot), party, through(party), past));
    }
    past.clear();
    past.add(pivot, point);
    Map<Timeline, Long> heard = new HashMap<>();
    for (Timeline party : parties) {
      heard.put(
          party,
          isGone(party)
              ? Long.MAX_VALUE
              : pivots.lateTimeIn(past, party, origin.floor(party), point));
    }
    return heard;
  }

  /**
   * Before the first end of a life that is still kept. A restart does not bring back a life that no
   * start has been able to match for as long as it takes to give a process up.
   */
  private long lastSeen(Timeline process, WallLimits limits, long undecidedFromWall) {
    long time = through(process);
    while (process.breaks().nextRestart(time) != Breaks.NEVER
        && undecidedFromWall > goneAfterMicros
        && limits.isPast(
            limits.deadlineOfLife(process, time), undecidedFromWall - goneAfterMicros)) {
      time = process.breaks().nextRestart(time);
    }
    long split = process.breaks().nextSplit(time);
    return split == Breaks.NEVER ? process.lastAliveWall() : process.lastAliveBefore(split);
  }

  private long lastTimeBy(Timeline process, long wall) {
    long high = through(process);
    long low = Math.min(high, origin.floor(process));
    for (long probe = high; low < high; probe = (low + high + 1) >>> 1) {
      if (process.wallAt(probe) <= wall) {
        low = probe;
      } else {
        high = probe - 1;
      }
    }
    return low;
  }

  /**
   * For CYCLE: all arcs that start before this wall time were decided, as far as they were seen.
   */
  public void noteSwept(long wall) {
    noteSwept(WHOLE_SWEEP, wall);
    for (Timeline process : origin.participants().admitted()) {
      noteSwept(process.history(), Math.min(wall, process.lastSeenWall()));
    }
  }

  /** A base stores no negative time. */
  private void noteSwept(long history, long wall) {
    long until = Math.max(origin.sweptUntil(history), wall);
    if (until > 0) {
      swept.put(history, until);
    }
  }

  Map<Long, Long> swept() {
    return swept;
  }

  public void keepAll(String reason) {
    run.opened().forEach(p -> keep(p, origin.floor(p), () -> reason));
  }

  /** The watch needs the records after this time. */
  public void keep(Timeline process, long time, Supplier<String> reason) {
    if (time >= through[process.number()]) {
      return;
    }
    through[process.number()] = time;
    kept.set(process.number());
    long wall = process.wallAt(Math.max(time, origin.floor(process)) + 1);
    // The little that an ended process has left is not worth a mention.
    if (wall != HistoryFormat.NO_WALL
        && !process.hasEnded()
        && (oldest == null || wall < oldest.sinceMicros())) {
      oldest = new Needs.Hold("watch " + watch + ": " + reason.get(), wall);
    }
  }

  /** The processes of which the watch needs anything that has been read. */
  public List<Timeline> kept() {
    return kept.stream().mapToObj(run::numbered).toList();
  }

  public long through(Timeline process) {
    return process.number() < through.length ? through[process.number()] : 0;
  }

  public Needs.@Nullable Hold oldestHold() {
    return oldest;
  }
}
