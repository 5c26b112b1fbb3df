package io.cutwatch.kafka;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs work in order on a thread of its own, so that the caller can stop waiting for it. */
final class Errands {
  private static final Duration PATIENCE_AT_EXIT = Duration.ofSeconds(2);

  private final Executor inOrder =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          work -> {
            Thread thread = new Thread(work, "cutwatch-kafka");
            thread.setDaemon(true);
            return thread;
          });

  /**
   * Waits for the work at most this long. It goes on after that, and the JVM's exit waits a little.
   */
  void run(Runnable work, Duration patience) {
    CountDownLatch done = new CountDownLatch(1);
    inOrder.execute(
        () -> {
          try {
            work.run();
          } finally {
            done.countDown();
          }
        });
    if (await(done, patience)) {
      return;
    }
    Thread hook = new Thread(() -> await(done, PATIENCE_AT_EXIT));
    try {
      Runtime.getRuntime().addShutdownHook(hook);
      inOrder.execute(() -> forget(hook));
    } catch (IllegalStateException alreadyExiting) {
      await(done, PATIENCE_AT_EXIT);
    }
  }

  private static boolean forget(Thread hook) {
    try {
      return Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException alreadyExiting) {
      return false;
    }
  }

  /** Keeps an interrupt for later: a consumer that is stopped by one still hands over. */
  private static boolean await(CountDownLatch done, Duration patience) {
    long deadlineNs = System.nanoTime() + patience.toNanos();
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return done.await(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
