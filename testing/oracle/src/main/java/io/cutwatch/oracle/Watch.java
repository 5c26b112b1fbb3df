package io.cutwatch.oracle;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A named conjunction of terms. */
public record Watch(
    String name,
    List<Term> terms,
    List<Constraint> constraints,
    @Nullable Long withinMicros,
    @Nullable Long forMicros,
    boolean whileAlive,
    @Nullable Long sinceMicros) {

  public Watch(
      String name, List<Term> terms, @Nullable Long withinMicros, @Nullable Long sinceMicros) {
    this(name, terms, List.of(), withinMicros, null, false, sinceMicros);
  }

  /**
   * {@code variable != other} if the other is a variable too, and else {@code variable IN other}.
   */
  public record Constraint(String variable, String other) {
    /** True as well while one of its variables has no value. */
    public boolean allows(Map<String, String> binding) {
      String value = binding.get(variable);
      return value == null
          || (isVariable(other) ? !value.equals(binding.get(other)) : glob(other).test(value));
    }

    @Override
    public String toString() {
      return variable + (isVariable(other) ? " != " + other : " IN " + Syntax.name(other));
    }
  }

  /**
   * {@code [ALL] [NOT] flag[key]@process}. A key or process that starts with {@code $} is a
   * variable. With {@code all}, or with {@code atLeast} above 0, the process is a glob.
   */
  public record Term(
      boolean all,
      int atLeast,
      boolean negated,
      String flag,
      @Nullable String key,
      String process) {

    public Term(boolean all, boolean negated, String flag, @Nullable String key, String process) {
      this(all, 0, negated, flag, key, process);
    }

    /** The same flag and value on one process, or on a variable. */
    public Term on(String other) {
      return new Term(false, negated, flag, key, other);
    }

    public List<String> variables() {
      return Stream.of(key, process).filter(text -> text != null && isVariable(text)).toList();
    }

    /** The processes of the roster that this term, with no variable as its process, is about. */
    public List<String> processesIn(Collection<String> roster) {
      return roster.stream().filter(all || atLeast > 0 ? glob(process) : process::equals).toList();
    }

    @Override
    public String toString() {
      return (all ? "ALL " : "")
          + (atLeast > 0 ? "AT LEAST " + atLeast + " " : "")
          + (negated ? "NOT " : "")
          + Syntax.name(flag)
          + (key == null ? "" : "[" + spell(key) + "]")
          + "@"
          + spell(process);
    }

    private static String spell(String operand) {
      return isVariable(operand) ? operand : Syntax.name(operand);
    }
  }

  public Watch withName(String other) {
    return new Watch(other, terms, constraints, withinMicros, forMicros, whileAlive, sinceMicros);
  }

  public Watch withTerms(List<Term> others) {
    return new Watch(name, others, constraints, withinMicros, forMicros, whileAlive, sinceMicros);
  }

  public Watch withConstraints(List<Constraint> others) {
    return new Watch(name, terms, others, withinMicros, forMicros, whileAlive, sinceMicros);
  }

  public Watch withLimits(
      @Nullable Long within, @Nullable Long lasting, boolean alive, @Nullable Long since) {
    return new Watch(name, terms, constraints, within, lasting, alive, since);
  }

  private static Predicate<String> glob(String glob) {
    String regex =
        Arrays.stream(glob.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining(".*"));
    return Pattern.compile(regex).asMatchPredicate();
  }

  static boolean isVariable(String operand) {
    return operand.startsWith("$");
  }

  /** The text of the condition. It has no place for {@link #sinceMicros}. */
  public String condition() {
    return Stream.concat(terms.stream(), constraints.stream())
            .map(Object::toString)
            .collect(Collectors.joining(" AND "))
        + (forMicros == null ? "" : " FOR " + forMicros + "us")
        + (whileAlive ? " WHILE ALIVE" : "")
        + (withinMicros == null ? "" : " WITHIN " + withinMicros + "us");
  }

  /** Whether a run with this roster must accept the watch. */
  public boolean isValidFor(Collection<String> roster) {
    Set<String> bound = new HashSet<>();
    terms.stream().filter(term -> !term.negated()).forEach(term -> bound.addAll(term.variables()));
    for (Term term : terms) {
      if (!bound.containsAll(term.variables())
          || (!isVariable(term.process()) && term.processesIn(roster).isEmpty())) {
        return false;
      }
    }
    for (Constraint constraint : constraints) {
      boolean valid =
          isVariable(constraint.other)
              ? bound.contains(constraint.other) && !constraint.other.equals(constraint.variable)
              : roster.stream().anyMatch(glob(constraint.other))
                  && terms.stream().anyMatch(term -> term.process.equals(constraint.variable));
      if (!valid || !bound.contains(constraint.variable)) {
        return false;
      }
    }
    return !terms.isEmpty();
  }
}
