package io.cutwatch.watch;

/**
 * The roster's processes whose names match, less any so many. {@code AT MOST n flag@glob} is the
 * negated term on all but n.
 */
public record AllBut(int count, Glob glob) implements Operand {
  @Override
  public String toString() {
    return glob.toString();
  }
}
