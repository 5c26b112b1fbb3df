package io.cutwatch.node.checking;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a checker is given what its inbox holds. A round has a cost for each process, so
 * longer rounds are cheaper. The first racer gets its input at once, unless the run is large.
 *
 * <p>Any other racer <em>trails</em>: its rounds are longer, and start after a lag. By then the
 * first's detections are committed, so it neither proves nor sends them. A failure of the first
 * adds at most a round and a lag to the delay.
 */
final class Feed {
  private static final long TRAILING_ROUND_NANOS = Duration.ofMillis(60).toNanos();
  private static final long LAG_NANOS = Duration.ofMillis(15).toNanos();

  /** This is about what a round costs for each process, over all threads. */
  private static final long ROUND_NANOS_PER_PROCESS = 2_000;

  private static final long MAX_FIRST_ROUND_NANOS = Duration.ofMillis(40).toNanos();

  /** Pages come no more often, so a shorter round would only add a timer. */
  private static final long MIN_ROUND_NANOS = Duration.ofMillis(10).toNanos();

  /** A checker puts some work off, so it needs steps with no input: fewer, the longer none came. */
  private static final long MIN_IDLE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_IDLE_NANOS = Duration.ofMillis(200).toNanos();

  private final Inbox inbox;
  private final Runnable wake;

  /** While true, the next round will take the inbox, so history need wake nobody. */
  private volatile boolean roundIsDue;

  private Inbox.@Nullable Batch held;
  private long inputNanos;
  private long roundNanos;

  Feed(Inbox inbox, Runnable wake) {
    this.inbox = inbox;
    this.wake = wake;
  }

  /** Any thread calls this, after it has put history into the inbox. */
  void historyCame() {
    if (!roundIsDue) {
      wake.run();
    }
  }

  void deliver(CheckSession session, boolean trail, long nowNanos) {
    if (held != null && (!trail || quietNanos(nowNanos) >= LAG_NANOS)) {
      session.take(held);
      held = null;
    }
    roundNanos = session.isFinished() ? 0 : roundNanos(session.checker().liveHistories(), trail);
    if (roundIsDue && quietNanos(nowNanos) < roundNanos) {
      return;
    }
    roundIsDue = false;
    Inbox.Batch batch = inbox.take();
    held = trail ? batch : null;
    roundIsDue = batch != null && roundNanos > 0;
    if (batch != null) {
      inputNanos = nowNanos;
      if (!trail) {
        session.take(batch);
      }
    }
  }

  private static long roundNanos(int processes, boolean trail) {
    long first = Math.min(MAX_FIRST_ROUND_NANOS, ROUND_NANOS_PER_PROCESS * processes);
    if (trail) {
      return TRAILING_ROUND_NANOS + 2 * first;
    }
    return first < MIN_ROUND_NANOS ? 0 : first;
  }

  /** How long a checker with nothing to do may wait, unless it is woken. */
  long waitNanos(long nowNanos) {
    long quietNanos = quietNanos(nowNanos);
    return roundIsDue
        ? Math.max(0, (held != null ? LAG_NANOS : roundNanos) - quietNanos)
        : Math.max(MIN_IDLE_NANOS, Math.min(MAX_IDLE_NANOS, quietNanos / 4));
  }

  long quietNanos(long nowNanos) {
    return nowNanos - inputNanos;
  }

  boolean holdsInput() {
    return held != null;
  }

  /** For a checker that has been closed. */
  void reset() {
    held = null;
    roundIsDue = false;
  }
}
