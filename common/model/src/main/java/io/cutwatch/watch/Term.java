package io.cutwatch.watch;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code [quantifier] [NOT] [ONCE] flag[key]@process [comparison]}. The process is a {@link Glob}
 * under ALL, an {@link AtLeast} under AT LEAST and TWICE, and an {@link AllBut} under AT MOST.
 *
 * @param negated under AT MOST, the opposite of what the watch writes
 * @param key a {@link Name}, a {@link Variable}, {@link KeyParts}, or {@link Glob#ANY} for {@code
 *     [*]}
 * @param comparison null unless {@code flag} names a gauge
 * @param once the flag or comparison counts from its first rise for ever. NOT applies after that
 * @param group null unless it stands within {@code ONCE (...)}
 */
public record Term(
    boolean negated,
    String flag,
    @Nullable Operand key,
    Operand process,
    @Nullable GaugeComparison comparison,
    boolean once,
    @Nullable Group group) {

  /** What follows the terms within the parentheses. A watch has at most one group. */
  public record Group(@Nullable Long withinMicros) {}

  public Term(
      boolean negated,
      String flag,
      @Nullable Operand key,
      Operand process,
      @Nullable GaugeComparison comparison) {
    this(negated, flag, key, process, comparison, false, null);
  }

  public Term(boolean negated, String flag, @Nullable Operand key, Operand process) {
    this(negated, flag, key, process, null);
  }

  public Term withOnce(boolean other) {
    return new Term(negated, flag, key, process, comparison, other, group);
  }

  public Term in(@Nullable Group other) {
    return new Term(negated, flag, key, process, comparison, once, other);
  }

  public Term on(Operand other) {
    return new Term(negated, flag, key, other, comparison, once, group);
  }

  /** Whether it has ONCE or stands in the group, and so is in no local part of the watch itself. */
  public boolean isUnderOnce() {
    return once || group != null;
  }

  /** Whether some instance of its watch puts the term on this process. */
  public boolean appliesTo(String processName) {
    return fits(process, processName);
  }

  /** Whether some instance of its watch makes the term a test of this flag. */
  public boolean isAbout(FlagName name) {
    return flag.equals(name.name()) && fits(key, name.key());
  }

  private static boolean fits(@Nullable Operand operand, @Nullable String value) {
    if (operand == null || value == null) {
      return operand == null && value == null;
    }
    return operand instanceof Variable
        || (operand instanceof Name name && name.text().equals(value))
        || (operand instanceof KeyParts parts && parts.fits(value))
        || (operand instanceof Glob glob && glob.matches(value))
        || (operand instanceof AtLeast some && some.glob().matches(value))
        || (operand instanceof AllBut most && most.glob().matches(value));
  }

  /** Whether it has HOLDS, TWICE or CYCLE. */
  public boolean countsHolds() {
    return process instanceof AtLeast some && some.counted() != AtLeast.Counted.PROCESSES;
  }

  /** Whether it has TWICE or CYCLE ONCE, whose holds never end. */
  public boolean isTwice() {
    return counts(AtLeast.Counted.HOLDS_BEGUN) || counts(AtLeast.Counted.ARCS_BEGUN);
  }

  public boolean isCycle() {
    return counts(AtLeast.Counted.ARCS) || counts(AtLeast.Counted.ARCS_BEGUN);
  }

  private boolean counts(AtLeast.Counted counted) {
    return process instanceof AtLeast some && some.counted() == counted;
  }

  /** Whether a match chooses where it holds: it has AT LEAST, AT MOST or TWICE. */
  public boolean counts() {
    return process instanceof AtLeast || process instanceof AllBut;
  }

  /** The variables that stand for its key, or for parts of it. */
  public List<Variable> keyVariables() {
    if (key instanceof KeyParts divided) {
      return divided.parts().stream()
          .filter(Variable.class::isInstance)
          .map(Variable.class::cast)
          .distinct()
          .toList();
    }
    return key instanceof Variable variable ? List.of(variable) : List.of();
  }

  /** Whether its key is a name or has parts, so that it is about only some of its flag's keys. */
  public boolean selectsKeys() {
    return key instanceof Name || key instanceof KeyParts;
  }

  /** The term, and the other gauge if it compares two. */
  public List<Term> sides() {
    Term other = comparison == null ? null : comparison.other();
    return other == null ? List.of(this) : List.of(this, other);
  }

  /** Whether it compares its gauge with one that the watch puts on another process. */
  public boolean comparesProcesses() {
    Term other = comparison == null ? null : comparison.other();
    return other != null && !other.process.equals(process);
  }

  /** Whether it has ALL, and the roster is known to lack the process. */
  public boolean leavesOut(String name, @Nullable Set<String> roster) {
    return process instanceof Glob && roster != null && !roster.contains(name);
  }

  /** Its flag or gauge, with any key. */
  public String spellFlag() {
    return Names.spell(flag)
        + (key == null
            ? ""
            : "[" + (key instanceof Name name ? Names.spellKey(name.text()) : key) + "]");
  }

  /** The same, with any comparison. */
  public String spellTest() {
    return spellFlag() + (comparison == null ? "" : " " + comparison);
  }

  /** The term as a watch spells it. It parses back to an equal term. */
  @Override
  public String toString() {
    return (process instanceof Glob ? "ALL " : "")
        + (process instanceof AtLeast some ? some.quantifier() : "")
        + (process instanceof AllBut most ? "AT MOST " + most.count() + " " : "")
        + (negated != (process instanceof AllBut) ? "NOT " : "")
        + (once ? "ONCE " : "")
        + spellFlag()
        + "@"
        + process
        + (comparison == null ? "" : " " + comparison);
  }
}
