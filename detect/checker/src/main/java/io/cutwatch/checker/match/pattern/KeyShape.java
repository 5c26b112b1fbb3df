package io.cutwatch.checker.match.pattern;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Key;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.Arrays;
import java.util.List;

/** The parts of a term's key. A name or a variable for the whole key is a single part. */
public final class KeyShape {
  /** Whether a key can be the term's. */
  public enum Fit {
    NO,
    /** It could, but an order needs a number where the key has none. */
    BUT_FOR_A_NUMBER,
    YES
  }

  private final int[] variables;
  private final Key[] constants;
  private final boolean isAllFree;

  KeyShape(Operand key, List<String> names) {
    List<Operand> parts = KeyParts.partsOf(key);
    variables =
        parts.stream()
            .mapToInt(part -> part instanceof Variable v ? names.indexOf(v.name()) : NO_VARIABLE)
            .toArray();
    constants =
        parts.stream()
            .map(part -> part instanceof Name name ? Key.of(name.text()) : Key.NONE)
            .toArray(Key[]::new);
    isAllFree = Long.bitCount(variables()) == size();
  }

  public static KeyShape of(Term keyed) {
    return new KeyShape(
        requireNonNull(keyed.key()), keyed.keyVariables().stream().map(Variable::name).toList());
  }

  /** For several parts: whether some values of the variables give this key. */
  public boolean fits(Key key) {
    return key.partCount() == size() && (isAllFree || fits(key.parts()));
  }

  /** The same for a key that has the right number of parts. */
  public boolean fits(Key[] parts) {
    for (int place = 0; !isAllFree && place < parts.length; place++) {
      int variable = variables[place];
      if (!parts[place].equals(
          variable == NO_VARIABLE ? constants[place] : parts[placeOf(variable)])) {
        return false;
      }
    }
    return true;
  }

  public int size() {
    return variables.length;
  }

  /** {@link Atom#NO_VARIABLE} for a constant. */
  public int variableAt(int place) {
    return variables[place];
  }

  public Key constantAt(int place) {
    return constants[place];
  }

  /** The first that has the variable, or -1. */
  public int placeOf(int variable) {
    for (int place = 0; place < variables.length; place++) {
      if (variables[place] == variable) {
        return place;
      }
    }
    return -1;
  }

  /** Whether a conjunct compares one of its variables with one of the other's. */
  public boolean isComparedWith(KeyShape other, Constraints constraints) {
    return Arrays.stream(variables)
        .anyMatch(
            each ->
                each != NO_VARIABLE && (constraints.comparedWith(each) & other.variables()) != 0);
  }

  /** Whether the key would be a {@link Fit#YES}, but for a number. */
  public boolean lacksOnlyANumber(Key key, Constraints constraints) {
    Key[] parts = size() == 1 ? new Key[] {key} : key.parts();
    return parts.length == size() && fitOf(parts, constraints) == Fit.BUT_FOR_A_NUMBER;
  }

  /** By all that is asked of each part alone, for a key that has the right number of parts. */
  public Fit fitOf(Key[] parts, Constraints constraints) {
    Fit fit = fits(parts) ? Fit.YES : Fit.NO;
    for (int place = 0; fit != Fit.NO && place < parts.length; place++) {
      Fit own =
          variables[place] == NO_VARIABLE
              ? Fit.YES
              : fitOf(parts[place], variables[place], constraints);
      fit = own == Fit.YES ? fit : own;
    }
    return fit;
  }

  private static Fit fitOf(Key part, int variable, Constraints constraints) {
    if (constraints.limitsText(variable) && !constraints.admits(variable, part.text())) {
      return Fit.NO;
    }
    if (!constraints.isOrdered(variable)) {
      return Fit.YES;
    }
    long number = part.number();
    if (number < 0) {
      Long spelled = Names.wholeNumber(part.text());
      if (spelled == null) {
        return Fit.BUT_FOR_A_NUMBER;
      }
      number = spelled;
    }
    return constraints.admits(variable, number) ? Fit.YES : Fit.NO;
  }

  /** As bits. */
  long variables() {
    return Arrays.stream(variables).mapToLong(Symmetry::bit).reduce(0, (a, b) -> a | b);
  }

  /** A bit for each place that has a value once these variables do. */
  int placesFixedBy(long bound) {
    int places = 0;
    for (int place = 0; place < variables.length; place++) {
      places |= (Symmetry.bit(variables[place]) & ~bound) == 0 ? 1 << place : 0;
    }
    return places;
  }
}
