package io.cutwatch.watch;

/** The processes of an AT LEAST term: any so many different ones whose names match. */
public record AtLeast(int count, Glob glob) implements Operand {
  @Override
  public String toString() {
    return glob.toString();
  }
}
