package io.cutwatch.store.disk;

import java.io.IOException;
import java.util.function.Consumer;

/** Does blocking disk work away from the store's thread, one job at a time, in order. */
public interface Worker {
  /** Later, on the store's thread, calls either {@code done} or {@code failed}. */
  <T> void submit(Job<T> job, Consumer<T> done, Consumer<IOException> failed);

  /** Work that touches nothing which the store's thread changes. */
  @FunctionalInterface
  interface Job<T> {
    T run() throws IOException;
  }
}
