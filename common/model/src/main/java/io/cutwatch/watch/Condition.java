package io.cutwatch.watch;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A parsed condition: every term holds at once, under a binding that meets the constraints. */
public record Condition(
    List<Term> terms,
    List<Difference> differences,
    List<Restriction> restrictions,
    @Nullable Long withinMicros,
    @Nullable Long forMicros,
    boolean whileAlive) {

  /** {@code $one != $other}. */
  public record Difference(Variable one, Variable other) {}

  /** {@code $variable IN glob}. */
  public record Restriction(Variable variable, Glob glob) {}

  /** Whether some instance puts the term on a process of this name. */
  public boolean applies(Term term, String process) {
    return term.appliesTo(process)
        && restrictions.stream()
            .allMatch(each -> !each.variable.equals(term.process()) || each.glob.matches(process));
  }

  /** All that a process must match to stand for the operand. None if every process can. */
  public List<Glob> globsOf(Operand process) {
    Stream<Glob> all;
    if (process instanceof Name name) {
      all = Stream.of(new Glob(List.of(name.text())));
    } else if (process instanceof Variable) {
      all =
          restrictions.stream()
              .filter(each -> each.variable.equals(process))
              .map(Restriction::glob);
    } else {
      all = Stream.of(process instanceof AtLeast some ? some.glob() : (Glob) process);
    }
    return all.filter(glob -> !glob.equals(Glob.ANY)).toList();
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
    return forMicros != null && !whileAlive && terms.stream().anyMatch(Term::negated);
  }

  /** The keyword for which it needs wall times, or null if it needs none. */
  public @Nullable String wallKeyword() {
    if (slackMicros() == null) {
      return whileAlive ? "WHILE ALIVE" : null;
    }
    return forMicros != null ? "FOR" : "WITHIN";
  }
}
