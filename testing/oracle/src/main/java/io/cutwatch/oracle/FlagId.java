package io.cutwatch.oracle;

import org.jspecify.annotations.Nullable;

/** A flag of a process: its name, and its key if it has one. */
public record FlagId(String name, @Nullable String key) {
  /** Starts the name of each gauge. */
  static final String GAUGE = "gauge-";

  public boolean isGauge() {
    return name.startsWith(GAUGE);
  }

  @Override
  public String toString() {
    return Syntax.name(name) + (key == null ? "" : "[" + Syntax.name(key) + "]");
  }
}
