package io.cutwatch.checker.index;

/** Keeps one reader of old history just behind the pages that a {@link Revisit} builds again. */
public final class Walk {
  private static final long NOT_BEGUN = -1;

  private final RunIndex run;
  private final Effort effort;
  private long began = NOT_BEGUN;

  /** Up to this time, the index has pages for this turn's questions. */
  private long cheapThrough;

  public Walk(RunIndex run, Effort effort) {
    this.run = run;
    this.effort = effort;
  }

  /** A walk also {@code goesOn} while it waits for late history. */
  public void beginTurn(boolean goesOn) {
    cheapThrough = 0;
    began = goesOn ? began : NOT_BEGUN;
  }

  /** The time up to which pages have been built again for it, if they are; or 0. */
  public long rebuiltThrough() {
    return cheapThrough == Revisit.NO_LIMIT ? 0 : cheapThrough;
  }

  /** Whether to go on to this time now. If not, it ends the turn. */
  public boolean mayReach(long time) {
    if (time > cheapThrough) {
      began = began == NOT_BEGUN ? time : began;
      cheapThrough = run.revisit().walkFrom(time, began);
    }
    if (time > cheapThrough) {
      effort.allow(0);
    }
    return time <= cheapThrough;
  }
}
