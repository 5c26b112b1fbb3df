package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.causality.Patience;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.variables.Antichain;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Seeks, for each demand, its count of candidates, so that all may overlap.
 *
 * <p>The search tries the demands in order and the earliest candidate first, and strikes out
 * whatever a choice excludes. An {@link Antichain} bounds each demand, and meets the last one
 * outright. So one demand takes polynomial time, and the result is the least of the possible ones
 * in a fixed order.
 */
final class Selection {
  /** A span of the demand with this index. */
  record Candidate(int demand, Span span) {
    static final Comparator<Candidate> ORDER =
        Comparator.comparingInt(Candidate::demand).thenComparing(Candidate::span, Span.BY_START);

    boolean isOf(CandidateSources.Source source) {
      return demand == source.demand()
          && span.timeline == source.process()
          && span.lane == source.lane().id();
    }
  }

  /** A choice, and how many candidates had been struck out before it. */
  private record Decision(int candidate, int struck) {}

  private static final int NONE = -1;

  private final Shard shard;
  private final List<Candidate> candidates;
  private final List<Candidate> forced;

  /** For each demand: its count, how many it lacks, and how many candidates it has left. */
  private final int[] counts;

  private final int[] lacking;
  private final int[] left;
  private final int[] first;
  private final BitSet struck = new BitSet();
  private final IntArrayList trail = new IntArrayList();
  private final List<Decision> decisions = new ArrayList<>();

  /** The next candidate to compare with the latest choice, and the next demand to bound. */
  private int compared;

  private int bounded;
  private @Nullable Antichain bound;
  private boolean finished;
  private List<Candidate> result = List.of();

  /**
   * @param candidates by demand, and then in the order {@link Span#BY_START}
   * @param forced some of them, which any result must have
   */
  Selection(Shard shard, List<Demand> demands, List<Candidate> candidates, List<Candidate> forced) {
    this.shard = shard;
    this.candidates = candidates;
    this.forced = forced;
    counts = demands.stream().mapToInt(Demand::count).toArray();
    lacking = counts.clone();
    left = new int[counts.length];
    candidates.forEach(candidate -> left[candidate.demand]++);
    first = new int[counts.length + 1];
    for (int demand = 0; demand < counts.length; demand++) {
      first[demand + 1] = first[demand] + left[demand];
    }
    compared = candidates.size();
    shard.effort().spend((long) candidates.size() + counts.length);
  }

  /** Returns false if the effort ran out before it knew. */
  boolean advance() {
    while (!finished && !shard.effort().exhausted()) {
      shard.effort().spend(2);
      if (compared < candidates.size()) {
        compare(compared++);
      } else if (decisions.size() < forced.size()) {
        force(candidates.indexOf(forced.get(decisions.size())));
      } else if (bounded < counts.length) {
        bound(bounded);
      } else {
        branch();
      }
    }
    return finished;
  }

  /** Empty if there is none. */
  List<Candidate> result() {
    return result;
  }

  private void compare(int index) {
    Candidate other = candidates.get(index);
    if (struck.get(index) || lacking[other.demand] == 0) {
      return;
    }
    Span chosen = candidates.get(decisions.get(decisions.size() - 1).candidate).span;
    Patience patience = shard.handoffs().patience();
    patience.begin();
    boolean overlaps = chosen.mayOverlap(other.span, shard.handoffs());
    if (patience.ranOut()) {
      compared = index;
    } else if (!overlaps) {
      strike(index);
      if (left[other.demand] < lacking[other.demand]) {
        backtrack();
      }
    }
  }

  private void force(int index) {
    finished = index < 0 || struck.get(index) || lacking[candidates.get(index).demand] == 0;
    if (!finished) {
      choose(index);
    }
  }

  private void bound(int demand) {
    if (left[demand] < lacking[demand]) {
      backtrack();
    } else if (lacking[demand] <= 1) {
      bounded++;
    } else {
      Antichain search = bound == null ? antichainOf(demand) : bound;
      bound = search.advance() ? null : search;
      if (bound == null && !search.exists()) {
        backtrack();
      } else if (bound == null && IntStream.of(lacking).sum() == lacking[demand]) {
        succeed(search.members().stream().map(span -> new Candidate(demand, span)));
      } else if (bound == null) {
        bounded++;
      }
    }
  }

  private Antichain antichainOf(int demand) {
    shard.effort().spend((long) first[demand + 1] - first[demand]);
    List<Span> spans =
        IntStream.range(first[demand], first[demand + 1])
            .filter(index -> !struck.get(index))
            .mapToObj(index -> candidates.get(index).span)
            .toList();
    return new Antichain(spans, lacking[demand], shard);
  }

  /** A demand that has no choice goes first, which changes the work but not the result. */
  private void branch() {
    int next = NONE;
    for (int demand = counts.length - 1; demand >= 0; demand--) {
      if (lacking[demand] > 0 && (next == NONE || !hasNoChoice(next) || hasNoChoice(demand))) {
        next = demand;
      }
    }
    if (next == NONE) {
      succeed(Stream.empty());
    } else {
      choose(struck.nextClearBit(first[next]));
    }
  }

  private boolean hasNoChoice(int demand) {
    return counts[demand] == 1 && left[demand] == 1;
  }

  private void choose(int index) {
    strike(index);
    decisions.add(new Decision(index, trail.size()));
    lacking[candidates.get(index).demand]--;
    compared = 0;
    bounded = 0;
  }

  private void strike(int index) {
    struck.set(index);
    trail.addInt(index);
    left[candidates.get(index).demand]--;
  }

  /** Undoes the latest choice, whose candidate stays struck out. */
  private void backtrack() {
    finished = decisions.size() <= forced.size();
    if (finished) {
      return;
    }
    Decision last = decisions.remove(decisions.size() - 1);
    while (trail.size() > last.struck) {
      int index = trail.popInt();
      struck.clear(index);
      left[candidates.get(index).demand]++;
    }
    lacking[candidates.get(last.candidate).demand]++;
    compared = candidates.size();
    bounded = 0;
  }

  private void succeed(Stream<Candidate> rest) {
    Stream<Candidate> chosen = decisions.stream().map(each -> candidates.get(each.candidate));
    result = Stream.concat(chosen, rest).toList();
    finished = true;
  }
}
