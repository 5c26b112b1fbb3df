package io.cutwatch.node.waiting;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** How a thread passes time. A simulation gives its threads one of its own. */
public interface Waiter {
  Waiter SYSTEM =
      new Waiter() {
        @Override
        public long nanoTime() {
          return System.nanoTime();
        }

        @Override
        public void waitFor(CompletableFuture<?> future, long nanos) throws InterruptedException {
          try {
            future.handle((value, failure) -> true).get(nanos, TimeUnit.NANOSECONDS);
          } catch (ExecutionException | TimeoutException e) {
            // The caller looks at the future.
          }
        }
      };

  long nanoTime();

  /** Returns once the future is done, or after so long. */
  void waitFor(CompletableFuture<?> future, long nanos) throws InterruptedException;
}
