package io.cutwatch.node.waiting;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.model.BadInputException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Waiting, as the whole node does it. */
public final class Threads {
  private static final ThreadLocal<Waiter> WAITER = ThreadLocal.withInitial(() -> Waiter.SYSTEM);

  private Threads() {}

  /** Runs a task on this thread, with another way to wait. */
  public static void runWith(Waiter waiter, Runnable task) {
    Waiter before = WAITER.get();
    WAITER.set(waiter);
    try {
      task.run();
    } finally {
      WAITER.set(before);
    }
  }

  /** The clock by which this thread waits. */
  public static long nanoTime() {
    return WAITER.get().nanoTime();
  }

  /** As {@link CompletableFuture#orTimeout}, and then {@link CompletableFuture#get()}. */
  public static <T> T get(CompletableFuture<T> future, long nanos)
      throws InterruptedException, ExecutionException {
    if (!future.isDone()) {
      WAITER.get().waitFor(future, nanos);
      future.completeExceptionally(new TimeoutException());
    }
    return future.get();
  }

  /** Waits for the ledger. Giving up also stops the ledger from trying. */
  public static <T> T await(CompletableFuture<T> future, Duration timeout) {
    try {
      return get(future, timeout.toNanos());
    } catch (InterruptedException e) {
      future.cancel(false);
      throw interrupted(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof BadInputException refusal) {
        throw refusal;
      }
      if (e.getCause() instanceof TimeoutException) {
        throw new UnavailableException("not in touch with a majority of the nodes");
      }
      throw new UnavailableException("the ledger failed: " + e.getCause());
    } catch (CancellationException e) {
      throw new UnavailableException("the node is stopping");
    }
  }

  public static void sleep(Duration time) {
    try {
      WAITER.get().waitFor(new CompletableFuture<>(), time.toNanos());
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  public static DebuggerException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new DebuggerException("interrupted", cause);
  }

  /** Throws what the task threw, so that its kind can be told. */
  public static void join(CompletableFuture<?> task) {
    try {
      task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
