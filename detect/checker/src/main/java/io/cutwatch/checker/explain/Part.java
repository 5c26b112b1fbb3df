package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The terms that one instance of a watch puts on one process, with no variable left. */
record Part(List<Term> terms) {
  /** The part has no terms if the detection does not show which they are. */
  static Part of(
      Condition condition, Detection detection, String process, @Nullable Set<String> roster) {
    Map<String, String> bindings = detection.bindings();
    List<CutEntry> cut = detection.cut();
    var name = new Name(process);
    List<Term> terms =
        condition.terms().stream()
            .filter(
                term ->
                    term.process() instanceof Variable
                        ? bind(term.process(), bindings).equals(name)
                        : term.appliesTo(process) && !term.leavesOut(process, roster))
            .toList();
    if (terms.size() > 1 && terms.stream().anyMatch(term -> mayLeaveOut(term, cut))) {
      return new Part(List.of());
    }
    return new Part(
        terms.stream()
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

  /** Whether the cut has more processes that fit the term than it counts. */
  private static boolean mayLeaveOut(Term term, List<CutEntry> cut) {
    return term.process() instanceof AtLeast some
        && cut.stream().filter(entry -> term.appliesTo(entry.process())).count() != some.count();
  }

  private static Operand bind(Operand operand, Map<String, String> bindings) {
    return operand instanceof Variable || operand instanceof KeyParts
        ? new Name(KeyParts.textOf(operand, each -> bindings.getOrDefault(each.name(), "")))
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
