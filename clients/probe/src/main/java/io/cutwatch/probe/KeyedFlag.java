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

  /** Keeps one flag true until the result is closed, whatever it is set to meanwhile. */
  default Hold hold(String key) {
    return hold(key, null);
  }

  default Hold hold(long key) {
    return hold(key, null);
  }

  Hold hold(String key, @Nullable String note);

  Hold hold(long key, @Nullable String note);

  /** Makes a hold that ends at once, so that TWICE counts every call. */
  default void mark(String key) {
    mark(key, null);
  }

  default void mark(long key) {
    mark(key, null);
  }

  default void mark(String key, @Nullable String note) {
    hold(key, note).close();
  }

  default void mark(long key, @Nullable String note) {
    hold(key, note).close();
  }
}
