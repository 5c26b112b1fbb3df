package io.cutwatch.checker.lane;

/**
 * The latest time at which a lane's cursors had all that the indexers had. It finds that out by a
 * PING that follows a step's requests, since whatever those find at once comes before its echo.
 */
final class Horizon {
  /** After a wait for answers, cursors catch up for this long before the next batch is begun. */
  private static final long CATCH_UP_NANOS = 6_000_000;

  private final Switchboard switchboard;
  private long stepNanos;
  private long reachedNanos;
  private long notBeforeNanos;
  private boolean restarted = true;
  private boolean pingWanted;

  Horizon(Switchboard switchboard) {
    this.switchboard = switchboard;
    reachedNanos = switchboard.nanos();
  }

  /** Call once the step's news has been read. */
  void beginStep(long nowNanos) {
    stepNanos = nowNanos;
    notBeforeNanos = restarted ? nowNanos + CATCH_UP_NANOS : notBeforeNanos;
    restarted = false;
    long echoed = switchboard.echoed(nowNanos);
    reachedNanos = echoed - notBeforeNanos >= 0 ? echoed : reachedNanos;
  }

  /** Returns the horizon, and sees to it that it soon passes this time. */
  long reach(long nanos) {
    pingWanted |= reachedNanos - nanos < 0 && stepNanos - nanos >= 0;
    return reachedNanos;
  }

  void endStep() {
    if (pingWanted && stepNanos - notBeforeNanos >= 0) {
      switchboard.ping(stepNanos);
    }
    pingWanted = false;
  }

  /** The lane has been waiting, so its cursors have not. All its watches start level again. */
  void restart() {
    restarted = true;
  }
}
