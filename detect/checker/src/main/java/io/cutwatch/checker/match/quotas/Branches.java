package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.match.elimination.Span;
import io.cutwatch.checker.match.quotas.Selection.Candidate;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a {@link Scope} whose candidates do not fit in the heap, by forcing each of them in turn.
 * It holds one for each source. The turns follow the order in which a search of the whole would
 * prefer its results, so the first match is the same.
 */
final class Branches {
  private record Head(Candidate candidate, CandidateCursor cursor) {}

  private final LastStartSearch.Goal goal;
  private final Scope scope;
  private final boolean needsEarlier;
  private final boolean isLastDemand;
  private final Iterator<CandidateSources.Source> unread;
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(Comparator.comparing(Head::candidate, Candidate.ORDER));
  private @Nullable CandidateCursor reading;

  Branches(LastStartSearch.Goal goal, Scope scope) {
    this.goal = goal;
    this.scope = scope;
    needsEarlier = !goal.isBeatenBy(scope.forced());
    List<Demand> demands = goal.sources().demands();
    List<Integer> lacking =
        IntStream.range(0, demands.size())
            .filter(demand -> scope.count(demand) < demands.get(demand).count())
            .boxed()
            .toList();
    isLastDemand = lacking.size() == 1;
    unread =
        (needsEarlier ? lacking : lacking.subList(0, 1))
            .stream()
                .flatMap(demand -> goal.sources().of(demand).stream())
                .filter(source -> !scope.has(source))
                .toList()
                .iterator();
  }

  boolean isDone() {
    return reading == null && !unread.hasNext() && heads.isEmpty();
  }

  /** Does a little work, and returns the next branch if it has come to that. */
  @Nullable Scope next() {
    if (reading != null) {
      read(reading);
      return null;
    }
    if (unread.hasNext()) {
      reading = new CandidateCursor(goal, scope, unread.next());
      return null;
    }
    Head head = heads.remove();
    reading = head.cursor;
    if (needsEarlier) {
      return goal.isBeatenBy(List.of(head.candidate)) ? scope.with(head.candidate) : null;
    }
    // An antichain, which meets the last demand, prefers the set that is complete soonest.
    return isLastDemand ? scope.endingWith(head.candidate) : scope.beginningWith(head.candidate);
  }

  private void read(CandidateCursor cursor) {
    Candidate found = cursor.next(Span.UNNUMBERED);
    if (found != null) {
      heads.add(new Head(found, cursor));
    }
    reading = found != null || cursor.isDone() ? null : cursor;
  }
}
