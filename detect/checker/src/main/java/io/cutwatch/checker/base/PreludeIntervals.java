package io.cutwatch.checker.base;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.history.HistoryDecoder;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Counts the intervals of parts that a base has not counted, from a prelude. The count is never too
 * high, and is exact if the prelude has all changes of the part's flags, or if the part is one flag
 * with no key.
 */
final class PreludeIntervals {
  private PreludeIntervals() {}

  /** With no gap in the history, each change that made a lone term hold started an interval. */
  static boolean isExact(Base base, long history, PartShape shape) {
    return shape.slots().size() == 1
        && !shape.slots().get(0).flag().keyed()
        && !hasGauges(shape)
        && base.firstHolds(history) != null;
  }

  private static boolean hasGauges(PartShape shape) {
    return shape.slots().stream().anyMatch(slot -> DerivedFlag.isDerived(slot.flag().name()));
  }

  private static boolean hasAbridgedGauges(PartShape shape, Abridgement prelude) {
    return shape.slots().stream()
        .flatMap(slot -> GaugeReplay.sourcesOf(slot.flag()))
        .anyMatch(prelude.flags()::contains);
  }

  static void count(
      Base base, long history, Collection<PartShape> shapes, IntervalCounter.Totals totals) {
    if (shapes.isEmpty()) {
      return;
    }
    // Where a flag's hold was left out, a term with NOT seems to hold though it did not.
    Set<FlagKind> omitted = base.omittedFlags(history);
    Set<PartShape> doubtful =
        shapes.stream()
            .filter(shape -> !isExact(base, history, shape))
            .filter(
                shape ->
                    hasAbridgedGauges(shape, base.abridgement(history))
                        || shape.slots().stream()
                            .anyMatch(s -> s.negated() && omitted.contains(s.flag())))
            .collect(Collectors.toSet());
    List<PartShape> sure = shapes.stream().filter(shape -> !doubtful.contains(shape)).toList();
    var counter = new IntervalCounter(sure, totals);
    var follower = new IntervalCounter(doubtful, (shape, binding, more) -> {});
    Replay replay = Replay.of(base.prelude(history));
    for (int type = replay.next(); type != HistoryDecoder.INCOMPLETE; type = replay.next()) {
      counter.take(type, replay);
      follower.take(type, replay);
    }
    for (PartShape shape : shapes) {
      PartShape.Slot only = shape.slots().get(0);
      if (isExact(base, history, shape) && omitted.contains(only.flag())) {
        long started =
            base.omittedChanges(history, replay.flags, only.flag().name(), !only.negated());
        totals.add(shape, List.of(), started);
      }
    }
    // What holds at the end is true. Without a flag to raise, it may be the interval at the start.
    shapes.stream()
        .filter(
            shape ->
                doubtful.contains(shape)
                    && !shape.slots().stream().allMatch(PartShape.Slot::negated))
        .forEach(shape -> follower.countHolding(shape, totals));
  }
}
