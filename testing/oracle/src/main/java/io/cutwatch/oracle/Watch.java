package io.cutwatch.oracle;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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

  /** {@code variable relation other + offset}, where the relation is IN, != or an order. */
  public record Constraint(String variable, String relation, String other, long offset) {
    /** With != if the other is a variable too, and else with IN. */
    public Constraint(String variable, String other) {
      this(variable, isVariable(other) ? "!=" : "IN", other, 0);
    }

    /** True as well while one of its variables has no value. */
    public boolean allows(Map<String, String> binding) {
      String value = binding.get(variable);
      String others = isVariable(other) ? binding.get(other) : other;
      if (value == null || others == null) {
        return true;
      }
      if (!isOrder()) {
        return relation.equals("IN") ? glob(other).test(value) : !value.equals(others);
      }
      if (!isNumber(value) || !isNumber(others)) {
        return false;
      }
      int sign =
          new BigInteger(value).compareTo(new BigInteger(others).add(BigInteger.valueOf(offset)));
      return relation.contains(sign < 0 ? "<" : sign > 0 ? ">" : "=");
    }

    boolean isOrder() {
      return !relation.equals("IN") && !relation.equals("!=");
    }

    private static boolean isNumber(String text) {
      return text.matches("-?[0-9]+") && new BigInteger(text).bitLength() < Long.SIZE;
    }

    @Override
    public String toString() {
      return variable
          + " "
          + relation
          + " "
          + Term.spell(other)
          + (offset == 0 ? "" : (offset > 0 ? " +" : " ") + offset);
    }
  }

  /**
   * {@code [ALL] [NOT] [ONCE] flag[key]@process}. A key or process that starts with {@code $} is a
   * variable, and so is such a part of a key, between commas. With {@code all}, or with {@code
   * atLeast} above 0, the process is a glob.
   */
  public record Term(
      boolean all,
      int atLeast,
      boolean negated,
      String flag,
      @Nullable String key,
      String process,
      Count count,
      boolean once,
      boolean inGroup) {

    /** What {@code atLeast} counts. AT MOST n is FEWER than n + 1. */
    public enum Count {
      PROCESSES,
      FEWER,
      HOLDS,
      TWICE
    }

    public Term(
        boolean all,
        int atLeast,
        boolean negated,
        String flag,
        @Nullable String key,
        String process) {
      this(all, atLeast, negated, flag, key, process, Count.PROCESSES);
    }

    public Term(
        boolean all,
        int atLeast,
        boolean negated,
        String flag,
        @Nullable String key,
        String process,
        Count count) {
      this(all, atLeast, negated, flag, key, process, count, false, false);
    }

    public Term(boolean all, boolean negated, String flag, @Nullable String key, String process) {
      this(all, 0, negated, flag, key, process);
    }

    /** The same flag and value on one process, or on a variable. */
    public Term on(String other) {
      return new Term(false, negated, flag, key, other);
    }

    public Term withFlag(String other) {
      return new Term(all, atLeast, negated, other, key, process, count, once, inGroup);
    }

    public Term withKey(@Nullable String other) {
      return new Term(all, atLeast, negated, flag, other, process, count, once, inGroup);
    }

    public Term withOnce() {
      return new Term(all, atLeast, negated, flag, key, process, count, true, inGroup);
    }

    /** The watch's WITHIN is then the group's. */
    public Term grouped() {
      return new Term(all, atLeast, negated, flag, key, process, count, once, true);
    }

    /** With one variable in place of all the parts of its key. */
    public Term withWholeKey(String variable) {
      return withFlag(GaugeTest.withWholeKey(flag)).withKey(variable);
    }

    public boolean countsHolds() {
      return count == Count.HOLDS || count == Count.TWICE;
    }

    public List<String> variables() {
      return Stream.concat(keyParts().stream(), Stream.of(process))
          .filter(Watch::isVariable)
          .toList();
    }

    List<String> keyParts() {
      return key == null ? List.of() : List.of(key.split(",", -1));
    }

    /** With each part replaced by its value. */
    @Nullable String keyBy(Function<String, String> values) {
      return key == null ? null : keyParts().stream().map(values).collect(Collectors.joining(","));
    }

    /** The processes of the roster that this term, with no variable as its process, is about. */
    public List<String> processesIn(Collection<String> roster) {
      return roster.stream().filter(all || atLeast > 0 ? glob(process) : process::equals).toList();
    }

    @Override
    public String toString() {
      return (all ? "ALL " : "")
          + switch (count) {
            case PROCESSES -> atLeast > 0 ? "AT LEAST " + atLeast + " " : "";
            case FEWER -> "AT MOST " + (atLeast - 1) + " ";
            case HOLDS -> "AT LEAST " + atLeast + " HOLDS ";
            case TWICE -> "TWICE ";
          }
          + (negated ? "NOT " : "")
          + (once ? "ONCE " : "")
          + Syntax.name(flag)
          + (key == null ? "" : "[" + keyBy(Term::spell) + "]")
          + "@"
          + spell(process);
    }

    private static String spell(String operand) {
      return isVariable(operand) ? operand : Syntax.name(operand);
    }
  }

  /** If so, an instance can have several matches that no other precedes. */
  public boolean comparesProcesses() {
    return terms.stream().anyMatch(term -> GaugeTest.isSide(term.flag));
  }

  public boolean hasGauges() {
    return terms.stream().anyMatch(term -> GaugeTest.named(term.flag) != null);
  }

  public boolean hasOnce() {
    return terms.stream().anyMatch(term -> term.once || term.inGroup);
  }

  public boolean hasGroup() {
    return terms.stream().anyMatch(Term::inGroup);
  }

  public boolean hasHolds() {
    return terms.stream().anyMatch(Term::countsHolds);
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
    String within = withinMicros == null ? "" : " WITHIN " + withinMicros + "us";
    Stream<String> group =
        Stream.of(terms.stream().filter(Term::inGroup).map(Term::toString).toList())
            .filter(own -> !own.isEmpty())
            .map(own -> "ONCE (" + String.join(" AND ", own) + within + ")");
    List<Term> outer = terms.stream().filter(term -> !term.inGroup).toList();
    return Stream.concat(Stream.concat(GaugeTest.spell(outer), group), constraints.stream())
            .map(Object::toString)
            .collect(Collectors.joining(" AND "))
        + (forMicros == null ? "" : " FOR " + forMicros + "us")
        + (whileAlive ? " WHILE ALIVE" : "")
        + (hasGroup() ? "" : within);
  }

  /** True only if a run with this roster must accept the watch. */
  public boolean isValidFor(Collection<String> roster) {
    Set<String> bound = new HashSet<>();
    terms.stream()
        .filter(term -> !term.negated() && term.count != Term.Count.FEWER)
        .forEach(term -> bound.addAll(term.variables()));
    for (Term term : terms) {
      if (!bound.containsAll(term.variables())
          || (term.count == Term.Count.FEWER && term.processesIn(roster).size() < term.atLeast)
          || (!isVariable(term.process()) && term.processesIn(roster).isEmpty())) {
        return false;
      }
    }
    for (Constraint constraint : constraints) {
      boolean valid =
          isVariable(constraint.other)
              ? bound.contains(constraint.other) && !constraint.other.equals(constraint.variable)
              : !constraint.relation.equals("IN")
                  || (terms.stream().anyMatch(term -> term.process.equals(constraint.variable))
                      ? roster.stream().anyMatch(glob(constraint.other))
                      : terms.stream().anyMatch(term -> term.keyParts().size() > 1));
      if (!valid || !bound.contains(constraint.variable)) {
        return false;
      }
    }
    return (!hasHolds()
            || terms.stream()
                .anyMatch(term -> term.countsHolds() && term.variables().containsAll(bound)))
        && !terms.isEmpty()
        && GaugeTest.allows(terms);
  }
}
