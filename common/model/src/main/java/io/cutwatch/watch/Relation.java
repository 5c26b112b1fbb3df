package io.cutwatch.watch;

/** How one whole number stands to another. */
public enum Relation {
  LESS("<"),
  LESS_OR_EQUAL("<="),
  GREATER(">"),
  GREATER_OR_EQUAL(">="),
  EQUAL("="),
  UNEQUAL("!=");

  private final String symbol;

  Relation(String symbol) {
    this.symbol = symbol;
  }

  /** Whether {@code left} stands so to {@code right + offset}. The sum does not wrap. */
  public boolean holds(long left, long right, long offset) {
    long sum = right + offset;
    boolean wrapped = ((right ^ sum) & (offset ^ sum)) < 0;
    int sign = wrapped ? -Long.signum(offset) : Long.compare(left, sum);
    return switch (this) {
      case LESS -> sign < 0;
      case LESS_OR_EQUAL -> sign <= 0;
      case GREATER -> sign > 0;
      case GREATER_OR_EQUAL -> sign >= 0;
      case EQUAL -> sign == 0;
      case UNEQUAL -> sign != 0;
    };
  }

  /** The relation that says the same with its sides swapped. */
  public Relation mirrored() {
    return switch (this) {
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
      case EQUAL, UNEQUAL -> this;
    };
  }

  @Override
  public String toString() {
    return symbol;
  }
}
