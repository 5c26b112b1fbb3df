package io.cutwatch.checker.base;

import io.cutwatch.model.Gap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a base remembers of how far a watch had been checked.
 *
 * @param watch the key of the arming
 * @param missed history before the base in which the watch may have missed a match
 * @param blindMicros if changes of the watch's flags were trimmed before any watch with its
 *     condition was added, the latest wall time that was trimmed by then
 * @param skipped a candidate was passed over because of lost history
 * @param vouched by history, the time up to which its starts were taken into account. A later
 *     start, or any of a history that is not here, might match an interval that was trimmed. For
 *     CYCLE it is a time on the wall clock
 */
public record WatchCoverage(
    String watch,
    String condition,
    List<Gap> missed,
    @Nullable Long blindMicros,
    boolean skipped,
    Map<Long, Long> vouched) {
  public static final long FOR_GOOD = Long.MAX_VALUE;

  /** With that of another share of the watch, or of another checker: the worse of the two. */
  public WatchCoverage and(WatchCoverage other) {
    Map<Long, Long> both = new HashMap<>(vouched);
    both.keySet().retainAll(other.vouched.keySet());
    both.replaceAll((history, time) -> Math.min(time, other.vouched.getOrDefault(history, 0L)));
    List<Gap> either = Stream.concat(missed.stream(), other.missed.stream()).distinct().toList();
    return new WatchCoverage(watch, condition, either, blindMicros, skipped || other.skipped, both);
  }

  WatchCoverage without(Forgotten forgotten) {
    return new WatchCoverage(
        watch, condition, missed, blindMicros, skipped, forgotten.strikeFrom(vouched));
  }
}
