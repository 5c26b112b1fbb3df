package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.match.elimination.Intervals;
import java.util.function.LongPredicate;

/** Intervals that can be gone through from any time on. */
public interface SeekableIntervals extends Intervals {
  /** Intervals that end at or before this time have been dropped. */
  long from();

  void moveTo(long time);

  /** From now on a search pauses when this effort is spent. */
  default void paceBy(Effort effort) {}

  /** Lets a search that has paused go on. */
  default void resume() {}

  /** The last change of its flags that passes a test which, once failed, no later time passes. */
  long lastChange(LongPredicate test);

  /** A time such that no interval that has ended by then can be in a match with the newcomer. */
  default long lastExcluded(Newcomer newcomer) {
    return lastChange(time -> newcomer.excludes(timeline(), time));
  }

  /** Leaves it with no head. Only a further change can give it one. */
  void passOpen();

  TrackedIntervals.Lack lack();
}
