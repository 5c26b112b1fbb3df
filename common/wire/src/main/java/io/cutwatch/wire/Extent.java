package io.cutwatch.wire;

import java.util.Collection;
import java.util.Comparator;

/** The bytes of a history between two offsets. */
public record Extent(long from, long to) {
  /** The first offset from this one on that is in none of some extents. */
  public static long firstMissing(Collection<Extent> extents, long offset) {
    long missing = offset;
    if (!extents.isEmpty()) {
      for (Extent each : extents.stream().sorted(Comparator.comparingLong(Extent::from)).toList()) {
        missing = each.from <= missing ? Math.max(missing, each.to) : missing;
      }
    }
    return missing;
  }
}
