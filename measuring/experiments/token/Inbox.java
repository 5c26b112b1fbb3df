package io.cutwatch.benchmarks.checker;

import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;

/** A checker's end of the network: each message arrives one hop after it was sent. */
final class Inbox {
  private record Letter(Runnable delivery, long dueNanos) implements Delayed {
    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.signum(dueNanos - ((Letter) other).dueNanos);
    }
  }

  private final Track track;
  private final DelayQueue<Letter> letters = new DelayQueue<>();

  Inbox(Track track) {
    this.track = track;
  }

  void post(Runnable delivery) {
    track.hops.incrementAndGet();
    letters.add(new Letter(delivery, System.nanoTime() + track.hopNanos));
  }

  /** Delivers what is due. It first waits up to this long for a message. */
  void deliver(long waitNanos) {
    try {
      Letter letter = letters.poll(waitNanos, TimeUnit.NANOSECONDS);
      for (; letter != null; letter = letters.poll()) {
        letter.delivery.run();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
