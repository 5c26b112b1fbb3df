package io.cutwatch.load.tidewater;

/** One of the things that a process does. It ignores the kinds of message that are not its own. */
interface Behaviour extends Link.Receiver {
  /** Called after each tick's messages, with the time since the service began. */
  default void tick(long nowMicros) {}
}
