package io.cutwatch.node.checking;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a checker is given what its inbox holds. The first racer gets it at once, or after a
 * {@link Gathering}. Any other gets it in long rounds, which cost a third less, and only after a
 * lag. By then it finds the first's detections committed, so it neither proves nor sends them. A
 * failure of the first adds at most a round and a lag to the delay.
 */
final class Feed {
  private static final long ROUND_NANOS = Duration.ofMillis(60).toNanos();
  private static final long LAG_NANOS = Duration.ofMillis(15).toNanos();

  /** A checker puts some work off, so it needs steps with no input: fewer, the longer none came. */
  private static final long MIN_IDLE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_IDLE_NANOS = Duration.ofMillis(200).toNanos();

  private final Inbox inbox;
  private final Runnable wake;
  private final Gathering gathering;

  /** While true, the next round will take the inbox, so history need wake nobody. */
  private volatile boolean roundIsDue;

  private boolean isGathering;
  private Inbox.@Nullable Batch held;
  private long inputNanos;
  private long newsNanos;
  private long openedNanos;
  private long newsCount;

  Feed(Inbox inbox, Runnable wake, long nowNanos) {
    gathering = new Gathering(nowNanos);
    this.inbox = inbox;
    this.wake = wake;
  }

  /** As {@link #historyCame}, for a page. */
  void pageCame(long nowNanos) {
    gathering.pageCame(nowNanos);
    historyCame();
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
    isGathering = !trail && gathering.leftNanos(nowNanos) > 0;
    if (isGathering || (trail && roundIsDue && quietNanos(nowNanos) < ROUND_NANOS)) {
      roundIsDue = true;
      return;
    }
    roundIsDue = false;
    gathering.taken();
    Inbox.Batch batch = inbox.take();
    held = trail ? batch : null;
    roundIsDue = held != null;
    if (batch != null) {
      inputNanos = nowNanos;
      if (batch.hasNews) {
        newsNanos = nowNanos;
        newsCount++;
      }
      if (!trail) {
        session.take(batch);
      }
    }
  }

  /** How long a checker with nothing to do may wait, unless it is woken. */
  long waitNanos(long nowNanos) {
    if (isGathering) {
      return gathering.leftNanos(nowNanos);
    }
    long quietNanos = quietNanos(nowNanos);
    return roundIsDue
        ? Math.max(0, (held != null ? LAG_NANOS : ROUND_NANOS) - quietNanos)
        : Math.max(MIN_IDLE_NANOS, Math.min(MAX_IDLE_NANOS, quietNanos / 4));
  }

  long quietNanos(long nowNanos) {
    return nowNanos - inputNanos;
  }

  /** How long this checker has had nothing but sightings. */
  long idleNanos(long nowNanos) {
    return Math.min(sinceNewsNanos(nowNanos), nowNanos - openedNanos);
  }

  void opened(long nowNanos) {
    openedNanos = nowNanos;
  }

  long sinceNewsNanos(long nowNanos) {
    return nowNanos - newsNanos;
  }

  /** How many batches had more than sightings. */
  long newsCount() {
    return newsCount;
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
