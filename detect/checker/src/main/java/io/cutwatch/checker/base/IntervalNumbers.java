package io.cutwatch.checker.base;

import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.KeyParts;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says how many intervals the parts of one watch had in a base's cut, so that numbering goes on.
 */
public final class IntervalNumbers {
  private final Base base;
  private final Condition condition;
  private final boolean counted;

  public IntervalNumbers(Base base, Condition condition) {
    this.base = base;
    this.condition = FlagsOnly.derived(condition.withoutOnce());
    counted = base.hasCounted(condition);
  }

  /**
   * How many of the part's intervals start in the cut, or at the start of the history. For a watch
   * that was added after a trim, or without the bindings of the part's keys, it is a lower bound.
   */
  public long startedInCut(long history, Set<GroundTerm> part, Map<String, String> bindings) {
    long fromStart = part.stream().allMatch(GroundTerm::negated) ? 1 : 0;
    Cutoff cutoff = base.cutoff(history);
    if (cutoff.position() == 0) {
      return fromStart;
    }
    Bound bound = bind(cutoff.process(), part, bindings);
    if (bound == null) {
      return fromStart + inPrelude(history, part);
    }
    boolean whole =
        counted || (base.hasWholeCounts() && base.tables(history).containsKey(bound.shape.text()));
    return fromStart
        + base.count(history, bound.shape, bound.keys)
        + (whole ? 0 : inPrelude(history, part));
  }

  /** Whether {@link #startedInCut} may be too low, since the part's keys once rested. */
  public boolean mayHaveForgotten(
      String process, Set<GroundTerm> part, Map<String, String> bindings) {
    Bound bound = base.hasForgottenCounts() ? bind(process, part, bindings) : null;
    return bound != null && base.mayHaveForgotten(bound.shape, bound.keys);
  }

  private record Bound(PartShape shape, List<String> keys) {}

  private @Nullable Bound bind(String process, Set<GroundTerm> part, Map<String, String> bindings) {
    for (PartShape shape : PartShape.of(condition, process)) {
      // No part has the key that a missing binding gives.
      List<String> keys =
          shape.variables().stream()
              .map(
                  key ->
                      KeyParts.textOf(
                          key, each -> bindings.getOrDefault(each.name(), PartShape.ANY)))
              .toList();
      if (part.equals(ground(shape, keys))) {
        return new Bound(shape, keys);
      }
    }
    return null;
  }

  private static Set<GroundTerm> ground(PartShape shape, List<String> keys) {
    return shape.slots().stream()
        .map(s -> new GroundTerm(s.negated(), s.flag().name(), s.flag().keyed(), s.keyIn(keys)))
        .collect(Collectors.toSet());
  }

  private long inPrelude(long history, Set<GroundTerm> part) {
    long[] started = {0};
    PreludeIntervals.count(
        base, history, List.of(PartShape.of(part)), (shape, keys, more) -> started[0] += more);
    return started[0];
  }
}
