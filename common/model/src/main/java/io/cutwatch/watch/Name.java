package io.cutwatch.watch;

/** A literal key or process, unquoted and in NFC. */
public record Name(String text) implements Operand {
  @Override
  public String toString() {
    return Names.spell(text);
  }
}
