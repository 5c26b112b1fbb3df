package io.cutwatch.ledger;

import io.cutwatch.wire.HostId;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How long a running run has had clocks that were never compared with each other. That ends when
 * all that remain have been, since the times of the others are then past. Clocks are named as in
 * {@link RunClocks}. The fields are a stored format.
 */
final class UncomparedClocks {
  /** The shipper that last reported each clock, unless it has since reported another. */
  private final Map<String, HostId> reporters = new TreeMap<>();

  /** Null if all have been compared, and {@link Long#MAX_VALUE} while it lasts. */
  private @Nullable Long untilMicros;

  /** One of the clocks that remained when it ended. */
  private @Nullable String remaining;

  @Nullable Long untilMicros() {
    return untilMicros;
  }

  void reported(String clock, HostId reporter, Map<String, ? extends Set<Long>> references) {
    reporters.values().remove(reporter);
    reporters.put(clock, reporter);
    Set<String> apart = apartFrom(clock, references);
    if (apart.isEmpty()) {
      untilMicros = null;
      remaining = null;
    } else if (remaining == null || apart.contains(remaining)) {
      untilMicros = Long.MAX_VALUE;
      remaining = null;
    }
  }

  boolean canEnd(Predicate<HostId> awaited, Map<String, ? extends Set<Long>> references) {
    if (untilMicros == null || remaining != null) {
      return false;
    }
    List<String> present = present(awaited).toList();
    return !present.isEmpty()
        && present.stream().noneMatch(apartFrom(present.get(0), references)::contains);
  }

  /** Only if {@link #canEnd}. */
  void end(Predicate<HostId> awaited, long toMicros) {
    untilMicros = toMicros;
    remaining = present(awaited).findFirst().orElseThrow();
  }

  /** Those that had gone when it ended, and share no reference with those that remained. */
  Set<String> leftBehind(Map<String, ? extends Set<Long>> references) {
    return remaining == null ? Set.of() : apartFrom(remaining, references);
  }

  /** The clocks whose shippers the run waits for. */
  Stream<String> present(Predicate<HostId> awaited) {
    return reporters.keySet().stream().filter(clock -> awaited.test(reporters.get(clock)));
  }

  /** Those that share no reference with this clock, even by way of others. */
  static Set<String> apartFrom(String clock, Map<String, ? extends Set<Long>> references) {
    Set<Long> reached = new HashSet<>(references.get(clock));
    // Mostly all share a timekeeper. Each host reports, so that case must cost a host little.
    Set<String> apart = new HashSet<>();
    references.forEach(
        (other, theirs) -> {
          if (Collections.disjoint(reached, theirs)) {
            apart.add(other);
          }
        });
    for (boolean grew = !apart.isEmpty(); grew; ) {
      grew = false;
      for (var other : references.entrySet()) {
        if (!Collections.disjoint(reached, other.getValue())) {
          apart.remove(other.getKey());
          grew |= reached.addAll(other.getValue());
        }
      }
    }
    return apart;
  }
}
