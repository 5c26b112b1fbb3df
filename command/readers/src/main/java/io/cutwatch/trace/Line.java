package io.cutwatch.trace;

import org.jspecify.annotations.Nullable;

/** The fields of one line, each of the right JSON type but not yet checked against the others. */
final class Line {
  final int number;
  @Nullable String process;
  @Nullable String op;
  @Nullable String flag;

  /** What its {@code value} says to do. */
  @Nullable Op change;

  long gaugeValue;
  @Nullable String message;
  @Nullable String note;
  @Nullable String holder;
  long micros = Steps.NO_TIME;

  Line(int number) {
    this.number = number;
  }
}
