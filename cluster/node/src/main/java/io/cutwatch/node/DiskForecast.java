package io.cutwatch.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Says when a disk will be full, if it goes on filling as it has lately. Thread-safe. */
public final class DiskForecast {
  private static final long READING_NANOS = Duration.ofSeconds(5).toNanos();

  /** Long enough to average out a store's segments, and short enough to notice a new run. */
  private static final long SPAN_NANOS = Duration.ofMinutes(5).toNanos();

  private static final long LEAST_SPAN_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long HORIZON_SECONDS = Duration.ofDays(365).toSeconds();

  private record Reading(long nanos, long freeBytes) {}

  private final Deque<Reading> readings = new ArrayDeque<>();

  /** Call it every few seconds, or more often. */
  public synchronized void freeIs(long freeBytes, long nowNanos) {
    if (readings.isEmpty() || nowNanos - readings.getLast().nanos() >= READING_NANOS) {
      readings.add(new Reading(nowNanos, freeBytes));
      readings.removeIf(reading -> nowNanos - reading.nanos() > SPAN_NANOS);
    }
  }

  /** Null if it is too early to say, or the disk would last for over a year. */
  public synchronized @Nullable Long secondsUntilFull() {
    if (readings.isEmpty()) {
      return null;
    }
    Reading first = readings.getFirst();
    Reading last = readings.getLast();
    long spanNanos = last.nanos() - first.nanos();
    long usedBytes = first.freeBytes() - last.freeBytes();
    if (spanNanos < LEAST_SPAN_NANOS || usedBytes <= 0) {
      return null;
    }
    long seconds = Math.round(spanNanos / 1e9 * last.freeBytes() / usedBytes);
    return seconds > HORIZON_SECONDS ? null : seconds;
  }
}
