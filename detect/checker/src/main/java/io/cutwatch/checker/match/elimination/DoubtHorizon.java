package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The start after which a watch has too many doubtful matches to look for each. It goes by the
 * matches' last starts, and not by when they were found. Late history can only move it back, so all
 * checkers come to the same one, and have found all that lies before it.
 */
final class DoubtHorizon {
  private static final int MAX_MATCHES = 256;
  private static final SweepPosition NONE = new SweepPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  /** The hashes of the matches up to the horizon. A sweep may meet one many times. */
  private final NavigableMap<SweepPosition, Set<Long>> byLastStart = new TreeMap<>();

  private SweepPosition horizon = NONE;

  boolean exists() {
    return horizon.isBefore(NONE);
  }

  boolean isBefore(SweepPosition start) {
    return horizon.isBefore(start);
  }

  /** Whether no further match with this start need be found. */
  boolean spares(SweepPosition start) {
    return isBefore(start) || byLastStart.getOrDefault(start, Set.of()).size() > MAX_MATCHES;
  }

  void count(SweepPosition lastStart, long match) {
    if (spares(lastStart) || !matchesOf(lastStart).add(match)) {
      return;
    }
    int total = 0;
    for (var each : byLastStart.entrySet()) {
      total += each.getValue().size();
      if (total > MAX_MATCHES) {
        moveBackTo(each.getKey());
        return;
      }
    }
  }

  private Set<Long> matchesOf(SweepPosition lastStart) {
    return byLastStart.computeIfAbsent(lastStart, first -> new HashSet<>());
  }

  void moveBackTo(DoubtHorizon other) {
    moveBackTo(other.horizon);
  }

  void moveBackTo(SweepPosition start) {
    if (start.isBefore(horizon)) {
      horizon = start;
      byLastStart.tailMap(start, false).clear();
    }
  }

  void save(Saver out) {
    horizon.save(out);
    out.put(byLastStart.size());
    byLastStart.forEach(
        (start, matches) -> {
          start.save(out);
          out.put(matches.stream().mapToLong(Long::longValue).sorted().toArray(), matches.size());
        });
  }

  void load(Loader in) {
    horizon = SweepPosition.load(in);
    for (int left = in.nextInt(); left > 0; left--) {
      Set<Long> matches = matchesOf(SweepPosition.load(in));
      Arrays.stream(in.nextLongs()).forEach(matches::add);
    }
  }
}
