package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Patience;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Span;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Seeks so many spans of which none precedes another. By Dilworth's theorem there are as many as it
 * takes chains to cover them all, so it links each span to a chain, in order of their starts, and
 * counts those that need a new one. That is bipartite matching by augmenting paths.
 *
 * <p>The result is the earliest such set in the shortest prefix of the spans that has one.
 */
public final class Antichain {
  private static final int NONE = -1;

  /** Where all overlap, one question about all starts spares a costly no for each pair. */
  private static final int REFUSALS_TO_ASK_ALL = 8;

  private static final int PRECEDES_NONE = -1;

  private final List<Span> spans;
  private final int size;
  private final Shard shard;

  /** The links of the chains. */
  private final int[] before;

  private final int[] after;

  /** The last span of each chain. */
  private final IntArrayList tails = new IntArrayList();

  /** Spans that precede one which failed to find a place. No later path can lead through them. */
  private final BitSet passed = new BitSet();

  /** Those that failed. */
  private final BitSet stuck = new BitSet();

  // The search for a place for the next span: who needs one, and who would take whose.
  private final IntArrayList seekers = new IntArrayList();
  private final IntArrayList visited = new IntArrayList();
  private final int[] takenBy;
  private int seeker;
  private int next;

  /** How often each span was found not to precede another. */
  private final int[] refusals;

  private @Nullable Cone past;

  /** The spans must be in the order {@link Span#BY_START}. */
  public Antichain(List<Span> spans, int size, Shard shard) {
    this.spans = spans;
    this.size = size;
    this.shard = shard;
    before = new int[spans.size()];
    after = new int[spans.size()];
    refusals = new int[spans.size()];
    takenBy = new int[spans.size()];
  }

  /** Returns false if the effort ran out before it knew. */
  public boolean advance() {
    while (!exists() && tails.size() + spans.size() - next >= size) {
      if (shard.effort().exhausted()) {
        return false;
      }
      if (seekers.isEmpty()) {
        before[next] = NONE;
        after[next] = NONE;
        seekers.addInt(next);
        seeker = 0;
      }
      Patience patience = shard.handoffs().patience();
      patience.begin();
      boolean found = seek(seekers.getInt(seeker));
      boolean asksAgain = patience.ranOut();
      if (found) {
        placed();
      } else if (!asksAgain && ++seeker == seekers.size()) {
        seekers.forEachOrderedInt(stuck::set);
        placed();
      }
    }
    return true;
  }

  private boolean seek(int span) {
    shard.effort().spend(1L + tails.size());
    for (int i = tails.size() - 1; i >= 0; i--) {
      if (precedes(tails.getInt(i), span)) {
        relink(tails.removeAt(i), span);
        visited.forEachOrderedInt(passed::clear);
        return true;
      }
    }
    shard.effort().spend(span);
    for (int other = passed.nextClearBit(0); other < span; other = passed.nextClearBit(other + 1)) {
      if (after[other] != NONE && precedes(other, span)) {
        passed.set(other);
        takenBy[other] = span;
        seekers.addInt(after[other]);
        visited.addInt(other);
      }
    }
    return false;
  }

  /** Puts the span after the tail, and hands each place that this frees to the one that asked. */
  private void relink(int tail, int span) {
    for (int place = tail, mover = span; place != NONE; ) {
      int freed = before[mover];
      before[mover] = place;
      after[place] = mover;
      place = freed;
      mover = freed == NONE ? NONE : takenBy[freed];
    }
  }

  private void placed() {
    tails.addInt(next++);
    seekers.clear();
    visited.clear();
  }

  private boolean precedes(int one, int other) {
    Span span = spans.get(one);
    if (refusals[one] == PRECEDES_NONE || span.end > spans.get(other).start) {
      return false;
    }
    boolean precedes = span.precedes(spans.get(other), shard.handoffs());
    if (!precedes
        && ++refusals[one] == shard.run().thresholds().cap(REFUSALS_TO_ASK_ALL)
        && !pastOfAll().reaches(span.timeline, span.end)
        && !shard.handoffs().patience().isOut()) {
      refusals[one] = PRECEDES_NONE;
    }
    return precedes;
  }

  private Cone pastOfAll() {
    if (past == null) {
      past = shard.handoffs().cones().create();
      for (Span each : spans) {
        past.add(each.timeline, each.start);
      }
    }
    return past;
  }

  public boolean exists() {
    return tails.size() >= size;
  }

  /** If the antichain {@link #exists}. */
  public List<Span> members() {
    return stuck.stream().filter(span -> !passed.get(span)).mapToObj(spans::get).toList();
  }
}
