package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Upheavals;
import java.util.List;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2LongHashMap;

/** The ends of histories that a matcher has taken. After a load, each is taken again. */
final class TakenDeaths {
  /** By timeline: the time of the last. */
  private final Long2LongHashMap taken = new Long2LongHashMap(-1);

  private final Upheavals.Agenda agenda;

  TakenDeaths(RunIndex run) {
    agenda = run.upheavals().agenda(this::isNew);
  }

  void take(Timeline process) {
    taken.put(process.number(), process.known());
  }

  /** Those of which the matcher has all the changes. */
  List<Timeline> untaken(ToLongFunction<Timeline> through) {
    return agenda.due().stream()
        .filter(process -> through.applyAsLong(process) == process.known())
        .toList();
  }

  private boolean isNew(Timeline process) {
    return process.hasEnded() && taken.get(process.number()) < process.known();
  }
}
