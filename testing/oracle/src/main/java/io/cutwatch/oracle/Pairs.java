package io.cutwatch.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the matches of an instance that compares two processes, by trying every pair of values. */
final class Pairs {
  private Pairs() {}

  /**
   * The matches that no other precedes. The first is the one whose last start is the earliest on
   * the wall clock.
   *
   * @param candidates for each process of the instance, the intervals that count
   */
  static List<List<Interval>> leastMatches(
      Execution execution,
      Set<Fact> facts,
      List<List<Interval>> candidates,
      Watch watch,
      Search search) {
    Fact left = side(facts, GaugeTest.Role.LEFT);
    Fact right = side(facts, GaugeTest.Role.RIGHT);
    if (left == null || right == null || candidates.stream().anyMatch(List::isEmpty)) {
      return search.earliest(candidates, watch).stream().toList();
    }
    GaugeTest test = Objects.requireNonNull(GaugeTest.named(left.flag().name()));
    List<String> processes = candidates.stream().map(each -> each.get(0).process()).toList();
    int leftPart = processes.indexOf(left.process());
    int rightPart = processes.indexOf(right.process());
    List<Interval> rights = candidates.get(rightPart);
    long[] rightValues =
        rights.stream().mapToLong(each -> execution.valueIn(each, right)).toArray();
    List<List<Interval>> least = new ArrayList<>();
    // With no third part, once a match has been found, a later left value needs an earlier right
    // one.
    int limit = rights.size();
    for (Interval own : candidates.get(leftPart)) {
      long value = execution.valueIn(own, left);
      for (int i = 0; i < limit; i++) {
        Interval other = rights.get(i);
        if (!execution.precedes(other, own, watch)
            && !execution.precedes(own, other, watch)
            && test.holds(value, rightValues[i])) {
          List<List<Interval>> pinned = new ArrayList<>(candidates);
          pinned.set(leftPart, List.of(own));
          pinned.set(rightPart, List.of(other));
          Optional<List<Interval>> match = search.earliest(pinned, watch);
          match.ifPresent(least::add);
          limit = match.isPresent() && candidates.size() <= 2 ? i : limit;
          i = match.isPresent() ? limit : i;
        }
      }
    }
    return least.stream()
        .filter(match -> least.stream().noneMatch(other -> precedes(other, match)))
        .sorted(Comparator.comparingLong(Pairs::lastStart))
        .toList();
  }

  /** The same instance with {@code b = a} for {@code a = b}, and so too for {@code !=}. */
  static Set<Fact> withSidesSwapped(Set<Fact> facts) {
    Fact left = side(facts, GaugeTest.Role.LEFT);
    Fact right = side(facts, GaugeTest.Role.RIGHT);
    if (left == null
        || right == null
        || !GaugeTest.canSwap(left.flag().name(), right.flag().name())) {
      return facts;
    }
    Set<Fact> swapped = new HashSet<>(facts);
    swapped.removeAll(Set.of(left, right));
    swapped.add(moved(left, right));
    swapped.add(moved(right, left));
    return swapped;
  }

  private static Fact moved(Fact side, Fact to) {
    return new Fact(to.process(), new FlagId(side.flag().name(), to.flag().key()), true);
  }

  private static @Nullable Fact side(Set<Fact> facts, GaugeTest.Role role) {
    return facts.stream()
        .filter(fact -> GaugeTest.hasRole(fact.flag().name(), role))
        .findAny()
        .orElse(null);
  }

  private static boolean precedes(List<Interval> one, List<Interval> other) {
    return !one.equals(other)
        && IntStream.range(0, one.size())
            .allMatch(i -> one.get(i).number() <= other.get(i).number());
  }

  private static long lastStart(List<Interval> match) {
    return match.stream()
        .map(Interval::startMicros)
        .filter(Objects::nonNull)
        .reduce(Long.MIN_VALUE, Math::max);
  }
}
