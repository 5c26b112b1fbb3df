package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Timeline;
import java.util.List;

/**
 * A guess at why a flag rose: because of the last message received, which was sent because of its
 * sender's last, and so on.
 */
public interface Chains {
  /** A time of the target, at least {@code least}, that is in the past of the point; or else 0. */
  long follow(Timeline from, long time, Timeline target, long least);

  /** Whether many chains cost little more than one, so that it pays to foresee them. */
  default boolean needsNotice() {
    return false;
  }

  /** Puts what {@link #follow} would give into each place of {@code found} that is still 0. */
  default void followAll(List<Handoff> handoffs, long[] found) {
    for (int i = 0; i < found.length; i++) {
      Handoff each = handoffs.get(i);
      found[i] =
          found[i] > 0 ? found[i] : follow(each.from(), each.time(), each.target(), each.least());
    }
  }

  /** Whether a {@link Heard} word that a hop gave ends the chain. */
  static boolean arrives(long heard, int target, long least) {
    return Heard.timeline(heard) == target && Heard.time(heard) >= least;
  }
}
