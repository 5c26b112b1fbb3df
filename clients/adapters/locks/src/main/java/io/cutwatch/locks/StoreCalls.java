package io.cutwatch.locks;

import io.cutwatch.probe.ownership.Handovers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Calls a store on other threads, so that the program waits only briefly and no call joins its
 * transaction. The threads end when they are idle. A store that is not thread-safe is called only
 * while the program waits, since a call that was left behind could share its connection.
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
  private final Executor caller = newThreads();

  /** Only the newest for each lock, since a process's later stamp covers its earlier ones. */
  private final Map<UUID, Write> owed = new ConcurrentHashMap<>();

  private boolean isRetrying;
  private volatile long trustedFromNs = System.nanoTime();

  StoreCalls(StampStore store) {
    this.store = store;
  }

  private static Executor newThreads() {
    return new ThreadPoolExecutor(
        0,
        MAX_CALLS_OUT,
        IDLE_SECONDS,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        StoreCalls::daemon);
  }

  /** Returns null if the call failed, or is still out. */
  @Nullable List<String> exchange(UUID lock, String added, List<String> removed) {
    var call = new StoreCall(() -> store.exchange(lock.toString(), added, removed));
    List<String> entries = null;
    try {
      caller.execute(call);
      entries = Handovers.await(call);
      if (entries == null && !call.isDone() && !store.isThreadSafe()) {
        call.awaitHarmless();
        entries = call.isDone() ? Handovers.await(call) : null;
      }
    } catch (RejectedExecutionException e) {
      Handovers.warn(MAX_CALLS_OUT + " calls of the store have no answer yet");
    }
    if (entries == null) {
      distrust();
    }
    return entries;
  }

  /** One that does not succeed in time is tried again: in the background, or after later ones. */
  void write(UUID lock, String added, List<String> removed) {
    if (exchange(lock, added, removed) == null) {
      owe(lock, new Write(added, removed));
    } else if (!store.isThreadSafe()) {
      payBriefly();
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
    if (!isRetrying && store.isThreadSafe()) {
      daemon(this::retry).start();
      isRetrying = true;
    }
  }

  private void retry() {
    while (keepsRetrying()) {
      owed.forEach(
          (lock, write) -> {
            if (!pay(lock, write)) {
              LockSupport.parkNanos(RETRY_PAUSE.toNanos());
            }
          });
    }
  }

  private void payBriefly() {
    long deadlineNs = System.nanoTime() + Handovers.patience().toNanos();
    for (Map.Entry<UUID, Write> debt : owed.entrySet()) {
      if (!pay(debt.getKey(), debt.getValue()) || System.nanoTime() - deadlineNs > 0) {
        return;
      }
    }
  }

  private boolean pay(UUID lock, Write write) {
    distrust();
    boolean isPaid = exchange(lock, write.added(), write.removed()) != null;
    if (isPaid) {
      owed.remove(lock, write);
    }
    return isPaid;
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
