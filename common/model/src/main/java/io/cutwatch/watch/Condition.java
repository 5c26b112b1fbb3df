package io.cutwatch.watch;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parsed condition: every term holds at once, under a binding that meets the constraints. */
public record Condition(
    List<Term> terms,
    List<Difference> differences,
    List<Restriction> restrictions,
    List<Exclusion> exclusions,
    List<Order> orders,
    @Nullable Long withinMicros,
    @Nullable Long forMicros,
    boolean whileAlive) {

  /** {@code $one != $other}. */
  public record Difference(Variable one, Variable other) {}

  /** {@code $variable != text}. */
  public record Exclusion(Variable variable, String text) {}

  /** {@code $left < $right + constant} and the like, on keys that are whole numbers. */
  public record Order(Variable left, Relation relation, @Nullable Variable right, long constant) {
    /** With no variable on the right, its value is 0. */
    public boolean holds(long leftValue, long rightValue) {
      return relation.holds(leftValue, rightValue, constant);
    }

    boolean holds(String leftKey, String rightKey) {
      Long leftValue = Names.wholeNumber(leftKey);
      Long rightValue = Names.wholeNumber(rightKey);
      return leftValue != null && rightValue != null && holds(leftValue, rightValue);
    }

    public List<Variable> variables() {
      return right == null ? List.of(left) : List.of(left, right);
    }

    @Override
    public String toString() {
      return left + " " + relation + " " + GaugeComparison.spellSum(right, constant);
    }
  }

  /** {@code $variable IN glob}. Only a condition that stands for several has alternatives. */
  public record Restriction(Variable variable, List<Glob> anyOf) {
    public Restriction(Variable variable, Glob glob) {
      this(variable, List.of(glob));
    }

    public boolean admits(String process) {
      for (Glob glob : anyOf) {
        if (glob.matches(process)) {
          return true;
        }
      }
      return false;
    }
  }

  /** Whether these values of some variables, by name, break no constraint. */
  boolean allows(Map<String, String> values) {
    Function<Variable, @Nullable String> value = variable -> values.get(variable.name());
    for (Restriction each : restrictions) {
      String text = value.apply(each.variable);
      if (text != null && !each.admits(text)) {
        return false;
      }
    }
    for (Difference each : differences) {
      String text = value.apply(each.one);
      // Two processes differ anyway, even if they share a name.
      if (text != null
          && text.equals(value.apply(each.other))
          && (standsForKey(each.one) || standsForKey(each.other))) {
        return false;
      }
    }
    for (Order each : orders) {
      String left = value.apply(each.left);
      String right = each.right == null ? "0" : value.apply(each.right);
      if (left != null && right != null && !each.holds(left, right)) {
        return false;
      }
    }
    return exclusions.stream().noneMatch(each -> each.text.equals(value.apply(each.variable)));
  }

  public boolean standsForProcess(Variable variable) {
    return sides().anyMatch(term -> term.process().equals(variable));
  }

  /** Those after IN that limit a process, and not a key. */
  public Stream<Glob> globsOfProcessVariables() {
    return restrictions.stream()
        .filter(each -> standsForProcess(each.variable))
        .flatMap(each -> each.anyOf.stream());
  }

  public boolean standsForKey(Variable variable) {
    return sides().anyMatch(term -> term.keyVariables().contains(variable));
  }

  public boolean hasGauges() {
    return terms.stream().anyMatch(term -> term.comparison() != null);
  }

  public boolean hasOnce() {
    return terms.stream().anyMatch(Term::isUnderOnce);
  }

  public boolean hasGroup() {
    return terms.stream().anyMatch(term -> term.group() != null);
  }

  /** What stands within the parentheses, as a watch of its own with no constraints. */
  public Condition group() {
    List<Term> own = terms.stream().filter(term -> term.group() != null).toList();
    Long within = Objects.requireNonNull(own.get(0).group()).withinMicros();
    List<Term> freed = own.stream().map(term -> term.in(null)).toList();
    return new Condition(freed, List.of(), List.of(), List.of(), List.of(), within, null, false);
  }

  public Condition withoutGroup() {
    return hasGroup() ? withTerms(terms.stream().filter(t -> t.group() == null).toList()) : this;
  }

  public boolean hasCycle() {
    return terms.stream().anyMatch(Term::isCycle);
  }

  /** The terms that are under no ONCE. Its constraints may name variables that those lack. */
  public Condition withoutOnce() {
    return hasOnce()
        ? withTerms(terms.stream().filter(term -> !term.isUnderOnce()).toList())
        : this;
  }

  public Condition withTerms(List<Term> others) {
    return new Condition(
        others, differences, restrictions, exclusions, orders, withinMicros, forMicros, whileAlive);
  }

  /** The terms, and the gauges that they are compared with. */
  public Stream<Term> sides() {
    return terms.stream().flatMap(term -> term.sides().stream());
  }

  /** Whether it asks more of a key than to be, or to differ from, another. */
  public boolean looksIntoKeys() {
    return sides().anyMatch(term -> term.key() instanceof KeyParts)
        || !orders.isEmpty()
        || !exclusions.isEmpty()
        || restrictions.stream().anyMatch(each -> !standsForProcess(each.variable));
  }

  /** Whether some instance puts the term on a process of this name. */
  public boolean applies(Term term, String process) {
    for (Restriction each : restrictions) {
      if (each.variable.equals(term.process()) && !each.admits(process)) {
        return false;
      }
    }
    return term.appliesTo(process)
        && !(term.process() instanceof Variable variable
            && exclusions.contains(new Exclusion(variable, process)));
  }

  /** The globs that limit which processes can stand for the operand. */
  public List<Glob> globsOf(Operand process) {
    Stream<Glob> all;
    if (process instanceof Name name) {
      all = Stream.of(new Glob(List.of(name.text())));
    } else if (process instanceof Variable) {
      all =
          restrictions.stream()
              .filter(each -> each.variable.equals(process))
              .flatMap(each -> each.anyOf.stream());
    } else if (process instanceof AllBut most) {
      all = Stream.of(most.glob());
    } else {
      all = Stream.of(process instanceof AtLeast some ? some.glob() : (Glob) process);
    }
    return all.filter(glob -> !glob.equals(Glob.ANY)).toList();
  }

  /** At most how many of a roster of this size it can be about. */
  public int processesAmong(GlobIndex roster, int size) {
    long most = 0;
    for (Operand process : sides().map(Term::process).distinct().toList()) {
      most +=
          globsOf(process).stream()
              .mapToInt(glob -> roster.matching(glob).size())
              .min()
              .orElse(size);
    }
    return (int) Math.min(most, size);
  }

  /**
   * How long before the latest start any interval may end, by the wall clocks: negative under FOR,
   * and null if there is no such limit.
   */
  public @Nullable Long slackMicros() {
    return forMicros != null ? Long.valueOf(-forMicros) : withinMicros;
  }

  /** Whether a part of NOT terms alone, if an instance has one, holds while its process is down. */
  public boolean findsOutages() {
    return countsDowntime() && terms.stream().anyMatch(term -> term.negated() && !term.once());
  }

  /** Whether FOR can count time in which a process of the match is down. */
  public boolean countsDowntime() {
    return forMicros != null
        && !whileAlive
        && terms.stream().anyMatch(term -> term.negated() || term.once());
  }

  /** Whether a death can start a local part that is no outage, by taking its gauges' values. */
  public boolean seesGaugesDie() {
    return forMicros == null
        && !whileAlive
        && terms.stream()
            .anyMatch(term -> term.negated() && !term.once() && term.comparison() != null);
  }

  /** The keyword for which it needs wall times, or null if it needs none. */
  public @Nullable String wallKeyword() {
    if (slackMicros() == null) {
      return whileAlive ? "WHILE ALIVE" : null;
    }
    return forMicros != null ? "FOR" : "WITHIN";
  }
}
