package io.cutwatch.http;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads that the program does not share. They start on demand, and end when idle. */
final class OwnThreads {
  /** Each task has a thread to itself, so one client that stalls delays no other. */
  static final Executor FOR_WRITES = Executors.newCachedThreadPool(OwnThreads::daemon);

  private OwnThreads() {}

  /** Its tasks share one thread, so none may block. */
  @SuppressWarnings("FutureReturnValueIgnored")
  static Executor afterMillis(long delay) {
    ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, OwnThreads::daemon);
    timer.setKeepAliveTime(1, TimeUnit.MINUTES);
    timer.allowCoreThreadTimeOut(true);
    return task -> timer.schedule(task, delay, TimeUnit.MILLISECONDS);
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(null, task, "cutwatch-http-headers", 0, false);
    thread.setDaemon(true);
    return thread;
  }
}
