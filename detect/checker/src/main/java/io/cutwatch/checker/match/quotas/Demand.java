package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.FlagValue;
import io.cutwatch.checker.match.pattern.Literal;
import java.util.List;

/**
 * A requirement that so many of some processes must each have an interval in which these values
 * hold.
 */
record Demand(int count, List<Timeline> processes, List<FlagValue> values) {
  List<Literal> partOn(Timeline process) {
    return values.stream().map(value -> value.on(process)).toList();
  }
}
