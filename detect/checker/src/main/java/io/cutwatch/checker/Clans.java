package io.cutwatch.checker;

import io.cutwatch.checker.match.pattern.Range;
import io.cutwatch.watch.Glob;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds the kin that gain by one matcher. No answer depends on what it finds. */
final class Clans {
  /** A change that is indexed again costs about so many overlaps that nobody wants. */
  private static final int WASTE_PER_REPEAT = 2;

  private Clans() {}

  /** Divides kin into those that are linked by giving a variable the same processes. */
  static <T> Collection<List<T>> among(List<T> kin, Function<T, Range> rangeOf) {
    Range all = Range.around(kin.stream().map(rangeOf).toList());
    int[] linked = IntStream.range(0, kin.size()).toArray();
    for (int variable : processVariables(all)) {
      Map<Glob, Integer> firstWith = new HashMap<>();
      for (int i = 0; i < kin.size(); i++) {
        Glob own = rangeOf.apply(kin.get(i)).globs().get(variable).iterator().next();
        Integer first = firstWith.putIfAbsent(all.globAround(variable, own).orElseThrow(), i);
        if (first != null) {
          linked[root(linked, i)] = root(linked, first);
        }
      }
    }
    Map<Integer, List<T>> clans = new LinkedHashMap<>();
    for (int i = 0; i < kin.size(); i++) {
      clans.computeIfAbsent(root(linked, i), first -> new ArrayList<>()).add(kin.get(i));
    }
    return clans.values();
  }

  private static int root(int[] linked, int start) {
    int at = start;
    for (; linked[at] != at; at = linked[at]) {
      linked[at] = linked[linked[at]];
    }
    return at;
  }

  private static int[] processVariables(Range range) {
    return IntStream.range(0, range.globs().size()).filter(range.kinship()::isProcess).toArray();
  }

  /**
   * Apart, several watches index the changes of one process. Together, their matcher also meets the
   * overlaps of processes that no watch puts together, which may be the rule.
   */
  static boolean gainsByAPool(List<Range> clan) {
    List<Set<Glob>> globs = Range.around(clan).globs();
    double repeats = (double) clan.size() / globs.stream().mapToInt(Set::size).max().orElseThrow();
    double waste = globs.stream().mapToDouble(Set::size).reduce(1, (a, b) -> a * b) / clan.size();
    return clan.size() > 1 && (waste <= 1 || (repeats > 1 && waste <= WASTE_PER_REPEAT * repeats));
  }
}
