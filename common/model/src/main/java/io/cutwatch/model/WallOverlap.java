package io.cutwatch.model;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Whether the intervals of a cut all held at one moment of the wall clock. */
public final class WallOverlap {
  private WallOverlap() {}

  /**
   * Null if a time is missing, or if an interval may have lasted unseen until the others began.
   *
   * @param mayHaveLivedUntil for an entry whose process exited: how long it may have lived unseen
   */
  public static @Nullable Boolean of(
      List<CutEntry> cut, ToLongFunction<CutEntry> mayHaveLivedUntil) {
    if (lacksATime(cut)) {
      return null;
    }
    long latestStart = latestStart(cut);
    Boolean overlap = true;
    for (CutEntry entry : cut) {
      if (endsBefore(entry, latestStart)) {
        if (entry.exited() ? mayHaveLivedUntil.applyAsLong(entry) < latestStart : !entry.open()) {
          return false;
        }
        overlap = null;
      }
    }
    return overlap;
  }

  /** The entries that more of their history could show to have reached the latest start, or not. */
  public static List<CutEntry> unsettled(List<CutEntry> cut) {
    long latestStart = latestStart(cut);
    return lacksATime(cut)
        ? List.of()
        : cut.stream().filter(entry -> endsBefore(entry, latestStart)).toList();
  }

  private static boolean lacksATime(List<CutEntry> cut) {
    return cut.stream()
        .anyMatch(e -> e.endMicros() == null || (e.startMicros() == null && e.from() > 0));
  }

  private static long latestStart(List<CutEntry> cut) {
    long latest = Long.MIN_VALUE;
    for (CutEntry entry : cut) {
      Long start = entry.startMicros();
      latest = start == null ? latest : Math.max(latest, start);
    }
    return latest;
  }

  private static boolean endsBefore(CutEntry entry, long wallMicros) {
    Long end = entry.endMicros();
    return end != null && end < wallMicros;
  }
}
