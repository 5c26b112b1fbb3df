package io.cutwatch.checker.match;

import static io.cutwatch.checker.match.Atom.NO_VARIABLE;

import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A condition for one <em>cast</em>: a choice of history for each process that it names. */
final class Pattern {
  private final List<String> variables = new ArrayList<>();
  private final List<Atom> atoms = new ArrayList<>();
  private final List<Atom> triggers = new ArrayList<>();
  private final boolean[] isProcess;

  Pattern(Condition condition, Map<String, Timeline> cast, FlagNames flags) {
    List<Term> terms = condition.terms();
    for (int i = 0; i < terms.size(); i++) {
      expand(i, terms.get(i), cast, flags);
    }
    atoms.stream().filter(atom -> !atom.negated()).forEach(triggers::add);
    isProcess = new boolean[variables.size()];
    for (int i = 0; i < isProcess.length; i++) {
      int variable = i;
      isProcess[i] = atoms.stream().anyMatch(atom -> atom.processVariable() == variable);
      // In "vote[$a]@$b AND NOT up@$a", nothing else would notice when $a's history arrives.
      if (isProcess[i] && triggers.stream().noneMatch(atom -> atom.processVariable() == variable)) {
        triggers.add(new Atom(terms.size() + i, false, Atom.EXISTS, "", "", NO_VARIABLE, null, i));
      }
    }
  }

  /** The processes that a term names, given the roster: none if its process is a variable. */
  static List<String> namedBy(Term term, Collection<String> roster) {
    if (term.process() instanceof Glob glob) {
      return roster.stream().filter(glob::matches).toList();
    }
    return term.process() instanceof Name name ? List.of(name.text()) : List.of();
  }

  private void expand(int index, Term term, Map<String, Timeline> cast, FlagNames flags) {
    int flag = flags.find(term.flag(), term.key() != null);
    String key = term.key() instanceof Name name ? name.text() : "";
    int keyVariable = number(term.key());
    int processVariable = number(term.process());
    List<@Nullable Timeline> processes = new ArrayList<>();
    namedBy(term, cast.keySet()).forEach(name -> processes.add(cast.get(name)));
    if (processVariable != NO_VARIABLE) {
      processes.add(null);
    }
    for (Timeline process : processes) {
      atoms.add(
          new Atom(
              index,
              term.negated(),
              flag,
              term.flag(),
              key,
              keyVariable,
              process,
              processVariable));
    }
  }

  private int number(@Nullable Operand operand) {
    if (!(operand instanceof Variable variable)) {
      return NO_VARIABLE;
    }
    if (!variables.contains(variable.name())) {
      variables.add(variable.name());
    }
    return variables.indexOf(variable.name());
  }

  List<String> variables() {
    return variables;
  }

  boolean isProcess(int variable) {
    return isProcess[variable];
  }

  List<Atom> atoms() {
    return atoms;
  }

  /** The atoms whose rise can bring a new instance to life. Together they bind every variable. */
  List<Atom> triggers() {
    return triggers;
  }
}
