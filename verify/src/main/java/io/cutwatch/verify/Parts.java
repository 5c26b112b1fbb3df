package io.cutwatch.verify;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Works out, from a condition and a detection's bindings, what must hold on each process. */
final class Parts {
  /** A flag of some process. */
  record FlagId(String name, @Nullable String key) {}

  /** A flag, and the value that it must have. */
  record Need(FlagId flag, boolean value) {}

  private Parts() {}

  /** The local part of each entry of the cut, in its order. */
  static List<Set<Need>> of(
      Condition condition, Detection detection, @Nullable List<String> roster) {
    requireDistinctProcesses(condition, detection);
    List<Set<Need>> parts = new ArrayList<>();
    Map<String, List<Set<Need>>> byName = new HashMap<>();
    for (CutEntry entry : detection.cut()) {
      Set<Need> part = new HashSet<>();
      parts.add(part);
      for (String name : new HashSet<>(List.of(entry.process(), nameOf(entry)))) {
        byName.computeIfAbsent(name, absent -> new ArrayList<>()).add(part);
      }
    }
    for (Term term : condition.terms()) {
      String key = term.key() == null ? null : valueOf(term.key(), detection);
      Need need = new Need(new FlagId(term.flag(), key), !term.negated());
      for (String process : processesOf(term, detection, roster)) {
        List<Set<Need>> named = byName.get(process);
        if (named == null) {
          throw Objection.refuted("the cut has no entry for " + process);
        }
        named.forEach(part -> part.add(need));
      }
    }
    if (parts.contains(Set.<Need>of())) {
      throw Objection.refuted("the cut has an entry for a process that the watch is not about");
    }
    return parts;
  }

  /** The entry's process, without the history id that tells namesakes apart. */
  static String nameOf(CutEntry entry) {
    String process = entry.process();
    String suffix = "#" + entry.history();
    return process.endsWith(suffix)
        ? process.substring(0, process.length() - suffix.length())
        : process;
  }

  private static void requireDistinctProcesses(Condition condition, Detection detection) {
    Set<String> bound = new HashSet<>();
    condition.terms().stream()
        .map(Term::process)
        .filter(Variable.class::isInstance)
        .distinct()
        .map(variable -> valueOf(variable, detection))
        .forEach(
            process -> {
              if (!bound.add(process)) {
                throw Objection.refuted("two process variables are both bound to " + process);
              }
            });
  }

  private static List<String> processesOf(
      Term term, Detection detection, @Nullable List<String> roster) {
    if (!(term.process() instanceof Glob glob)) {
      return List.of(valueOf(term.process(), detection));
    }
    if (roster == null) {
      throw Objection.unproven("ALL needs the roster, and the run has none");
    }
    return roster.stream().filter(glob::matches).toList();
  }

  private static String valueOf(Operand operand, Detection detection) {
    if (!(operand instanceof Variable variable)) {
      return ((Name) operand).text();
    }
    String value = detection.bindings().get(variable.name());
    if (value == null) {
      throw Objection.refuted(variable + " is not bound");
    }
    return value;
  }
}
