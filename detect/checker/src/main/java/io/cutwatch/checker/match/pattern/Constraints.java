package io.cutwatch.checker.match.pattern;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;

import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a condition's {@code !=}, orders and IN ask of its variables. */
public final class Constraints {
  private final BitSet processes = new BitSet();
  private final BitSet keys = new BitSet();
  private final List<Set<List<Glob>>> globs = new ArrayList<>();

  private final List<Set<String>> excluded = new ArrayList<>();
  private final List<List<Inequality>> inequalities = new ArrayList<>();

  /** For each variable, a bit for each that must differ from it. */
  private final long[] different;

  Constraints(Condition condition, List<String> variables) {
    different = new long[variables.size()];
    for (int i = 0; i < variables.size(); i++) {
      globs.add(new HashSet<>());
      excluded.add(new HashSet<>());
      inequalities.add(new ArrayList<>());
    }
    for (Term term : condition.terms()) {
      if (term.process() instanceof Variable process) {
        processes.set(variables.indexOf(process.name()));
      }
      term.keyVariables().forEach(key -> keys.set(variables.indexOf(key.name())));
    }
    for (Condition.Exclusion each : condition.exclusions()) {
      excluded.get(variables.indexOf(each.variable().name())).add(each.text());
    }
    condition.orders().forEach(order -> add(order, variables));
    for (Condition.Restriction each : condition.restrictions()) {
      globs.get(variables.indexOf(each.variable().name())).add(each.anyOf());
    }
    for (Condition.Difference each : condition.differences()) {
      int one = variables.indexOf(each.one().name());
      int other = variables.indexOf(each.other().name());
      // Two processes differ anyway, even if they share a name.
      if (keys.get(one) || keys.get(other)) {
        different[one] |= 1L << other;
        different[other] |= 1L << one;
      }
    }
  }

  private void add(Condition.Order order, List<String> variables) {
    int left = variables.indexOf(order.left().name());
    int right = order.right() == null ? NO_VARIABLE : variables.indexOf(order.right().name());
    inequalities.get(left).add(new Inequality(order.relation(), right, order.constant(), true));
    if (right != NO_VARIABLE) {
      inequalities.get(right).add(new Inequality(order.relation(), left, order.constant(), false));
    }
  }

  boolean isProcess(int variable) {
    return processes.get(variable);
  }

  boolean isKey(int variable) {
    return keys.get(variable);
  }

  /** False if the variable {@link #admits(int, String)} any text. */
  public boolean limitsText(int variable) {
    return !globs.get(variable).isEmpty() || !excluded.get(variable).isEmpty();
  }

  public boolean admits(int variable, String text) {
    return !limitsText(variable)
        || (!excluded.get(variable).contains(text)
            && globs.get(variable).stream()
                .allMatch(anyOf -> anyOf.stream().anyMatch(glob -> glob.matches(text))));
  }

  /** By the variable's orders with constants. */
  public boolean admits(int variable, long number) {
    for (Inequality each : inequalities.get(variable)) {
      if (each.other() == NO_VARIABLE && !each.holds(number, 0)) {
        return false;
      }
    }
    return true;
  }

  public boolean isOrdered(int variable) {
    return !inequalities.get(variable).isEmpty();
  }

  public List<Inequality> inequalities(int variable) {
    return inequalities.get(variable);
  }

  /** Whether the variable's orders allow it this text, beside those that others have so far. */
  boolean isInOrder(int variable, String text, @Nullable String[] texts) {
    if (!isOrdered(variable)) {
      return true;
    }
    Long number = Names.wholeNumber(text);
    if (number == null || !admits(variable, number)) {
      return false;
    }
    for (Inequality each : inequalities.get(variable)) {
      String other = each.other() == NO_VARIABLE ? null : texts[each.other()];
      if (other != null && !each.holds(number, Long.parseLong(other))) {
        return false;
      }
    }
    return true;
  }

  /** A bit for each variable that a conjunct compares with this one. */
  public long comparedWith(int variable) {
    return inequalities.get(variable).stream()
        .mapToLong(each -> Symmetry.bit(each.other()))
        .reduce(different[variable], (a, b) -> a | b);
  }

  public long different(int variable) {
    return different[variable];
  }

  public boolean differ(int one, int other) {
    return (different[one] >> other & 1) != 0;
  }

  /** True only if the constraints stay the same if each variable is replaced by its image. */
  boolean areKeptBy(int[] image) {
    return IntStream.range(0, image.length)
        .allMatch(
            one ->
                globs.get(one).equals(globs.get(image[one]))
                    && excluded.get(one).equals(excluded.get(image[one]))
                    && (image[one] == one || !isOrdered(one))
                    && IntStream.range(0, one)
                        .allMatch(other -> differ(one, other) == differ(image[one], image[other])));
  }
}
