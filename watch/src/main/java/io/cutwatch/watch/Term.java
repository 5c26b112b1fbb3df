package io.cutwatch.watch;

import org.jspecify.annotations.Nullable;

/** {@code [ALL] [NOT] flag[key]@process}. A term with ALL has a {@link Glob} as its process. */
public record Term(boolean negated, String flag, @Nullable Operand key, Operand process) {
  /** The term as a watch spells it. It parses back to an equal term. */
  @Override
  public String toString() {
    return (process instanceof Glob ? "ALL " : "")
        + (negated ? "NOT " : "")
        + Names.spell(flag)
        + (key == null ? "" : "[" + key + "]")
        + "@"
        + process;
  }
}
