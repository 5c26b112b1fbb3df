package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;

/**
 * Lets a long search yield. Between {@link #begin} and {@link #ranOut}, cones stop scanning once
 * they have taken about a turn, and then say no where they might have said yes. They keep what they
 * have found, so the caller can ask again in a later turn.
 */
public final class Patience {
  /** Searches may evict each other's cones, so each that yields lets the next go on for longer. */
  private static final int EFFORT_PER_PAUSE = 256;

  private static final long ENDLESS = Long.MAX_VALUE;

  private final Effort effort;
  private final long least;
  private long pauses;
  private long limit = ENDLESS;
  private boolean stopped;

  Patience(Effort effort, long least) {
    this.effort = effort;
    this.least = least;
  }

  public void begin() {
    limit = effort.total() + least + EFFORT_PER_PAUSE * pauses;
  }

  /** For a question that can do without its answer: it gets no more once a turn is overdrawn. */
  void beginIfTimeIsLeft() {
    if (pauses > 0 && effort.exhausted()) {
      limit = 0;
    } else {
      begin();
    }
  }

  /** Whether a search of this stretch has been cut short, so that a no is not to be kept. */
  public boolean isOut() {
    return stopped;
  }

  /** Ends that stretch, and returns whether any search in it was cut short. */
  public boolean ranOut() {
    boolean result = stopped;
    pauses += stopped ? 1 : 0;
    stopped = false;
    limit = ENDLESS;
    return result;
  }

  /** Call when no search is waiting to go on. */
  public void rest() {
    pauses = 0;
  }

  /** For a search that has more to scan. */
  boolean allowsMore() {
    stopped |= limit != ENDLESS && effort.total() > limit;
    return !stopped;
  }
}
