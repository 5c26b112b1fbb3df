package io.cutwatch.checker.match.once;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The processes that a term with ONCE is about, where a binding leaves that open. */
final class Scope {
  final Atom atom;

  private final RunIndex run;
  private final Term term;
  private final Operand processes;
  private @Nullable Set<String> ofRoster;

  Scope(RunIndex run, Atom atom, Term term) {
    this.run = run;
    this.atom = atom;
    this.term = term;
    processes = term.process();
  }

  /** Whether it counts processes of any name, and not the names of the roster. */
  boolean countsProcesses() {
    return processes instanceof AtLeast;
  }

  /** In order. Not for one that {@link #countsProcesses}. */
  Set<String> names(Binding binding) {
    if (processes instanceof Variable) {
      return Set.of(requireNonNull(binding.processOf(atom)).process());
    }
    if (ofRoster == null) {
      Set<String> all =
          processes instanceof Name name ? Set.of(name.text()) : requireNonNull(run.roster());
      ofRoster = new LinkedHashSet<>(all.stream().filter(term::appliesTo).sorted().toList());
    }
    return ofRoster;
  }

  boolean admits(Timeline process, Binding binding) {
    return (countsProcesses() || processes instanceof Name)
        ? term.appliesTo(process.process())
        : names(binding).contains(process.process());
  }

  /** On how many of its names, or processes, the term must hold. */
  int needed(Binding binding) {
    return processes instanceof AtLeast some ? some.count() : names(binding).size() - spared();
  }

  /** On how many of its names it need not. */
  int spared() {
    return processes instanceof AllBut most ? most.count() : 0;
  }

  Literal on(Timeline process, Binding binding) {
    return new Literal(
        process, atom.negated(), atom.flag(), atom.flagName(), requireNonNull(binding.keyOf(atom)));
  }
}
