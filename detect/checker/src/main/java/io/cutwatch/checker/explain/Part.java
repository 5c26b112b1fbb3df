package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.GaugeComparison;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Relation;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The terms that one instance of a watch puts on one process, with no variable left.
 *
 * @param unsure further terms, of counts that may or may not have taken this process
 */
record Part(List<Term> terms, List<Term> unsure) {
  static final Part UNKNOWN = new Part(List.of(), List.of());

  /** Bindings do not say which namesake a term is about, so it is known only if all are alike. */
  static Part ofNamesake(
      Condition condition, Detection detection, String name, @Nullable Set<String> roster) {
    Part ofAll = condition.hasGauges() ? UNKNOWN : of(condition, detection, name, roster);
    return ofAll.terms.size() == 1 && ofAll.unsure.isEmpty() ? ofAll : UNKNOWN;
  }

  /** The part has no terms if the detection does not show which they are. */
  static Part of(
      Condition condition, Detection detection, String process, @Nullable Set<String> roster) {
    Map<String, String> bindings = detection.bindings();
    List<CutEntry> cut = detection.cut();
    var name = new Name(process);
    List<Term> terms =
        condition.terms().stream()
            .filter(term -> !term.countsHolds() && !term.once())
            .flatMap(
                term ->
                    term.comparesProcesses() ? valuesOf(term, detection, process) : Stream.of(term))
            .filter(
                term ->
                    term.process() instanceof Variable
                        ? bind(term.process(), bindings).equals(name)
                        : term.appliesTo(process) && !term.leavesOut(process, roster))
            .toList();
    List<Term> unsure =
        terms.stream().filter(term -> terms.size() > 1 && mayLeaveOut(term, cut)).toList();
    if (unsure.stream().anyMatch(term -> term.comparison() != null)) {
      return UNKNOWN;
    }
    return new Part(
        terms.stream()
            .filter(term -> !unsure.contains(term))
            .map(term -> ground(term, name, bindings))
            .distinct()
            .toList(),
        unsure.stream().map(term -> ground(term, name, bindings)).toList());
  }

  /** Each side keeps the value that it has on this process. */
  private static Stream<Term> valuesOf(Term paired, Detection detection, String process) {
    Map<String, Long> values =
        detection.cut().stream()
            .filter(entry -> entry.process().equals(process))
            .findAny()
            .orElseThrow()
            .values();
    List<Term> sides = new ArrayList<>();
    for (Term side : paired.sides()) {
      Long value = values.get(ground(side, new Name(process), detection.bindings()).spellFlag());
      if (value != null) {
        sides.add(
            new Term(
                false,
                side.flag(),
                side.key(),
                side.process(),
                new GaugeComparison(Relation.EQUAL, null, value)));
      }
    }
    return sides.stream();
  }

  private static Term ground(Term term, Name process, Map<String, String> bindings) {
    GaugeComparison with = term.comparison();
    if (with != null && with.other() != null) {
      with =
          new GaugeComparison(
              with.relation(), ground(with.other(), process, bindings), with.constant());
    }
    return new Term(
        term.negated(),
        term.flag(),
        term.key() == null ? null : bind(term.key(), bindings),
        process,
        with);
  }

  /** Whether the cut has more processes that fit the term than it counts. */
  private static boolean mayLeaveOut(Term term, List<CutEntry> cut) {
    return term.process() instanceof AllBut
        || (term.process() instanceof AtLeast some
            && cut.stream()
                    .filter(entry -> entry.hold() == null && term.appliesTo(entry.process()))
                    .count()
                != some.count());
  }

  private static Operand bind(Operand operand, Map<String, String> bindings) {
    return operand instanceof Variable || operand instanceof KeyParts
        ? new Name(KeyParts.textOf(operand, each -> bindings.getOrDefault(each.name(), "")))
        : operand;
  }

  /**
   * Whether this event ends an interval in which the terms hold, but for their {@link Comparisons}.
   */
  boolean isEndedBy(EventCursor event, FlagNames flags) {
    return endsAny(terms, event, flags) || event.splits();
  }

  boolean mayBeEndedBy(EventCursor event, FlagNames flags) {
    return endsAny(unsure, event, flags);
  }

  private static boolean endsAny(List<Term> terms, EventCursor event, FlagNames flags) {
    for (Term term : terms) {
      if (term.comparison() == null
          && event.flag() == flags.find(term.flag(), term.key() != null)
          && event.raises() == term.negated()
          && (!(term.key() instanceof Name key) || key.text().equals(event.key().text()))) {
        return true;
      }
    }
    return false;
  }

  boolean hasComparisons() {
    return terms.stream().anyMatch(term -> term.comparison() != null);
  }

  List<String> spelled() {
    return terms.stream().map(Term::toString).toList();
  }
}
