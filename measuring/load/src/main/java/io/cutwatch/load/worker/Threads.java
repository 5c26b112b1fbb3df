package io.cutwatch.load.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Daemon threads, one for each item of a list. */
final class Threads {
  interface Task<T> {
    void run(T item) throws IOException;
  }

  private final List<Thread> threads;

  private Threads(List<Thread> threads) {
    this.threads = threads;
  }

  static <T> Threads start(List<T> items, Task<T> task) {
    return new Threads(items.stream().map(item -> startOne(item, task)).toList());
  }

  static <T> Thread startOne(T item, Task<T> task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run(item);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  static Threads none() {
    return new Threads(List.of());
  }

  void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
