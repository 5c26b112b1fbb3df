package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Timeline;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The causal past of some points: the join of their vector clocks, completed only as far as the
 * questions need. Causes that came by a damaged stamp are not seen here: see {@link HiddenCauses}.
 */
public interface Cone {
  void clear();

  /** Whether clearing it and adding the latest points again would free much memory. */
  boolean isCluttered();

  /** Adds a point, which must have been read, with its past. */
  void add(Timeline timeline, long time);

  /** Whether the records read so far put this time of the timeline in the cone. */
  boolean reaches(Timeline timeline, long time);

  /** As {@link #reaches}, but says NO only if no missing record could change that. */
  Answer contains(Timeline timeline, long time);

  /**
   * Scans a little more, newest first, with no question in mind. Tells {@code found} of each {@link
   * Heard point} that moves the cone further along its timeline. False if nothing was left to scan,
   * or if this kind of cone cannot do that cheaply.
   */
  default boolean explore(LongConsumer found) {
    return false;
  }

  /** Looks again for records that had not arrived, though it has not been told that they have. */
  default void retryMissing() {}

  /** Whether it has a use for {@link #startSearch}. */
  default boolean searchesInRounds() {
    return false;
  }

  /**
   * Starts a little searching above this time, which other cones can do meanwhile too. False if
   * nothing is left there.
   */
  default boolean startSearch(long floor) {
    return false;
  }

  /** Call after {@link #startSearch}, before anything else. */
  default void endSearch() {}

  /** The history that the last LATE was waiting for. */
  @Nullable Timeline awaited();

  /** The latest time of the timeline that has been found in the cone so far. */
  long reached(Timeline timeline);

  /** Finds all of the cone that can be found, and returns the timelines that it touches. */
  List<Timeline> complete();
}
