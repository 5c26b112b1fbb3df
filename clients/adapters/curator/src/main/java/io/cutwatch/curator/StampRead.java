package io.cutwatch.curator;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** One reading of a recipe's stamps. A failure is logged and never thrown. Thread-safe. */
final class StampRead {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration PATIENCE_IF_INTERRUPTED = Duration.ofSeconds(1);

  private static final System.Logger LOG = System.getLogger("io.cutwatch.curator");

  /** The client's retries may be endless, so they do not run on the application's threads. */
  static final ExecutorService THREADS =
      Executors.newCachedThreadPool(ThreadUtils.newGenericThreadFactory("cutwatch-curator"));

  private final String node;
  private final CompletableFuture<List<String>> stamps = new CompletableFuture<>();
  private final Future<?> task;
  private volatile @Nullable ZooKeeper session;

  StampRead(String node, Callable<ZooKeeper> findSession, Callable<List<String>> read) {
    this.node = node;
    this.task =
        THREADS.submit(
            () -> {
              try {
                session = findSession.call();
                stamps.complete(read.call());
              } catch (Exception e) {
                stamps.completeExceptionally(e);
              }
            });
  }

  /** Calls the action on a thread of the adapter's, however long the reading takes. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void whenDone(Runnable action) {
    stamps.whenCompleteAsync((found, failure) -> action.run(), THREADS);
  }

  void cancel() {
    task.cancel(true);
  }

  /** An interrupt shortens the wait, and is kept for the caller. */
  ReleaseStamps.Found await() {
    long startNs = System.nanoTime();
    long patienceNs = PATIENCE.toNanos();
    boolean interrupted = false;
    try {
      while (true) {
        try {
          List<String> found =
              stamps.get(startNs + patienceNs - System.nanoTime(), TimeUnit.NANOSECONDS);
          return new ReleaseStamps.Found(session, found);
        } catch (InterruptedException e) {
          interrupted = true;
          patienceNs = PATIENCE_IF_INTERRUPTED.toNanos();
        }
      }
    } catch (ExecutionException | TimeoutException e) {
      cancel();
      LOG.log(
          System.Logger.Level.WARNING,
          "cutwatch: could not read the stamps in " + node + ", which leaves a gap",
          e);
      return new ReleaseStamps.Found(session, null);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
