package io.cutwatch.oracle;

import java.util.List;

/**
 * When some process of a scenario was alive.
 *
 * @param lives in the order of their starts
 */
public record Uptime(List<Stretch> lives) {
  /** One life, on the wall clock. */
  public record Stretch(long fromMicros, long toMicros) {}

  /** How much of the time between these two. */
  long between(long fromMicros, long toMicros) {
    long total = 0;
    long counted = fromMicros;
    for (Stretch life : lives) {
      long end = Math.min(toMicros, life.toMicros);
      total += Math.max(0, end - Math.max(counted, life.fromMicros));
      counted = life.fromMicros <= end ? Math.max(counted, end) : counted;
    }
    return total;
  }

  boolean lastsUntil(long micros) {
    return lives.stream().anyMatch(life -> life.toMicros >= micros);
  }

  @Override
  public String toString() {
    return lives.size() + " lives";
  }
}
