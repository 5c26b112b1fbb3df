package io.cutwatch.shipper;

import io.cutwatch.wire.Loop;
import java.util.function.LongSupplier;

/** Calls a step again and again on a loop, each time after as many milliseconds as it returned. */
public final class Ticker {
  private final Loop loop;
  private final LongSupplier step;
  private Call next = new Call();

  public Ticker(Loop loop, LongSupplier step) {
    this.loop = loop;
    this.step = step;
  }

  /** Brings the next call forward, or makes the first. After that, only the loop may call this. */
  public void wake() {
    loop.execute(next);
  }

  private final class Call implements Runnable {
    @Override
    public void run() {
      if (this == next) {
        next = new Call();
        loop.doze(step.getAsLong(), next);
      }
    }
  }
}
