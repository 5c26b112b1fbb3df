package io.cutwatch.simulation;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends the JVM if a seed never returns. It counts the CPU time of the seed's thread, so a busy
 * machine cannot fail a seed.
 */
public final class WorkLimit {
  private record Work(String name, long startCpuNanos) {}

  private static final Duration LIMIT = Duration.ofMinutes(5);
  private static final long CHECK_MILLIS = 5_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Map<Thread, Work> WORK = new ConcurrentHashMap<>();

  static {
    TimerTask check =
        new TimerTask() {
          @Override
          public void run() {
            for (AssertionError overrun : overruns(LIMIT)) {
              overrun.printStackTrace();
              Runtime.getRuntime().halt(1);
            }
          }
        };
    new Timer("work-limit", true).schedule(check, CHECK_MILLIS, CHECK_MILLIS);
  }

  private WorkLimit() {}

  /** All that this thread does until its next call counts as this piece of work. */
  public static void start(String name) {
    WORK.put(Thread.currentThread(), new Work(name, THREADS.getCurrentThreadCpuTime()));
  }

  /** Each has the stack of the thread that is over the limit. */
  static List<AssertionError> overruns(Duration limit) {
    WORK.keySet().removeIf(thread -> !thread.isAlive());
    return WORK.entrySet().stream()
        .filter(
            each ->
                THREADS.getThreadCpuTime(each.getKey().getId()) - each.getValue().startCpuNanos()
                    > limit.toNanos())
        .map(
            each -> {
              var overrun =
                  new AssertionError(each.getValue().name() + " took " + limit + " of CPU");
              overrun.setStackTrace(each.getKey().getStackTrace());
              return overrun;
            })
        .toList();
  }
}
