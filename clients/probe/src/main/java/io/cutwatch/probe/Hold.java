package io.cutwatch.probe;

import org.jspecify.annotations.Nullable;

/**
 * One thread's or task's claim on a flag, which is true while it has any. Any thread may close it.
 */
public interface Hold extends AutoCloseable {
  /** Ends the hold. A repeat does nothing. */
  @Override
  default void close() {
    close(null);
  }

  /** The same, with a note that explanations show beside the change. */
  void close(@Nullable String note);
}
