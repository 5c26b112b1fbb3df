package io.cutwatch.simulation;

import io.cutwatch.wire.Clock;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Simulated time, and the one queue of everything that will happen. */
final class Timeline implements Clock {
  private record Event(long atMillis, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atMillis == other.atMillis
          ? Long.compare(order, other.order)
          : Long.compare(atMillis, other.atMillis);
    }
  }

  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMillis;
  private long scheduled;
  private Runnable afterEachEvent = () -> {};

  @Override
  public long millis() {
    return nowMillis;
  }

  @Override
  public long wallMicros() {
    return EPOCH_MICROS + nowMillis * 1_000;
  }

  long nanos() {
    return TimeUnit.MILLISECONDS.toNanos(nowMillis);
  }

  void after(long delayMillis, Runnable task) {
    events.add(new Event(nowMillis + delayMillis, scheduled++, task));
  }

  void afterEachEvent(Runnable check) {
    afterEachEvent = check;
  }

  void runFor(long millis) {
    long end = nowMillis + millis;
    while (!events.isEmpty() && events.element().atMillis() <= end) {
      Event event = events.remove();
      nowMillis = event.atMillis();
      event.task().run();
      afterEachEvent.run();
    }
    nowMillis = end;
  }

  /** Returns false if the condition did not come true in time. */
  boolean runUntil(BooleanSupplier condition, long maxMillis) {
    long end = nowMillis + maxMillis;
    while (!condition.getAsBoolean()) {
      if (nowMillis >= end) {
        return false;
      }
      runFor(100);
    }
    return true;
  }

  /** How many events there have been, which tells two runs apart. */
  long eventCount() {
    return scheduled;
  }
}
