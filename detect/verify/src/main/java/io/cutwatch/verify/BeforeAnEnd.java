package io.cutwatch.verify;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * What came before one interval's end in real time. No message can have carried the end there,
 * whichever records or stamps are missing.
 */
final class BeforeAnEnd {
  private final LongFunction<Moments> histories;
  private final StoredInterval ended;

  BeforeAnEnd(LongFunction<Moments> histories, StoredInterval ended) {
    this.histories = histories;
    this.ended = ended;
  }

  boolean hasEvent(long history, long wall) {
    HostClock own = histories.apply(ended.history).clock();
    return histories.apply(history).clock().isBefore(wall, own, ended.end().heldMicros());
  }

  /** Whether it has the starts of all these intervals. */
  boolean hasStarts(List<StoredInterval> intervals) {
    return intervals.stream()
        .allMatch(
            each -> each.history == ended.history || hasEvent(each.history, each.start().wall()));
  }

  /** All that the processes of these intervals had heard by their last events before the end. */
  Past heardBy(List<StoredInterval> intervals) {
    Map<Long, Long> events = new HashMap<>();
    intervals.forEach(each -> events.put(each.history, lastEvent(each)));
    return new Past(histories, events).readAll();
  }

  /** Its time, or 0. It looks no later than the interval's start. */
  private long lastEvent(StoredInterval interval) {
    Moments history = histories.apply(interval.history);
    long event = 0;
    long low = 0;
    long high = history.clock().checked() ? interval.start().time() : 0;
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      Moment moment = history.at(middle);
      if (moment.eventTime == 0 || hasEvent(interval.history, moment.eventWall)) {
        event = moment.eventTime;
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return event;
  }
}
