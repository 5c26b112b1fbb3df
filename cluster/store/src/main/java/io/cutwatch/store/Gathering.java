package io.cutwatch.store;

import io.cutwatch.wire.Clock;
import io.cutwatch.wire.Loop;

/**
 * Waits a moment for the rest of a tick's frames, so that one wake-up, one relayed frame and one
 * sync serve them all. It ends once as many have come as at the last ticks. Going by the number of
 * senders would always wait for those that have nothing to send.
 */
final class Gathering {
  private static final int PATIENCE_MILLIS = 2;

  /** Frames that come within this time belong to one tick. */
  private static final int ROUND_MILLIS = 5;

  private final Loop thread;
  private final Clock clock;
  private final Runnable then;
  private long roundAtMillis;
  private int frames;
  private int framesExpected = Integer.MAX_VALUE;
  private long number;
  private boolean open;

  Gathering(Loop thread, Clock clock, Runnable then) {
    this.thread = thread;
    this.clock = clock;
    this.then = then;
  }

  boolean isOpen() {
    return open;
  }

  /** {@code doublings} lengthen its waits, for a crowd. */
  void frameCame(int senders, int doublings) {
    long now = clock.millis();
    if (now >= roundAtMillis) {
      roundAtMillis = now + (ROUND_MILLIS << doublings);
      // One round that was split by a delay says little of the next.
      framesExpected = Math.min(senders, Math.max(frames, framesExpected - 1));
      frames = 0;
    }
    boolean complete = ++frames >= framesExpected;
    if (complete && senders == 1) {
      open = true;
      end(number);
    } else if (complete || !open) {
      long own = open ? number : ++number;
      open = true;
      if (complete) {
        thread.execute(() -> end(own)); // The other frames that have come are read first.
      } else {
        thread.doze(PATIENCE_MILLIS << doublings, () -> end(own));
      }
    }
  }

  private void end(long own) {
    if (open && own == number) {
      open = false;
      then.run();
    }
  }
}
