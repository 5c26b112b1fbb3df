package io.cutwatch.verify;

import io.cutwatch.model.CutEntry;
import io.cutwatch.verify.Parts.Counted;
import io.cutwatch.verify.Parts.Need;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One way to give a watch's named terms to the entries of a cut. A detection does not say which
 * entries count for a term with AT LEAST, so each entry has an option for each set of such terms.
 */
final class TermAssignment {
  /** {@code terms} has a bit for each counted term that the interval's part includes. */
  private record Option(StoredInterval interval, int terms) {}

  private record Chosen(StoredInterval last, @Nullable Chosen before) {}

  private final List<Counted> counted;
  private final List<List<Option>> options = new ArrayList<>();

  /** {@code intervals} gives the interval of a part at the entry with an index. */
  TermAssignment(
      List<CutEntry> cut,
      List<Set<Need>> named,
      List<Counted> counted,
      BiFunction<Integer, Set<Need>, StoredInterval> intervals) {
    this.counted = counted;
    for (int entry = 0; entry < cut.size(); entry++) {
      List<Option> own = new ArrayList<>();
      boolean isPart = cut.get(entry).showsLocalPart();
      if (!isPart) {
        own.add(new Option(intervals.apply(entry, Set.of()), 0));
      }
      for (int terms = 0; isPart && terms < 1 << counted.size(); terms++) {
        Set<Need> part = new HashSet<>(named.get(entry));
        if (add(terms, Parts.nameOf(cut.get(entry)), part) && !part.isEmpty()) {
          own.add(new Option(intervals.apply(entry, part), terms));
        }
      }
      options.add(own);
    }
  }

  private boolean add(int terms, String process, Set<Need> part) {
    for (int i = 0; i < counted.size(); i++) {
      if ((terms >> i & 1) != 0) {
        if (!counted.get(i).admits(process)) {
          return false;
        }
        part.add(counted.get(i).need());
      }
    }
    return true;
  }

  /** An interval for each entry, so that each term has its count, if the usable ones allow that. */
  Optional<List<StoredInterval>> choose(Predicate<StoredInterval> usable) {
    Map<List<Integer>, @Nullable Chosen> byLacking = new LinkedHashMap<>();
    byLacking.put(counted.stream().map(Counted::count).toList(), null);
    for (List<Option> own : options) {
      Map<List<Integer>, @Nullable Chosen> next = new LinkedHashMap<>();
      for (Option option : own.stream().filter(each -> usable.test(each.interval)).toList()) {
        byLacking.forEach(
            (lacking, before) ->
                next.putIfAbsent(minus(lacking, option), new Chosen(option.interval, before)));
      }
      next.keySet().removeIf(lacking -> lacking.contains(-1));
      if (next.size() > Parts.MAX_READINGS) {
        throw Objection.unproven("there are too many ways to count the cut's processes");
      }
      byLacking = next;
    }
    Deque<StoredInterval> cut = new ArrayDeque<>();
    Chosen chosen = byLacking.get(Collections.nCopies(counted.size(), 0));
    for (; chosen != null; chosen = chosen.before) {
      cut.addFirst(chosen.last);
    }
    return cut.isEmpty() ? Optional.empty() : Optional.of(List.copyOf(cut));
  }

  private static List<Integer> minus(List<Integer> lacking, Option option) {
    List<Integer> rest = new ArrayList<>();
    for (int i = 0; i < lacking.size(); i++) {
      rest.add(lacking.get(i) - (option.terms >> i & 1));
    }
    return rest;
  }
}
