package io.cutwatch.checker.match.elimination;

import io.cutwatch.model.Gap;
import org.jspecify.annotations.Nullable;

/**
 * When an interval began on the wall clock: at some moment between two readings.
 *
 * @param opening it has no start, and these are of the opening from which it held
 * @param death the gap for the death that lies between the two, if one does
 */
record Start(Reading earliest, Reading latest, boolean opening, @Nullable Gap death) {
  static Start at(Reading reading) {
    return new Start(reading, reading, false, null);
  }
}
