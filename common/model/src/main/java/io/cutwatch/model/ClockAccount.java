package io.cutwatch.model;

import java.util.List;

/**
 * What a shipper knows of its host's clock in one run.
 *
 * @param spool the id under which the run waits for that shipper
 * @param keys as {@link ClockJump#hosts}, with its own first
 * @param marginMicros the most by which another clock may have differed in its lasting breach
 * @param calm the timekeepers have shown it no breach for some seconds. A breach that still lasts
 *     then waits only for another clock to agree with
 */
public record ClockAccount(
    long spool, List<Long> keys, ClockSettings settings, long marginMicros, boolean calm) {
  /** Another boot or spool root has another. */
  public long clock() {
    return keys.get(0);
  }
}
