package io.cutwatch.oracle;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A named conjunction of terms. */
public record Watch(
    String name, List<Term> terms, @Nullable Long withinMicros, @Nullable Long sinceMicros) {

  /**
   * {@code [ALL] [NOT] flag[key]@process}. A key or process that starts with {@code $} is a
   * variable. With {@code all}, the process is a glob.
   */
  public record Term(
      boolean all, boolean negated, String flag, @Nullable String key, String process) {
    public List<String> variables() {
      return Stream.of(key, process).filter(text -> text != null && isVariable(text)).toList();
    }

    /** The processes of the roster that this term, with no variable as its process, is about. */
    public List<String> processesIn(Collection<String> roster) {
      String regex =
          all
              ? Arrays.stream(process.split("\\*", -1))
                  .map(Pattern::quote)
                  .collect(Collectors.joining(".*"))
              : Pattern.quote(process);
      return roster.stream().filter(Pattern.compile(regex).asMatchPredicate()).toList();
    }

    @Override
    public String toString() {
      return (all ? "ALL " : "")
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

  static boolean isVariable(String operand) {
    return operand.startsWith("$");
  }

  /** The text of the condition. It has no place for {@link #sinceMicros}. */
  public String condition() {
    return terms.stream().map(Term::toString).collect(Collectors.joining(" AND "))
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
    return !terms.isEmpty();
  }
}
