package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.List;
import java.util.Map;

/** The terms that one instance of a watch puts on one process, with no variable left. */
record Part(List<Term> terms) {
  static Part of(Condition condition, Map<String, String> bindings, String process) {
    var name = new Name(process);
    return new Part(
        condition.terms().stream()
            .filter(
                term ->
                    term.process() instanceof Glob glob
                        ? glob.matches(process)
                        : bind(term.process(), bindings).equals(name))
            .map(
                term ->
                    new Term(
                        term.negated(),
                        term.flag(),
                        term.key() == null ? null : bind(term.key(), bindings),
                        name))
            .distinct()
            .toList());
  }

  private static Operand bind(Operand operand, Map<String, String> bindings) {
    return operand instanceof Variable variable
        ? new Name(bindings.getOrDefault(variable.name(), ""))
        : operand;
  }

  /** Whether this event ends an interval in which the terms hold. */
  boolean isEndedBy(EventCursor event, FlagNames flags) {
    for (Term term : terms) {
      if (event.flag() == flags.find(term.flag(), term.key() != null)
          && event.raises() == term.negated()
          && (!(term.key() instanceof Name key) || key.text().equals(event.key().text()))) {
        return true;
      }
    }
    return event.splits();
  }

  List<String> spelled() {
    return terms.stream().map(Term::toString).toList();
  }
}
