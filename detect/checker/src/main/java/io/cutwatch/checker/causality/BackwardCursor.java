package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;

/** Reads one timeline's receives, newest first. The index may change between calls. */
final class BackwardCursor {
  private static final int RECEIVES_AT_ONCE = 24;

  private final int timeline;
  private final Receives receives;
  private int next;
  private long uncopiedThrough;

  BackwardCursor(RunIndex run, int timeline) {
    this.timeline = timeline;
    receives = new Receives(run);
  }

  /** The next receive is to be the last by this time, which must have been read. */
  void moveTo(long time) {
    next = receives.size();
    uncopiedThrough = time;
  }

  /** The time of the next receive, or 0 if none is left. */
  long nextTime() {
    while (next == receives.size() && uncopiedThrough > 0) {
      receives.read(timeline, 0, uncopiedThrough, RECEIVES_AT_ONCE);
      next = 0;
      uncopiedThrough = receives.rest();
    }
    return next == receives.size() ? 0 : receives.time(next);
  }

  /** Call after {@link #nextTime}. */
  long takeHeard() {
    return receives.heard(next++);
  }
}
