package io.cutwatch.watch;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code [ALL | AT LEAST n] [NOT] flag[key]@process}. The process is a {@link Glob} under ALL, and
 * an {@link AtLeast} under AT LEAST.
 */
public record Term(boolean negated, String flag, @Nullable Operand key, Operand process) {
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
        || (operand instanceof Glob glob && glob.matches(value))
        || (operand instanceof AtLeast some && some.glob().matches(value));
  }

  /** The term as a watch spells it. It parses back to an equal term. */
  /** Whether it has ALL, and the roster is known to lack the process. */
  public boolean leavesOut(String name, @Nullable Set<String> roster) {
    return process instanceof Glob && roster != null && !roster.contains(name);
  }

  @Override
  public String toString() {
    return (process instanceof Glob ? "ALL " : "")
        + (process instanceof AtLeast some ? "AT LEAST " + some.count() + " " : "")
        + (negated ? "NOT " : "")
        + Names.spell(flag)
        + (key == null ? "" : "[" + key + "]")
        + "@"
        + process;
  }
}
