package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Lives.Lived;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Gap;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * For how long no process of a run was alive, from a start until so much other time had passed.
 * That is {@link #ENDLESS} if it never had.
 *
 * @param death the gap for the death that began it, if the moment of that death is unknown
 */
record Blackout(long leastMicros, long mostMicros, @Nullable Gap death) {
  /** Even from {@code NO_WALL}, it leads past every wall time. */
  private static final long ENDLESS = 2 * Clocks.FOREVER;

  /** A life on one clock. */
  private record Cover(long fromMicros, long toMicros) {}

  /** What is left of one history's lives. */
  private record Rest(Cover next, Iterator<Lived> later) {}

  /** The time in which none lived, and where that began. */
  private record Dark(long micros, long sinceMicros) {}

  /**
   * All is measured on one clock. Where the start is not exact on that, the most covers every place
   * at which it may lie, and the least only what follows them all.
   */
  static Blackout after(
      LatestStart start, long countedMicros, List<List<Lived>> lives, Clocks clocks) {
    Timeline clock = start.clock();
    Function<Lived, Cover> surely =
        life ->
            new Cover(
                life.born().latestOn(clock, 0, clocks),
                life.lastSeen().earliestOn(clock, 0, clocks));
    Moment late = start.atLatest();
    long width = late.latestOn(clock) - late.earliestOn(clock);
    long from = late.earliestOn(clock);
    long counted = countedMicros + width;
    LongFunction<Dark> longerBy = more -> measure(from, counted + more, lives, surely);
    long error =
        clock
            .ownView(clocks)
            .errorOfCount(from, more -> from + counted + more + longerBy.apply(more).micros);
    Dark most = longerBy.apply(error);
    if (most.micros == 0) {
      return new Blackout(0, 0, null);
    }
    Function<Lived, Cover> perhaps =
        life ->
            new Cover(
                life.born().earliestOn(clock, 0, clocks), life.deadBy().latestOn(clock, 0, clocks));
    Moment early = start.atEarliest();
    long shared = countedMicros - error - (early.latestOn(clock) - early.earliestOn(clock));
    Dark least = measure(early.latestOn(clock), shared, lives, perhaps);
    Gap death =
        lives.stream()
            .flatMap(own -> firstUnseenDeath(own, most.sinceMicros).stream())
            .min(Lived.BY_DEATH)
            .map(Lived::unseenDeath)
            .orElse(null);
    return new Blackout(least.micros, most.micros, death);
  }

  private static Optional<Lived> firstUnseenDeath(List<Lived> own, long afterMicros) {
    return own.get(0).process().isScripted()
        ? Optional.empty()
        : Lives.from(own, lived -> lived.deadBy().micros() > afterMicros).stream()
            .filter(lived -> lived.life().death() != null)
            .findFirst();
  }

  /** Whether, as far as these lives show, no process may have lived at some time in between. */
  static boolean liesBetween(long fromMicros, long toMicros, Collection<List<Lived>> lives) {
    Function<Lived, Cover> seen =
        lived -> new Cover(lived.bornMicros(), lived.life().aliveMicros());
    return measure(fromMicros, toMicros - fromMicros, lives, seen).micros > 0;
  }

  /** Merges the histories' lives, but only those that the count passes through. */
  private static Dark measure(
      long fromMicros,
      long countedMicros,
      Collection<List<Lived>> lives,
      Function<Lived, Cover> coverOf) {
    var queue = new PriorityQueue<Rest>(Comparator.comparingLong(rest -> rest.next.fromMicros));
    Consumer<Iterator<Lived>> offer =
        later -> {
          if (later.hasNext()) {
            queue.add(new Rest(coverOf.apply(later.next()), later));
          }
        };
    for (List<Lived> own : lives) {
      offer.accept(Lives.from(own, lived -> coverOf.apply(lived).toMicros > fromMicros).iterator());
    }
    long left = countedMicros;
    long now = fromMicros;
    long since = Long.MAX_VALUE;
    while (left > 0 && !queue.isEmpty()) {
      Cover life = queue.element().next;
      offer.accept(queue.remove().later);
      long from = Math.max(now, life.fromMicros);
      long alive = Math.min(left, life.toMicros - from);
      if (alive > 0) {
        since = from > now ? Math.min(since, now) : since;
        left -= alive;
        now = from + alive;
      }
    }
    long counted = countedMicros - left;
    return new Dark(left > 0 ? ENDLESS : now - fromMicros - counted, Math.min(since, now));
  }
}
