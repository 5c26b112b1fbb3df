package io.cutwatch.probe;

import org.jspecify.annotations.Nullable;

/** A named boolean of one process. Thread-safe. Setting the value that it has does nothing. */
public interface Flag {
  default void set(boolean value) {
    set(value, null);
  }

  /** Sets the flag, with a note (a term, a request id) that explanations show beside the change. */
  void set(boolean value, @Nullable String note);

  /** Keeps the flag true until the result is closed, whatever it is set to meanwhile. */
  default Hold hold() {
    return holdWithNote(null);
  }

  Hold holdWithNote(@Nullable String note);

  /** Makes a hold that ends at once, so that TWICE counts every call. */
  default void mark() {
    hold().close();
  }
}
