package io.cutwatch.server.transport;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/** Ratis's signal is lost if it comes just before the wait, which then lasts until a heartbeat. */
final class KeptSignal extends AwaitForSignal {
  private final Semaphore signals = new Semaphore(0);

  KeptSignal() {
    super("appender");
  }

  @Override
  public void signal() {
    signals.release();
  }

  @Override
  public void await() throws InterruptedException {
    signals.acquire();
    signals.drainPermits();
  }

  @Override
  public boolean await(long time, TimeUnit unit) throws InterruptedException {
    boolean signalled = signals.tryAcquire(time, unit);
    signals.drainPermits();
    return signalled;
  }
}
