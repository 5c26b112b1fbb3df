package io.cutwatch.watch;

/** A variable, named without its {@code $}. One variable may stand for both a key and a process. */
public record Variable(String name) implements Operand {
  @Override
  public String toString() {
    return "$" + name;
  }
}
