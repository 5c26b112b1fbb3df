package io.cutwatch.cli.console;

import java.util.function.Supplier;

/** Says every few seconds how long work is going. Short work says nothing. */
public final class Progress {
  private static final long PERIOD_NANOS = 5_000_000_000L;

  private long dueNanos = System.nanoTime() + PERIOD_NANOS;

  public void update(Supplier<String> state) {
    long nowNanos = System.nanoTime();
    if (nowNanos - dueNanos >= 0) {
      dueNanos = nowNanos + PERIOD_NANOS;
      Terminal.tell(state.get());
    }
  }
}
