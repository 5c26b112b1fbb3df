package io.cutwatch.probe;

import org.jspecify.annotations.Nullable;

/** A named boolean of one process. Thread-safe. Setting the value that it has does nothing. */
public interface Flag {
  default void set(boolean value) {
    set(value, null);
  }

  /** Sets the flag, with a note (a term, a request id) that explanations show beside the change. */
  void set(boolean value, @Nullable String note);
}
