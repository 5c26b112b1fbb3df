package io.cutwatch.wire;

import java.util.concurrent.Executor;

/** The one thread that runs a store or a shipper. Any thread may hand it a task. */
public interface Loop extends Executor {
  void after(long millis, Runnable task);

  /**
   * As {@link #after}, but {@linkplain Link#setPatient patient} links need not wake the thread
   * meanwhile. They are read just before the task runs. Call it on the loop's thread.
   */
  default void doze(long millis, Runnable task) {
    after(millis, task);
  }
}
