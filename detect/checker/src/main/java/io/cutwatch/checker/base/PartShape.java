package io.cutwatch.checker.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A local part whose keys may be variables. A <em>binding</em> gives a key for each variable, in
 * their order. A key with parts counts as one variable.
 *
 * <p>A variable that only negated terms use has endless keys for which the part holds. Those are
 * counted together under {@link #ANY}, and a key that was ever up only has the difference.
 */
final class PartShape {
  /** Stands for the keys whose flags are all down. No key has a lone surrogate. */
  static final String ANY = "\ud800";

  /** A term without its process. The key is empty if there is none, or if it is a variable. */
  record Slot(boolean negated, FlagKind flag, String key, int variable) {
    String keyIn(List<String> binding) {
      return variable < 0 ? key : binding.get(variable);
    }
  }

  private final List<Operand> variables = new ArrayList<>();
  private final List<Slot> slots;
  private final KeyLinks links;
  private final String text;

  /** A bit for each variable that only negated terms use. */
  private final long unbound;

  private PartShape(List<Term> terms, List<Condition.Order> orders) {
    slots =
        terms.stream()
            .sorted(Comparator.comparing(Term::flag).thenComparing(Term::negated))
            .map(this::slotOf)
            .distinct()
            .toList();
    Packing spelled = new Packing();
    long bound = 0;
    for (Slot slot : slots) {
      spelled.flag(slot.negated).text(slot.flag.name()).flag(slot.flag.keyed());
      spelled.text(slot.key).signed(slot.variable);
      bound |= slot.negated || slot.variable < 0 ? 0 : 1L << slot.variable;
    }
    links = new KeyLinks(variables, orders);
    links.spell(spelled);
    text = spelled.toString(ISO_8859_1);
    unbound = ((1L << variables.size()) - 1) & ~bound;
  }

  private Slot slotOf(Term term) {
    int variable = -1;
    if (!term.keyVariables().isEmpty()) {
      if (!variables.contains(term.key())) {
        variables.add(term.key());
      }
      variable = variables.indexOf(term.key());
    }
    String key = term.key() instanceof Name name ? name.text() : "";
    return new Slot(term.negated(), FlagKind.of(term), key, variable);
  }

  /** Every part that an instance of the condition can have on a process of this name. */
  static List<PartShape> of(Condition condition, String process) {
    List<Term> named = new ArrayList<>();
    List<Term> counted = new ArrayList<>();
    Map<Operand, List<Term>> byVariable = new LinkedHashMap<>();
    for (Term term : condition.terms()) {
      if (term.process() instanceof Variable) {
        byVariable.computeIfAbsent(term.process(), variable -> new ArrayList<>()).add(term);
      } else if (term.appliesTo(process) && !term.countsHolds()) {
        (term.counts() ? counted : named).add(term);
      }
    }
    List<List<Term>> parts = new ArrayList<>(byVariable.values());
    if (!named.isEmpty()) {
      parts.add(named);
      for (List<Term> own : byVariable.values()) {
        parts.add(Stream.concat(named.stream(), own.stream()).toList());
      }
    }
    for (Term term : counted) {
      List.copyOf(parts)
          .forEach(part -> parts.add(Stream.concat(part.stream(), Stream.of(term)).toList()));
      parts.add(List.of(term));
    }
    return parts.stream().map(part -> new PartShape(part, condition.orders())).toList();
  }

  /** That of a part with no variable left. */
  static PartShape of(Set<GroundTerm> part) {
    var anyone = new Name("");
    return new PartShape(
        part.stream()
            .map(t -> new Term(t.negated(), t.flag(), t.keyed() ? new Name(t.key()) : null, anyone))
            .toList(),
        List.of());
  }

  /** Equal for shapes that differ only in the names of their variables. It is stored. */
  String text() {
    return text;
  }

  List<Slot> slots() {
    return slots;
  }

  KeyLinks links() {
    return links;
  }

  List<Operand> variables() {
    return variables;
  }

  /** Whether the shape is one term, which any rise of its flag makes hold. Most parts are. */
  boolean isOneFlagUp() {
    Slot only = slots.get(0);
    return slots.size() == 1 && !only.negated && (only.variable >= 0 || !only.flag.keyed());
  }

  /** Whether it has a count for each binding alone, so that without that its numbers are lower. */
  boolean mayBeForgotten() {
    return !variables.isEmpty() && unbound == 0;
  }

  boolean isUnbound(int variable) {
    return ((unbound >> variable) & 1) != 0;
  }

  /**
   * The binding with {@link #ANY} for each subset of its unbound variables' keys. The number of
   * replaced keys is odd in just those with an odd number of bits in their index.
   */
  List<List<String>> generalisations(List<String> binding) {
    List<List<String>> all = new ArrayList<>(List.of(binding));
    for (int variable = 0; variable < binding.size(); variable++) {
      if (isUnbound(variable) && !binding.get(variable).equals(ANY)) {
        for (List<String> narrower : List.copyOf(all)) {
          List<String> wider = new ArrayList<>(narrower);
          wider.set(variable, ANY);
          all.add(wider);
        }
      }
    }
    return all;
  }

  /** The binding's key in its table of {@link Counts}. */
  static String spell(List<String> binding) {
    var spelled = new StringBuilder();
    for (String key : binding) {
      if (key.equals(ANY)) {
        spelled.append('*');
      } else {
        spelled.append((char) ('0' + key.length())).append(key);
      }
    }
    return spelled.toString();
  }
}
