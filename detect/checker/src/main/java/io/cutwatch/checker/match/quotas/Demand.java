package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.FlagValue;
import io.cutwatch.checker.match.pattern.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A requirement that so many of some processes must each have an interval in which these values
 * hold.
 *
 * @param holds if given, so many of these are needed, on any of the processes
 * @param byName processes that share a name count once
 */
record Demand(
    int count,
    List<Timeline> processes,
    List<FlagValue> values,
    @Nullable Lanes holds,
    boolean byName) {
  Demand(int count, List<Timeline> processes, List<FlagValue> values) {
    this(count, processes, values, null, false);
  }

  List<Literal> partOn(Timeline process) {
    return values.stream().map(value -> value.on(process)).toList();
  }
}
