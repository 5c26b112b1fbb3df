package io.cutwatch.probe.spool;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A history that a restart may continue or follow, as its header was found.
 *
 * @param deadByMicros the latest that its process can have lived, if it is dead now
 */
record Predecessor(
    SpoolEntry entry, long openedMillis, boolean forked, long lastAliveMicros, long deadByMicros) {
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
        .filter(other -> other.equals(newest) || other.deadByMicros > lastAliveMicros)
        .toList();
  }

  /**
   * Whether it is a double only because no shipper saw when it died. To hear it could hide a race.
   */
  boolean isUnsureOf(Predecessor other, List<Predecessor> all) {
    return other.deadByMicros - other.lastAliveMicros > WATCHED_MICROS
        && other.lastAliveMicros <= lastAliveMicros
        && !other.equals(newestAmong(all));
  }

  private Predecessor newestAmong(List<Predecessor> all) {
    return untriedAmong(all)
        .filter(copy -> copy.openedMillis > openedMillis)
        .max(Comparator.comparingLong(Predecessor::openedMillis))
        .orElse(this);
  }

  private Stream<Predecessor> untriedAmong(List<Predecessor> all) {
    return all.stream().skip(all.indexOf(this) + 1L).filter(copy -> !copy.forked);
  }
}
