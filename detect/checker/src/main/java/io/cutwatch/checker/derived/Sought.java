package io.cutwatch.checker.derived;

import io.cutwatch.watch.GaugeComparison;

/** The values of one side for which a comparison holds, given the value of the other. */
public record Sought(GaugeComparison comparison, boolean onLeft, long other) {
  public boolean has(long value) {
    return comparison
        .relation()
        .holds(onLeft ? value : other, onLeft ? other : value, comparison.constant());
  }

  /** Here and in the next, a range whose least is above its most is empty. */
  public boolean hasAnyOf(long least, long most) {
    return least <= most && (has(least) || has(most) || has(nearestToEqual(least, most)));
  }

  public boolean hasAllOf(long least, long most) {
    return least > most || (has(least) && has(most) && has(nearestToEqual(least, most)));
  }

  /** The value that makes the sides equal. If 64 bits have none, it is some other. */
  public long equalValue() {
    return onLeft ? other + comparison.constant() : other - comparison.constant();
  }

  private long nearestToEqual(long least, long most) {
    return Math.max(least, Math.min(most, equalValue()));
  }
}
