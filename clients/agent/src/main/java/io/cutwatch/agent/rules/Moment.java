package io.cutwatch.agent.rules;

import java.util.Locale;

/** When a rule acts. */
public enum Moment {
  ENTRY,
  RETURN,
  THROW,
  /** A return or a throw. */
  EXIT,
  /** From the entry to the exit. */
  DURING,
  /** Just before a field is written. */
  WRITE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
