package io.cutwatch.model;

import java.util.List;
import java.util.function.ToIntFunction;

/** How long a run remembers the ids of the histories that it has forgotten. */
public final class ForgottenIds {
  /** At least so many of the latest. That is as many as a run can have without forgetting any. */
  public static final int KEPT = 1 << 17;

  private ForgottenIds() {}

  /** How many of these batches, oldest first, are no longer needed for that. */
  public static <T> int expired(List<T> batches, ToIntFunction<T> size) {
    int first = batches.size();
    for (long kept = 0; first > 0 && kept < KEPT; ) {
      kept += size.applyAsInt(batches.get(--first));
    }
    return first;
  }
}
