package io.cutwatch.watch;

import java.util.Collection;

/**
 * The roster's processes whose names match, less any so many. {@code AT MOST n flag@glob} is the
 * negated term on all but n.
 */
public record AllBut(int count, Glob glob) implements Operand {
  /** On how many processes the term must hold. */
  public int needs(Collection<String> roster) {
    return (int) roster.stream().filter(glob::matches).count() - count;
  }

  @Override
  public String toString() {
    return glob.toString();
  }
}
