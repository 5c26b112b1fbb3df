package io.cutwatch.locks;

import io.cutwatch.probe.ownership.Handovers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Calls a store on other threads, so that the program waits only briefly and no call joins its
 * transaction. The threads end when they are idle.
 */
final class StoreCalls {
  private static final int MAX_CALLS_OUT = 1024;
  private static final int MAX_OWED = 65_536;
  private static final long IDLE_SECONDS = 10;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** After a failure, other processes may still be writing what they owe. */
  private static final Duration RECOVERY = Duration.ofSeconds(10);

  private record Write(String added, List<String> removed) {}

  private final StampStore store;
  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          MAX_CALLS_OUT,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          StoreCalls::daemon);

  /** Only the newest for each lock, since a process's later stamp covers its earlier ones. */
  private final Map<UUID, Write> owed = new ConcurrentHashMap<>();

  private boolean isRetrying;
  private volatile long trustedFromNs = System.nanoTime();

  StoreCalls(StampStore store) {
    this.store = store;
  }

  /** Returns null if the call failed, or is still out. */
  @Nullable List<String> exchange(UUID lock, String added, List<String> removed) {
    List<String> entries = null;
    try {
      entries =
          Handovers.await(threads.submit(() -> store.exchange(lock.toString(), added, removed)));
    } catch (RejectedExecutionException e) {
      Handovers.warn(MAX_CALLS_OUT + " calls of the store have no answer yet");
    }
    if (entries == null) {
      distrust();
    }
    return entries;
  }

  /** Goes on trying in the background, if the first call does not succeed in time. */
  void write(UUID lock, String added, List<String> removed) {
    if (exchange(lock, added, removed) == null) {
      owe(lock, new Write(added, removed));
    }
  }

  boolean hasFailedLately() {
    return System.nanoTime() - trustedFromNs < 0;
  }

  private void distrust() {
    trustedFromNs = System.nanoTime() + RECOVERY.toNanos();
  }

  private synchronized void owe(UUID lock, Write write) {
    if (owed.size() < MAX_OWED || owed.containsKey(lock)) {
      owed.put(lock, write);
    }
    if (!isRetrying) {
      daemon(this::retry).start();
      isRetrying = true;
    }
  }

  private void retry() {
    while (keepsRetrying()) {
      owed.forEach(
          (lock, write) -> {
            distrust();
            if (exchange(lock, write.added(), write.removed()) == null) {
              LockSupport.parkNanos(RETRY_PAUSE.toNanos());
            } else {
              owed.remove(lock, write);
            }
          });
    }
  }

  private synchronized boolean keepsRetrying() {
    isRetrying = !owed.isEmpty();
    return isRetrying;
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(null, work, "cutwatch-stamps", 0, /* inheritThreadLocals= */ false);
    thread.setDaemon(true);
    return thread;
  }
}
