package io.cutwatch.ledger;

import io.cutwatch.os.Daemons;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Passes news on at once, but a burst of changes only at intervals. A listener reads the whole run
 * at each call, and a thousand hosts may each change it within a second. Detections never wait.
 */
public final class PacedListeners extends Listeners implements AutoCloseable {
  private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** So many calls an interval are no burst. */
  private static final int PROMPT_CALLS = 2;

  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1, Daemons.named("ledger-news"), new ThreadPoolExecutor.DiscardPolicy());
  private final Set<String> heldRuns = new LinkedHashSet<>();
  private boolean heldCluster;
  private long intervalStartNanos = System.nanoTime();
  private int calls;

  @Override
  public synchronized void runChanged(String run) {
    if (mayPass()) {
      super.runChanged(run);
    } else {
      heldRuns.add(run);
    }
  }

  @Override
  public synchronized void clusterChanged() {
    if (mayPass()) {
      super.clusterChanged();
    } else {
      heldCluster = true;
    }
  }

  @Override
  public synchronized void detectionsAdded(String run) {
    super.detectionsAdded(run);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Listeners logs what fails.
  private boolean mayPass() {
    if (heldCluster || !heldRuns.isEmpty()) {
      return false;
    }
    long now = System.nanoTime();
    if (now - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = now;
      calls = 0;
    }
    if (++calls <= PROMPT_CALLS) {
      return true;
    }
    thread.schedule(this::release, intervalStartNanos + INTERVAL_NANOS - now, TimeUnit.NANOSECONDS);
    return false;
  }

  private synchronized void release() {
    heldRuns.forEach(super::runChanged);
    heldRuns.clear();
    if (heldCluster) {
      heldCluster = false;
      super.clusterChanged();
    }
    intervalStartNanos = System.nanoTime();
    calls = PROMPT_CALLS;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
