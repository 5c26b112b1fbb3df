package io.cutwatch.probe;

import org.jspecify.annotations.Nullable;

/**
 * A family of {@link Gauge}s such as {@code checkpoint[orders]}, with keys as in {@link KeyedFlag}.
 */
public interface KeyedGauge {
  default void set(String key, long value) {
    set(key, value, null);
  }

  default void set(long key, long value) {
    set(key, value, null);
  }

  /** Sets one gauge, with a note that explanations show beside the change. */
  void set(String key, long value, @Nullable String note);

  /** Sets one gauge, with a note that explanations show beside the change. */
  void set(long key, long value, @Nullable String note);

  /** Leaves one gauge with no value, and frees the memory that its key took. */
  void clear(String key);

  /** Leaves one gauge with no value, and frees the memory that its key took. */
  void clear(long key);
}
