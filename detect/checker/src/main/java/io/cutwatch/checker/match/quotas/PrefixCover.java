package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.variables.Join;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Links all intervals of one demand into chains, in a {@link Sweep}'s order. Up to where it needs
 * as many chains as the count, no start completes a match. That spares groups that never talk a
 * search through each other's whole past at each start.
 *
 * <p>It must begin with the first interval, so it spends only as much as searches have spent in
 * vain. It can thus at most double their work.
 */
final class PrefixCover {
  /** Searches first spend this part of a turn. The first intervals are mostly in the store. */
  private static final int PART_OF_A_TURN = 4;

  private final Shard shard;
  private final CandidateSources sources;
  private final int count;
  private final Iterator<CandidateSources.Source> unqueued;
  private final PriorityQueue<Sweep.Cursor> cursors =
      new PriorityQueue<>(Comparator.comparing(Sweep.Cursor::start));
  private final List<Span> tails = new ArrayList<>();
  private long credit;

  /** For the last demand, which has the largest count. */
  PrefixCover(Shard shard, CandidateSources sources) {
    this.shard = shard;
    this.sources = sources;
    credit = -shard.run().thresholds().turnEffort() / PART_OF_A_TURN;
    int demand = sources.demands().size() - 1;
    count = demand < 0 ? 0 : sources.demands().get(demand).count();
    unqueued = (count > 1 ? sources.of(demand) : List.<CandidateSources.Source>of()).iterator();
  }

  void earn(long effort) {
    credit += effort;
  }

  boolean rulesOut(Sweep.Start last) {
    Sweep.Cursor next = cursors.peek();
    return count > 1 && !unqueued.hasNext() && (next == null || last.compareTo(next.start()) < 0);
  }

  /** Does a little work, or returns false if it has none or cannot afford it. */
  boolean advance() {
    if (credit <= 0 || tails.size() >= count || (!unqueued.hasNext() && cursors.isEmpty())) {
      return false;
    }
    long before = shard.effort().total();
    if (unqueued.hasNext()) {
      CandidateSources.Source source = unqueued.next();
      queue(source, sources.intervals(source));
    } else {
      link(cursors.element());
    }
    credit -= shard.effort().total() - before;
    return true;
  }

  private void link(Sweep.Cursor next) {
    shard.effort().spend((long) Join.LOOKUP_EFFORT * (1 + tails.size()));
    Span span = sources.span(Span.UNNUMBERED, next.part());
    int chain = tails.size() - 1;
    while (chain >= 0 && !tails.get(chain).precedes(span, shard.handoffs())) {
      chain--;
    }
    if (chain >= 0) {
      tails.remove(chain);
    }
    tails.add(span);
    if (tails.size() < count) {
      cursors.remove();
      CandidateSources.pass(next.part());
      queue(next.start().source(), next.part());
    }
  }

  private void queue(CandidateSources.Source source, SeekableIntervals part) {
    if (part.findHead()) {
      cursors.add(new Sweep.Cursor(Sweep.Start.of(source, part), part));
    }
  }
}
