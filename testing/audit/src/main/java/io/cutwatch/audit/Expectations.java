package io.cutwatch.audit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a scenario's faults excuse. With none of this set, every answer must be exact and prompt.
 */
final class Expectations {
  /** A stretch of wall time in which these processes are affected; none means all of them. */
  record Stretch(long fromMicros, long toMicros, Set<String> identities) {
    /** Starts a second before the fault, which also catches whatever was then on its way. */
    static Stretch of(long faultMicros, long toMicros, Set<String> identities) {
      return new Stretch(faultMicros - 1_000_000, toMicros, identities);
    }

    boolean touches(Set<String> cut, long from, long to) {
      return from <= toMicros
          && to >= fromMicros
          && (identities.isEmpty() || cut.stream().anyMatch(identities::contains));
    }
  }

  /**
   * A gap that every final verdict must list.
   *
   * @param cause a regular expression for its reason
   * @param atMicros a moment that its stretch must cover, or 0
   */
  record Gap(String process, String cause, boolean lost, long atMicros) {}

  /**
   * The matches of a watch with the key variable {@code $k}, known from how its program is written.
   *
   * @param interval for a key, the number of both intervals of its earliest match
   */
  record Plants(BitSet keys, IntUnaryOperator interval) {}

  /** Of a match that nothing excuses. Only the loss of several nodes at once allows more. */
  long longestDelayMicros = 1_000_000;

  /** Matches in these may come late. */
  final List<Stretch> delayed = new ArrayList<>();

  /** Matches in these may never come. */
  final List<Stretch> hidden = new ArrayList<>();

  final List<Gap> gaps = new ArrayList<>();

  /** The processes that could not read some stamps. A match that depends on one is a gap. */
  final Set<String> doubters = new HashSet<>();

  /** Gaps that just one watch must list, by its name. */
  final Map<String, List<Gap>> watchGaps = new HashMap<>();

  /** Whether the late watches were added only once all that there is had been checked. */
  boolean lateWatchesCameLast;

  /** Until then, the cluster cannot have had the whole history. */
  long wholeFromMicros = Long.MAX_VALUE;

  /** Whether stored history was destroyed, so that a late watch cannot find all that there was. */
  boolean storesLostHistory;

  /** The latest moment of the trimmed history, or 0. Only the late watches may notice it. */
  long trimmedMicros;

  /** By watch, the matches of programs that keep no diary. */
  final Map<String, Plants> plants = new HashMap<>();

  /** By planted watch that was removed, the run's last sequence number just afterwards. */
  final Map<String, Long> removedAtSequence = new HashMap<>();

  /** What the product is known to get wrong here. Unlike all the above, it must show. */
  @Nullable KnownIssue knownIssue;

  boolean lacksAnything(String watch) {
    return !gapsOf(watch).isEmpty() || !doubters.isEmpty();
  }

  List<Gap> gapsOf(String watch) {
    List<Gap> all = new ArrayList<>(gaps);
    all.addAll(watchGaps.getOrDefault(watch, List.of()));
    if (trimmedMicros > 0 && Watches.isLate(watch)) {
      all.add(new Gap("*", "trimmed before the watch was added", true, 0));
    }
    return all;
  }
}
