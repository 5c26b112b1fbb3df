package io.cutwatch.node.checking;

import java.time.Duration;

/** Gives a checker what its inbox holds: at once, or after a {@link TickWait}. */
final class Feed {
  /** A checker puts some work off, so it needs steps with no input: fewer, the longer none came. */
  private static final long MIN_IDLE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_IDLE_NANOS = Duration.ofMillis(200).toNanos();

  private final Inbox inbox;
  private final Runnable wake;
  private final TickWait tickWait;

  /** While true, the inbox will be taken soon, so history need wake nobody. */
  private volatile boolean waitsForTick;

  private volatile boolean hasHistory;
  private long inputNanos;
  private long newsNanos;
  private long openedNanos;
  private long newsCount;

  Feed(Inbox inbox, Runnable wake, long nowNanos) {
    tickWait = new TickWait(nowNanos);
    this.inbox = inbox;
    this.wake = wake;
  }

  /** As {@link #historyCame}, for a page. */
  void pageCame(long nowNanos) {
    tickWait.pageCame(nowNanos);
    historyCame();
  }

  /** Any thread calls this, after it has put history into the inbox. */
  void historyCame() {
    hasHistory = true;
    if (!waitsForTick) {
      wake.run();
    }
  }

  /** Whether {@link #deliver} has history to give. Any thread may ask. */
  boolean isDue(long nowNanos) {
    return hasHistory && tickWait.leftNanos(nowNanos) == 0;
  }

  void deliver(CheckSession session, long nowNanos) {
    waitsForTick = tickWait.leftNanos(nowNanos) > 0;
    if (waitsForTick) {
      return;
    }
    hasHistory = false;
    tickWait.taken();
    Inbox.Batch batch = inbox.take();
    if (batch != null) {
      inputNanos = nowNanos;
      if (batch.hasNews) {
        newsNanos = nowNanos;
        newsCount++;
      }
      session.take(batch);
    }
  }

  /** How long a checker with nothing to do may wait, unless it is woken. */
  long waitNanos(long nowNanos) {
    return waitsForTick
        ? tickWait.leftNanos(nowNanos)
        : Math.max(MIN_IDLE_NANOS, Math.min(MAX_IDLE_NANOS, quietNanos(nowNanos) / 4));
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

  /** For a checker that has been closed. */
  void reset() {
    waitsForTick = false;
  }
}
