package io.cutwatch.checker.match.pattern;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A place in a join at which an atom's key must be chosen, and something is known of it already.
 *
 * @param fixedPlaces a bit for each part of the key whose value is known
 * @param fixesProcess whether the atom's process is known
 */
public record Lookup(Atom atom, KeyShape shape, int fixedPlaces, boolean fixesProcess) {
  /** Those of a join that has bound the given atoms, and goes through the others in this order. */
  public static List<Lookup> along(Pattern pattern, List<Atom> given, Atom[] order) {
    long bound = 0;
    long processes = 0;
    for (Atom atom : given) {
      bound |= pattern.variablesOf(atom);
      processes |= pattern.processVariableOf(atom);
    }
    List<Lookup> lookups = new ArrayList<>();
    for (Atom atom : order) {
      if (pattern.hasFamilies(atom) && (pattern.keyVariablesOf(atom) & ~bound) != 0) {
        KeyShape shape = pattern.shapeOf(atom);
        boolean fixesProcess =
            atom.process() != null
                || (pattern.processVariableOf(atom) & processes) != 0
                || pattern.isNamedBy(bound, atom);
        lookups.add(new Lookup(atom, shape, shape.placesFixedBy(bound), fixesProcess));
      }
      bound |= pattern.variablesOf(atom);
      processes |= pattern.processVariableOf(atom);
    }
    return lookups;
  }

  public boolean fixes(int place) {
    return (fixedPlaces >> place & 1) != 0;
  }

  /** The places that are not fixed, and whose numbers the watch compares. */
  public int[] orderedPlaces(Constraints constraints) {
    return IntStream.range(0, shape.size())
        .filter(place -> !fixes(place) && constraints.isOrdered(shape.variableAt(place)))
        .toArray();
  }
}
