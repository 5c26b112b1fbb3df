package io.cutwatch.node.checking;

/** A state machine that does a slice of work at each call. A {@link Scheduler} calls it. */
public interface Agent {
  long UNTIL_WOKEN = Long.MAX_VALUE;

  /** Returns the most nanoseconds that may pass before the next step. */
  long step(long nowNanos);

  /** A step threw an error, such as for want of memory. Another step follows. */
  void failed(Throwable cause, long nowNanos);
}
