package io.cutwatch.watch;

/** A literal key or process, unquoted and in NFC. */
public record Name(String text) implements Operand {}
