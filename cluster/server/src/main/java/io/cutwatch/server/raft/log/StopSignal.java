package io.cutwatch.server.raft.log;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Lets a thread sleep until it is told to stop. An interrupt would close Ratis's open files. */
public final class StopSignal {
  private final CountDownLatch stopped = new CountDownLatch(1);

  public void raise() {
    stopped.countDown();
  }

  public boolean isRaised() {
    return stopped.getCount() == 0;
  }

  /** Throws once the signal is raised. */
  public void sleep(Duration time) throws InterruptedException {
    if (stopped.await(time.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new InterruptedException();
    }
  }
}
