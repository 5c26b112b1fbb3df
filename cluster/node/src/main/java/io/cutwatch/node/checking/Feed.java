package io.cutwatch.node.checking;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a checker is given what its inbox holds. The first racer gets it at once. Any other
 * trails by a round or two, and so finds the first's detections committed: it neither proves nor
 * sends them, and its longer rounds cost less. A failure of the first adds only that to the delay.
 */
final class Feed {
  private static final long TRAIL_ROUND_NANOS = Duration.ofMillis(25).toNanos();

  /** A checker puts some work off, so it needs steps with no input: fewer, the longer none came. */
  private static final long MIN_IDLE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_IDLE_NANOS = Duration.ofMillis(200).toNanos();

  private final Inbox inbox;
  private final Runnable wake;

  /** While true, the next round will take the inbox, so history need wake nobody. */
  private volatile boolean roundIsDue;

  private Inbox.@Nullable Batch held;
  private long inputNanos;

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
    if (held != null) {
      if (trail && nowNanos - inputNanos < TRAIL_ROUND_NANOS) {
        return;
      }
      session.take(held);
    }
    roundIsDue = false;
    Inbox.Batch batch = inbox.take();
    held = trail ? batch : null;
    roundIsDue = held != null;
    if (batch != null) {
      inputNanos = nowNanos;
      if (!trail) {
        session.take(batch);
      }
    }
  }

  /** How long a checker with nothing to do may wait, unless it is woken. */
  long waitNanos(long nowNanos) {
    long quietNanos = quietNanos(nowNanos);
    return held != null
        ? Math.max(0, TRAIL_ROUND_NANOS - quietNanos)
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
