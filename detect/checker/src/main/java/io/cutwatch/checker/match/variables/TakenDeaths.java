package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.List;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2LongHashMap;

/** The ends of histories that a matcher has taken. After a load, each is taken again. */
final class TakenDeaths {
  /** By timeline: the time of the last. */
  private final Long2LongHashMap taken = new Long2LongHashMap(-1);

  // A turn asks several times, and most of a long run's processes have ended.
  private List<Timeline> recent = List.of();
  private long version = -1;

  void take(Timeline process) {
    taken.put(process.number(), process.known());
  }

  /** Those of which the matcher has all the changes. */
  List<Timeline> untaken(RunIndex run, ToLongFunction<Timeline> through) {
    if (version != run.version()) {
      version = run.version();
      recent = run.opened().stream().filter(this::isNew).toList();
    }
    return recent.stream()
        .filter(process -> isNew(process) && through.applyAsLong(process) == process.known())
        .toList();
  }

  private boolean isNew(Timeline process) {
    return process.hasEnded() && taken.get(process.number()) < process.known();
  }
}
