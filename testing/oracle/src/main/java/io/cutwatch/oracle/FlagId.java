package io.cutwatch.oracle;

import org.jspecify.annotations.Nullable;

/** A flag of a process: its name, and its key if it has one. */
public record FlagId(String name, @Nullable String key) {
  @Override
  public String toString() {
    return Syntax.name(name) + (key == null ? "" : "[" + Syntax.name(key) + "]");
  }
}
