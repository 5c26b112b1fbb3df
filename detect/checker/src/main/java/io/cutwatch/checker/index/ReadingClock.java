package io.cutwatch.checker.index;

/**
 * A clock for work that is cheap only once new {@link Landmarks} have been set. It keeps the
 * checker's time while that is level with the run, and goes by the records read during a backlog.
 * By its own time, a checker would do such work the sooner in the history, the slower it is.
 */
public final class ReadingClock {
  private static final long TICK_NANOS = 250_000_000;

  private long nanos;
  private long ticks;
  private long recordsAtTick;
  private long lastStepNanos;

  void step(long nowNanos, RunIndex run) {
    boolean due = run.recordsRead() - recordsAtTick >= Landmarks.spacing(run.liveCount());
    recordsAtTick = due ? run.recordsRead() : recordsAtTick;
    if (!run.hasBacklog()) {
      nanos += nowNanos - lastStepNanos;
    } else if (due) {
      nanos += TICK_NANOS;
      ticks++;
    }
    lastStepNanos = nowNanos;
  }

  public long nanos() {
    return nanos;
  }

  /** Rises during a backlog, whenever there may be a new landmark. */
  public long ticks() {
    return ticks;
  }
}
