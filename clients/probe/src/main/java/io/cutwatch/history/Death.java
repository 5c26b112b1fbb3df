package io.cutwatch.history;

/**
 * When a process died, by its host's wall clock: at some moment between these two times.
 *
 * @param lastSeenMicros when it was last seen alive
 * @param deadByMicros when it was found dead
 */
public record Death(long lastSeenMicros, long deadByMicros) {
  /** A shipper that is at work finds a death well within this time. */
  public static final long MAX_NEGLIGIBLE_MICROS = 1_000_000;

  /** Whether the process may have lived on unseen for so long that no verdict may ignore it. */
  public boolean isUncertain() {
    return deadByMicros - lastSeenMicros > MAX_NEGLIGIBLE_MICROS;
  }
}
