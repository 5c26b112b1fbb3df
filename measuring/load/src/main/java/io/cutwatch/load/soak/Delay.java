package io.cutwatch.load.soak;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** From the {@code set} that completed a cut to the arrival of its report, in wall time. */
public record Delay(long setMicros, long reportedMicros) {
  /** By nearest rank, so it is a delay that really occurred. Null if there are none. */
  public static @Nullable Double percentileMillis(Collection<Delay> delays, double percent) {
    long[] sorted =
        delays.stream().mapToLong(d -> d.reportedMicros - d.setMicros).sorted().toArray();
    if (sorted.length == 0) {
      return null;
    }
    return sorted[(int) Math.ceil(sorted.length * percent / 100) - 1] / 1000.0;
  }
}
