package io.cutwatch.store.disk;

import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker with a thread of its own. */
public final class ThreadWorker implements Worker, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadWorker.class);

  private final ExecutorService thread;
  private final Executor storeThread;

  public ThreadWorker(String name, Executor storeThread) {
    this.storeThread = storeThread;
    thread = Executors.newSingleThreadExecutor(Daemons.named(name));
  }

  @Override
  public <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
    thread.execute(
        () -> {
          try {
            T result = job.run();
            storeThread.execute(() -> done.accept(result));
          } catch (IOException e) {
            storeThread.execute(() -> failed.accept(e));
          } catch (UncheckedIOException e) {
            storeThread.execute(() -> failed.accept(e.getCause()));
          } catch (RuntimeException | Error e) {
            // No fault of the disk, so no retry would mend it.
            storeThread.execute(
                () -> {
                  throw e;
                });
          }
        });
  }

  /** Interrupts the job in hand, which is no worse than a crash, and waits for it to end. */
  @Override
  public void close() {
    thread.shutdownNow();
    try {
      if (!thread.awaitTermination(1, TimeUnit.MINUTES)) {
        LOG.warn("A disk job has not ended");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
