package io.cutwatch.simulation;

import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.Waiter;
import io.cutwatch.os.Daemons;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's tasks that wait, one after another. Each has a thread, which takes turns with the
 * world's: only one of the two runs at a time, so a seed still replays exactly.
 */
final class BlockingTasks implements Executor, Waiter {
  private static final Executor THREADS = Executors.newCachedThreadPool(Daemons.named("simulated"));

  /** A node notices when the one that it has called dies. Here the call times out early instead. */
  private static final long LONGEST_WAIT_MILLIS = 1_000;

  private final Life life;
  private final Timeline time;
  private final Queue<Runnable> queued = new ArrayDeque<>();
  private final Semaphore tasksTurn = new Semaphore(0);
  private final Semaphore worldsTurn = new Semaphore(0);
  private @Nullable Throwable thrown;

  /** Stands for the wait that the task is in. */
  private @Nullable Object waiting;

  private boolean ended;

  BlockingTasks(Life life, Timeline time) {
    this.life = life;
    this.time = time;
  }

  @Override
  public void execute(Runnable task) {
    queued.add(task);
    life.execute(this::beginNext);
  }

  private void beginNext() {
    if (waiting == null && !queued.isEmpty()) {
      Runnable task = queued.remove();
      THREADS.execute(() -> run(task));
      awaitTheTask();
    }
  }

  private void run(Runnable task) {
    try {
      Threads.runWith(this, task);
    } catch (RuntimeException | Error e) {
      thrown = e;
    } finally {
      worldsTurn.release();
    }
  }

  private void awaitTheTask() {
    worldsTurn.acquireUninterruptibly();
    if (ended) {
      return;
    }
    if (thrown instanceof Life.Death death) {
      throw death;
    } else if (thrown != null) {
      throw new AssertionError("a node's task failed: " + thrown, thrown);
    }
    if (waiting == null && !queued.isEmpty()) {
      life.execute(this::beginNext);
    }
  }

  @Override
  public long nanoTime() {
    return time.nanos();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The task looks at the future.
  public void waitFor(CompletableFuture<?> future, long nanos) {
    if (!ended) {
      Object wait = new Object();
      waiting = wait;
      future.whenComplete((value, failure) -> life.execute(() -> resume(wait)));
      long millis = Math.max(1, TimeUnit.NANOSECONDS.toMillis(nanos));
      life.after(Math.min(millis, LONGEST_WAIT_MILLIS), () -> resume(wait));
      worldsTurn.release();
      tasksTurn.acquireUninterruptibly();
    }
    if (ended) {
      throw new Life.Death();
    }
  }

  private void resume(Object wait) {
    if (wait.equals(waiting)) {
      waiting = null;
      tasksTurn.release();
      awaitTheTask();
    }
  }

  /** Frees the thread of a task that is waiting. */
  void end() {
    ended = true;
    if (waiting != null) {
      resume(waiting);
    }
  }
}
