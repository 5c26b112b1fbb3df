package io.cutwatch.checker.match.pattern;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.watch.Condition;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Any process of a name can meet a term with ONCE, whichever meets the name's other terms. So such
 * a term gets a <em>proxy</em>: a process variable of its own, which must have the name of what the
 * watch wrote, may equal any other, and is never reported. The plain terms of a group share one for
 * each name.
 */
public final class Proxies {
  private final Condition condition;
  private final List<String> variables;

  // By variable, for a proxy: the variable or else the name that it stands in for.
  private final int[] principals;
  private final @Nullable String[] names;

  private long proxies;
  private long tied;

  Proxies(Condition given) {
    Set<Operand> taken = new HashSet<>();
    given.sides().filter(term -> !term.once()).forEach(term -> taken.add(term.process()));
    Map<String, Operand> written = new HashMap<>();
    List<Term> terms = new ArrayList<>();
    for (Term term : given.terms()) {
      Operand process = term.process();
      boolean hasItsOwn =
          term.once()
              && !term.negated()
              && (process instanceof Name || (process instanceof Variable && !taken.add(process)));
      boolean sharesOne = term.group() != null && !term.once() && process instanceof Name;
      if (hasItsOwn || sharesOne) {
        var proxy = new Variable(DerivedFlag.MARK + (sharesOne ? "@" + process : terms.size()));
        written.put(proxy.name(), process);
        terms.add(term.on(proxy));
      } else {
        terms.add(term);
      }
    }
    condition = FlagsOnly.derived(written.isEmpty() ? given : given.withTerms(terms));
    variables = variablesOf(condition.terms());
    principals = new int[variables.size()];
    names = new String[variables.size()];
    for (int i = 0; i < variables.size(); i++) {
      Operand principal = written.get(variables.get(i));
      principals[i] =
          principal instanceof Variable own ? variables.indexOf(own.name()) : NO_VARIABLE;
      names[i] = principal instanceof Name name ? name.text() : null;
      proxies |= principal == null ? 0 : Symmetry.bit(i);
      tied |= proxies | Symmetry.bit(principals[i]);
    }
  }

  private static List<String> variablesOf(List<Term> terms) {
    return terms.stream()
        .flatMap(term -> Stream.concat(term.keyVariables().stream(), Stream.of(term.process())))
        .filter(Variable.class::isInstance)
        .map(operand -> ((Variable) operand).name())
        .distinct()
        .toList();
  }

  /** With proxies, and with derived flags. */
  Condition condition() {
    return condition;
  }

  List<String> variables() {
    return variables;
  }

  public boolean isProxy(int variable) {
    return (proxies & Symmetry.bit(variable)) != 0;
  }

  /** Whether it is a proxy, or has one. */
  public boolean isTied(int variable) {
    return (tied & Symmetry.bit(variable)) != 0;
  }

  /** The variable whose text names this one's process. It has none if {@link #nameOf} does. */
  public int namerOf(int variable) {
    return isProxy(variable) ? principals[variable] : variable;
  }

  /** Null unless it is a proxy for a name. */
  public @Nullable String nameOf(int variable) {
    return isProxy(variable) ? names[variable] : null;
  }
}
