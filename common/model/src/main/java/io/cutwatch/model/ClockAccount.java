package io.cutwatch.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a shipper knows of its host's clock in one run.
 *
 * @param spool the id under which the run waits for that shipper
 * @param keys as {@link ClockJump#hosts}, with its own first
 * @param marginMicros the most by which another clock may have differed in its lasting breach
 * @param calm the timekeepers have shown it no breach for some seconds. In a log of version 8, a
 *     breach that still lasts then waits only for another clock to agree with
 * @param uncoveredSinceMicros the host may have records from then on that no comparison covered,
 *     unless an earlier report shows otherwise. {@link Clocks#FOREVER} if it has none, and null in
 *     a log of version 8
 * @param strayClock in plain words, which program there has been shown another clock, if one has
 * @param offsets from the wall clocks of its timekeepers
 * @param meetsNobody since it was last away, it has been compared with no other host
 */
public record ClockAccount(
    long spool,
    List<Long> keys,
    ClockSettings settings,
    long marginMicros,
    boolean calm,
    @Nullable Long uncoveredSinceMicros,
    @Nullable String strayClock,
    List<ClockOffset> offsets,
    boolean meetsNobody) {
  public ClockAccount {
    offsets = Objects.requireNonNullElse(offsets, List.of()); // A log of version 8 has none.
  }

  /** Another boot or spool root has another. */
  public long clock() {
    return keys.get(0);
  }
}
