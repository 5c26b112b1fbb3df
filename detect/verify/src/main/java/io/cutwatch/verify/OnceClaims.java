package io.cutwatch.verify;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.verify.Parts.Need;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Holds the entries of a cut that have ONCE to the watch's terms. */
final class OnceClaims {
  private OnceClaims() {}

  /** What each such entry claims. Together they must meet every term with ONCE. */
  static Map<CutEntry, Need> of(
      Condition condition, Detection detection, @Nullable List<String> roster) {
    Map<CutEntry, Need> claims = new HashMap<>();
    for (Term term : condition.terms().stream().filter(Term::once).toList()) {
      String key = Parts.keyOf(term, detection);
      var shown =
          new CutEntry.Once(
              new FlagName(term.flag(), key)
                  + (term.comparison() == null ? "" : " " + term.comparison()),
              term.negated());
      Set<String> names =
          term.process() instanceof AtLeast ? null : namesOf(term, detection, roster);
      List<CutEntry> own =
          detection.cut().stream()
              .filter(
                  entry ->
                      !entry.standsInGroup()
                          && shown.equals(entry.once())
                          && term.appliesTo(entry.processName()))
              .filter(entry -> names == null || names.contains(entry.processName()))
              .toList();
      Function<CutEntry, String> counted =
          names == null ? CutEntry::history : CutEntry::processName;
      if (own.stream().map(counted).distinct().count() < needed(term, names)) {
        throw Objection.refuted("the cut has too few entries for " + term);
      }
      own.forEach(entry -> claims.put(entry, Parts.needOf(term, detection)));
    }
    if (detection.cut().stream()
        .anyMatch(
            entry ->
                entry.once() != null && !entry.standsInGroup() && !claims.containsKey(entry))) {
      throw Objection.refuted("the cut has an entry with ONCE that the watch does not ask for");
    }
    if (!claims.isEmpty()) {
      requireOwnProcesses(condition, detection);
    }
    return claims;
  }

  private static Set<String> namesOf(
      Term term, Detection detection, @Nullable List<String> roster) {
    if (term.process() instanceof Name || term.process() instanceof Variable) {
      return Set.of(Parts.valueOf(term.process(), detection));
    }
    if (roster == null) {
      throw Objection.unproven("ALL and AT MOST need the roster, and the run has none");
    }
    return roster.stream().filter(term::appliesTo).collect(Collectors.toSet());
  }

  private static int needed(Term term, @Nullable Set<String> names) {
    if (names == null) {
      return ((AtLeast) term.process()).count();
    }
    return names.size() - (term.process() instanceof AllBut most ? most.count() : 0);
  }

  private static void requireOwnProcesses(Condition condition, Detection detection) {
    Map<String, Long> variablesByName =
        condition.terms().stream()
            .map(Term::process)
            .filter(Variable.class::isInstance)
            .distinct()
            .collect(
                Collectors.groupingBy(
                    each -> Parts.valueOf(each, detection), Collectors.counting()));
    variablesByName.forEach(
        (name, variables) -> {
          if (detection.cut().stream()
                  .filter(entry -> entry.processName().equals(name))
                  .map(CutEntry::history)
                  .distinct()
                  .count()
              < variables) {
            throw Objection.refuted("two variables stand for the same process " + name);
          }
        });
  }
}
