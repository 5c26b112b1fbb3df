package io.cutwatch.wire;

import java.util.concurrent.Executor;

/** The one thread that runs a store or a shipper. Any thread may hand it a task. */
public interface Loop extends Executor {
  void after(long millis, Runnable task);
}
