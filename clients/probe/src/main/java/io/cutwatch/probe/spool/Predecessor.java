package io.cutwatch.probe.spool;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A history that a restart may continue or follow, as its header was found.
 *
 * @param deadByMicros the latest that its process can have lived, if it is dead now
 * @param aheadMicros how far the wall clock has been set back since the history was created
 * @param foundMicros the wall time after the header was read
 */
record Predecessor(
    SpoolEntry entry,
    long openedMillis,
    boolean forked,
    long lastAliveMicros,
    long deadByMicros,
    long aheadMicros,
    long foundMicros) {
  /** A running shipper finds a death well within this. */
  private static final long WATCHED_MICROS = 1_000_000;

  /**
   * The others that may have been the process: each that may have outlived it, as a daemon does its
   * launcher, and the newest copy, which may have replaced it in a rolling restart.
   *
   * @param all this one and its namesakes, in the order in which a restart tries them
   */
  List<Predecessor> doublesAmong(List<Predecessor> all) {
    Predecessor newest = newestAmong(all);
    return Stream.concat(all.stream().filter(Predecessor::forked), untriedAmong(all))
        .filter(other -> other.equals(newest) || isAhead() || other.deadByMicros > lastAliveMicros)
        .toList();
  }

  /** Whether nothing shows that a double outlived this one. To hear it could then hide a race. */
  boolean isUnsureOf(Predecessor other, List<Predecessor> all) {
    return (isAhead() || other.deadByMicros - other.lastAliveMicros > WATCHED_MICROS)
        && other.lastAliveMicros <= lastAliveMicros
        && !other.equals(newestAmong(all));
  }

  /**
   * Whether the clock has been set back, from where it was or after a step forward. Its times may
   * then be later than those of namesakes that outlived it.
   */
  private boolean isAhead() {
    return Math.max(aheadMicros, lastAliveMicros - foundMicros) > WATCHED_MICROS;
  }

  private Predecessor newestAmong(List<Predecessor> all) {
    Comparator<Predecessor> byCreation =
        Comparator.comparingLong(
            each -> 1000 * each.openedMillis - (isAhead() ? each.aheadMicros : 0));
    return untriedAmong(all)
        .filter(copy -> byCreation.compare(copy, this) > 0)
        .max(byCreation)
        .orElse(this);
  }

  private Stream<Predecessor> untriedAmong(List<Predecessor> all) {
    return all.stream().skip(all.indexOf(this) + 1L).filter(copy -> !copy.forked);
  }
}
