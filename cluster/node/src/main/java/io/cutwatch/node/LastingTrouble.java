package io.cutwatch.node;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tells a trouble that stays from one that passes. Thread-safe. */
final class LastingTrouble {
  private final Duration patience;
  private @Nullable Long sinceNanos;

  LastingTrouble(Duration patience) {
    this.patience = patience;
  }

  /** Whether it has been present at every look, for longer than the patience. */
  synchronized boolean hasLasted(boolean present) {
    long nowNanos = System.nanoTime();
    if (!present) {
      sinceNanos = null;
    } else if (sinceNanos == null) {
      sinceNanos = nowNanos;
    }
    return sinceNanos != null && nowNanos - sinceNanos > patience.toNanos();
  }
}
