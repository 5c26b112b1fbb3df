package io.cutwatch.checker.match.pattern;

import io.cutwatch.watch.Relation;

/**
 * An order, as one of its variables sees it.
 *
 * @param other {@link Atom#NO_VARIABLE} if the order has only a constant. Its value is then 0
 * @param onLeft whether the variable is the order's left side, and so the other has the constant
 */
public record Inequality(Relation relation, int other, long constant, boolean onLeft) {
  public boolean holds(long own, long others) {
    return onLeft ? relation.holds(own, others, constant) : relation.holds(others, own, constant);
  }

  /** Whether it keeps the variable from being too large, and not from being too small. */
  public boolean isCeiling() {
    return onLeft == (relation == Relation.LESS || relation == Relation.LESS_OR_EQUAL);
  }

  /** The furthest value that may hold. Where the sum leaves 64 bits, it is the nearest in them. */
  public long limit(long others) {
    long sum = onLeft ? others + constant : others - constant;
    boolean rises = onLeft ? constant > 0 : constant < 0;
    if (rises != (sum > others)) {
      return rises ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    if (holds(sum, others) || sum == (isCeiling() ? Long.MIN_VALUE : Long.MAX_VALUE)) {
      return sum;
    }
    return isCeiling() ? sum - 1 : sum + 1;
  }
}
