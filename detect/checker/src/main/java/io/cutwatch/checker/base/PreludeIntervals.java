package io.cutwatch.checker.base;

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

  static void count(
      Base base, long history, Collection<PartShape> shapes, IntervalCounter.Totals totals) {
    if (shapes.isEmpty()) {
      return;
    }
    // Where a flag's hold was left out, a term with NOT seems to hold though it did not.
    Set<FlagKind> omitted = base.omittedFlags(history);
    Set<PartShape> doubtful =
        shapes.stream()
            .filter(
                shape ->
                    shape.slots().stream().anyMatch(s -> s.negated() && omitted.contains(s.flag())))
            .collect(Collectors.toSet());
    List<PartShape> sure = shapes.stream().filter(shape -> !doubtful.contains(shape)).toList();
    var counter = new IntervalCounter(sure, totals);
    var follower = new IntervalCounter(doubtful, (shape, binding, more) -> {});
    Replay replay = Replay.of(base.prelude(history));
    for (int type = replay.next(); type != HistoryDecoder.INCOMPLETE; type = replay.next()) {
      counter.take(type, replay);
      follower.take(type, replay);
    }
    // With no gap in the history, each rise that was left out started an interval of its flag.
    if (base.firstHolds(history) != null) {
      for (PartShape shape : shapes) {
        FlagKind flag = shape.slots().get(0).flag();
        if (shape.isOneFlagUp() && !flag.keyed() && omitted.contains(flag)) {
          totals.add(shape, List.of(), base.omittedRises(history, replay.flags, flag.name()));
        }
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
