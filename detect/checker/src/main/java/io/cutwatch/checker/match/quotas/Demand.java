package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.FlagValue;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.watch.Glob;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A requirement that so many of some processes must each have an interval in which these values
 * hold.
 *
 * @param among what the names of the processes match, unless the watch has their one name
 * @param holds if given, so many of these are needed, on any of the processes
 * @param byName processes that share a name count once
 */
record Demand(
    int count,
    List<Timeline> processes,
    List<FlagValue> values,
    @Nullable Glob among,
    @Nullable Lanes holds,
    boolean byName) {
  Demand(int count, List<Timeline> processes, List<FlagValue> values) {
    this(count, processes, values, null, null, false);
  }

  List<Literal> partOn(Timeline process) {
    return values.stream().map(value -> value.on(process)).toList();
  }
}
