package io.cutwatch.load.tidewater;

/**
 * A message of the in-memory transport, which may pass other processes on its way.
 *
 * @param hops how many processes are still to pass it on
 * @param flag which keyed flag it is about
 * @param plant the number that the lock's manager gave to the plant, if it is about one
 */
public record Message(
    Kind kind, int subject, int origin, int target, int hops, int flag, int plant) {
  public static Message direct(Kind kind, int subject, int origin, int target) {
    return new Message(kind, subject, origin, target, 0, 0, 0);
  }

  public Message withHops(int left) {
    return new Message(kind, subject, origin, target, left, flag, plant);
  }
}
