package io.cutwatch.agent.rules;

import java.util.Locale;

/** What a rule does to its flag or gauge. */
public enum Action {
  RAISE,
  LOWER,
  HOLD,
  RELEASE,
  MARK,
  GAUGE,
  CLEAR;

  public boolean isOfGauge() {
    return this == GAUGE || this == CLEAR;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
