package io.cutwatch.server.raft.log;

import io.cutwatch.ledger.DetectionBatches;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Sends entries toward the leader until this node has applied them. Only that completes a request,
 * so no answer is waited for: when the leader changes, all that is open is sent again at once.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer's callbacks handle every outcome.
public final class Submitter implements AutoCloseable {
  private static final long FIRST_RETRY_MILLIS = 2;
  private static final long LAST_RETRY_MILLIS = 100;

  /** Far above a usual commit. Too short a time would cost only a repeated entry. */
  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long OVERDUE_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A few usual commits. Too short a time would cost only a ping. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private final Route route;
  private final Runnable late;
  private final CodeFaults faults = new CodeFaults("sending an entry", System::nanoTime);
  private final Map<UUID, List<Open>> open = new HashMap<>();
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1, Daemons.named("ledger-submit"), new ThreadPoolExecutor.DiscardPolicy());
  private boolean closed;
  private boolean watching;

  /** The way to the leader. The future completes once the entry is committed. */
  public interface Route {
    CompletableFuture<?> send(UUID request, byte[] entry) throws IOException;
  }

  private static final class Open {
    final UUID request;
    final byte[] entry;
    final CompletableFuture<Optional<String>> refusal = new CompletableFuture<>();

    final long openedNanos = System.nanoTime();
    volatile long dueNanos = System.nanoTime() + OVERDUE_NANOS;

    /** The leader has answered, and only this node is behind. */
    volatile boolean committed;

    /** Only the submitter's thread uses it. */
    int attempts;

    /** Since the route last changed. Only the submitter's thread uses it. */
    int failures;

    Open(UUID request, byte[] entry) {
      this.request = request;
      this.entry = entry;
    }
  }

  /** {@code late} is called again and again while an entry takes longer than it should. */
  public Submitter(Route route, Runnable late) {
    this.route = route;
    this.late = late;
  }

  public CodeFaults faults() {
    return faults;
  }

  /** The timer's tasks share the submitter's thread, so that what they submit wakes no other. */
  public DetectionBatches.Timer timer() {
    return new DetectionBatches.Timer() {
      @Override
      public long nowNanos() {
        return System.nanoTime();
      }

      @Override
      public void after(long delayNanos, Runnable task) {
        thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
      }
    };
  }

  /** Completes with the refusal, if any. Completing the future from outside ends the retries. */
  public CompletableFuture<Optional<String>> submit(UUID request, byte[] entry) {
    var item = new Open(request, entry);
    synchronized (this) {
      if (closed) {
        return CompletableFuture.failedFuture(closedFailure());
      }
      open.computeIfAbsent(request, id -> new ArrayList<>()).add(item);
      if (!watching) {
        watching = true;
        thread.schedule(this::lookForLateEntries, LATE_NANOS, TimeUnit.NANOSECONDS);
      }
    }
    item.refusal.whenComplete((refusal, failure) -> forget(item));
    thread.execute(() -> send(item));
    return item.refusal;
  }

  private void lookForLateEntries() {
    long ageNanos = 0;
    synchronized (this) {
      long now = System.nanoTime();
      watching = !open.isEmpty();
      for (Open item : allOpen()) {
        ageNanos = Math.max(ageNanos, now - item.openedNanos);
      }
      if (watching) {
        long waitNanos = ageNanos < LATE_NANOS ? LATE_NANOS - ageNanos : LATE_NANOS;
        thread.schedule(this::lookForLateEntries, waitNanos, TimeUnit.NANOSECONDS);
      }
    }
    if (ageNanos >= LATE_NANOS) {
      late.run();
    }
  }

  void applied(UUID request, Optional<String> refusal) {
    List<Open> items;
    synchronized (this) {
      items = open.remove(request);
    }
    if (items != null) {
      items.forEach(item -> item.refusal.complete(refusal));
    }
  }

  public void resendAll() {
    thread.execute(
        () -> {
          for (Open item : allOpen()) {
            item.dueNanos = System.nanoTime() + OVERDUE_NANOS;
            item.failures = 0;
            send(item);
          }
        });
  }

  /** Entries that seem not to have reached the leader: as many as one message can carry. */
  public List<byte[]> takeOverdue() {
    List<byte[]> entries = new ArrayList<>();
    long now = System.nanoTime();
    long bytes = 0;
    for (Open item : allOpen()) {
      if (!item.committed && now - item.dueNanos >= 0 && bytes < LogEntry.MAX_BYTES) {
        item.dueNanos = now + OVERDUE_AGAIN_NANOS;
        entries.add(item.entry);
        bytes += item.entry.length;
      }
    }
    return entries;
  }

  private void send(Open item) {
    if (item.refusal.isDone()) {
      return;
    }
    int attempt = ++item.attempts;
    long pause = Math.min(FIRST_RETRY_MILLIS * (item.failures + 1), LAST_RETRY_MILLIS);
    CompletableFuture<?> sent;
    try {
      sent = route.send(item.request, item.entry);
    } catch (IOException | RuntimeException e) {
      faults.note(e);
      sent = CompletableFuture.failedFuture(e);
    }
    sent.whenComplete(
        (ignored, failure) -> {
          if (failure == null) {
            item.committed = true;
          } else {
            thread.schedule(() -> retry(item, attempt), pause, TimeUnit.MILLISECONDS);
          }
        });
  }

  private void retry(Open item, int failedAttempt) {
    if (item.attempts == failedAttempt) {
      item.failures++;
      send(item);
    }
  }

  private synchronized void forget(Open item) {
    List<Open> items = open.get(item.request);
    if (items != null && items.remove(item) && items.isEmpty()) {
      open.remove(item.request);
    }
  }

  private synchronized List<Open> allOpen() {
    List<Open> all = new ArrayList<>();
    open.values().forEach(all::addAll);
    return all;
  }

  private static IllegalStateException closedFailure() {
    return new IllegalStateException("the ledger is closed");
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    thread.shutdownNow();
    allOpen().forEach(item -> item.refusal.completeExceptionally(closedFailure()));
  }
}
