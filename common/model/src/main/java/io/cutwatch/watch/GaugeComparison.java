package io.cutwatch.watch;

import org.jspecify.annotations.Nullable;

/**
 * What a term asks of its gauge: that it stands in the relation to {@code other + constant}.
 *
 * @param other a gauge, as a plain term on one process; null to compare with the constant alone
 */
public record GaugeComparison(Relation relation, @Nullable Term other, long constant) {
  /** The right side of a comparison, as a watch spells it. */
  static String spellSum(@Nullable Object operand, long constant) {
    String digits = Long.toString(constant);
    if (operand == null || constant == 0) {
      return operand == null ? digits : operand.toString();
    }
    return operand + (constant < 0 ? " - " + digits.substring(1) : " + " + digits);
  }

  @Override
  public String toString() {
    return relation + " " + spellSum(other, constant);
  }
}
