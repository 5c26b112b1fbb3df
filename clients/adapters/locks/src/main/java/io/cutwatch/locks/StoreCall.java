package io.cutwatch.locks;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One call of a store, on another thread than the program's. */
final class StoreCall extends FutureTask<List<String>> {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(10);

  /** A call that ignores this many interrupts in a row may be waiting for the program itself. */
  private static final int MAX_INTERRUPTS = 50;

  private @Nullable Thread runner;

  StoreCall(Callable<List<String>> exchange) {
    super(exchange);
  }

  @Override
  public void run() {
    setRunner(Thread.currentThread());
    try {
      super.run();
    } finally {
      setRunner(null);
    }
  }

  private synchronized void setRunner(@Nullable Thread thread) {
    runner = thread;
  }

  /**
   * Returns once this late call cannot be using a connection of the program's. A read of a socket
   * is left to the client's timeout. Any other wait is interrupted, since it could be a deadlock.
   */
  void awaitHarmless() {
    boolean interrupted = false;
    int interrupts = 0;
    while (!isDone() && interrupts < MAX_INTERRUPTS) {
      interrupts = interruptIfWaiting() ? interrupts + 1 : 0;
      interrupted |= Thread.interrupted();
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean interruptIfWaiting() {
    if (runner == null || runner.getState() == Thread.State.RUNNABLE) {
      return false;
    }
    runner.interrupt();
    return true;
  }
}
