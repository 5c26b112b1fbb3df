package io.cutwatch.probe;

import org.jspecify.annotations.Nullable;

/**
 * A named whole number of one process, which has no value until it is set. Thread-safe. Setting the
 * value that it has does nothing.
 */
public interface Gauge {
  default void set(long value) {
    set(value, null);
  }

  /** Sets the gauge, with a note that explanations show beside the change. */
  void set(long value, @Nullable String note);

  /** Leaves it with no value, so that no comparison with it holds. */
  void clear();
}
