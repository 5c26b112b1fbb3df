package io.cutwatch.probe;

import org.jspecify.annotations.Nullable;

/**
 * A family of flags such as {@code lock[17]}, all false until set. Thread-safe. Keys are text: the
 * number 17 is the key "17", which is not "017".
 */
public interface KeyedFlag {
  default void set(String key, boolean value) {
    set(key, value, null);
  }

  default void set(long key, boolean value) {
    set(key, value, null);
  }

  /** Sets one flag, with a note that explanations show beside the change. */
  void set(String key, boolean value, @Nullable String note);

  /** Sets one flag, with a note that explanations show beside the change. */
  void set(long key, boolean value, @Nullable String note);
}
