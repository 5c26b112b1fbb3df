package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.Key;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Works out which changes a condition can be about. */
public final class Interests {
  private Interests() {}

  /** One for each flag of these terms, which must have been declared. */
  public static List<Interest> of(Condition condition, List<Term> terms, FlagNames flags) {
    Map<Integer, List<Term>> byFlag = new TreeMap<>();
    for (Term term : terms) {
      byFlag
          .computeIfAbsent(flags.find(term.flag(), term.key() != null), first -> new ArrayList<>())
          .add(term);
    }
    return byFlag.entrySet().stream()
        .map(
            each ->
                new Interest(
                    each.getKey(),
                    processesOf(condition, each.getValue()),
                    routesOf(each.getValue())))
        .toList();
  }

  /** Null if the terms can be about any. */
  static @Nullable Predicate<String> processesOf(Condition condition, List<Term> terms) {
    Set<String> named = new HashSet<>();
    List<Term> others = new ArrayList<>();
    for (Term term : terms) {
      if (term.process() instanceof Name name) {
        named.add(name.text());
      } else if (condition.globsOf(term.process()).isEmpty()) {
        return null;
      } else {
        others.add(term);
      }
    }
    return name ->
        named.contains(name) || others.stream().anyMatch(term -> condition.applies(term, name));
  }

  private static @Nullable IntHashSet routesOf(List<Term> terms) {
    var routes = new IntHashSet();
    for (Term term : terms) {
      if (!(term.key() instanceof Name key)) {
        return null;
      }
      routes.add(Key.of(key.text()).route());
    }
    return routes;
  }
}
