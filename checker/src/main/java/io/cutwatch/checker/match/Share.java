package io.cutwatch.checker.match;

import static io.cutwatch.checker.match.Atom.NO_VARIABLE;

import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.Key;
import java.util.BitSet;
import java.util.Objects;

/**
 * Which instances of a pattern with variables are this checker's. They are shared out by the first
 * key variable if there is one, so that changes of the other keys can be passed over.
 */
final class Share {
  private final WatchContext watch;
  private final int variable;

  /** The flags whose key is always that variable. */
  private final BitSet sharedOut = new BitSet();

  private final Interest interest;

  Share(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    variable =
        pattern.atoms().stream()
            .mapToInt(Atom::keyVariable)
            .filter(key -> key != NO_VARIABLE)
            .findFirst()
            .orElse(NO_VARIABLE);
    pattern.atoms().forEach(atom -> sharedOut.set(atom.flag()));
    pattern.atoms().stream()
        .filter(atom -> variable == NO_VARIABLE || atom.keyVariable() != variable)
        .forEach(atom -> sharedOut.clear(atom.flag()));
    interest =
        watch.interestIn(
            pattern.atoms().stream()
                .map(atom -> new Interest.Flag(atom.flag(), null, sharedOut.get(atom.flag())))
                .distinct()
                .toList());
  }

  Interest interest() {
    return interest;
  }

  boolean needs(Change change) {
    return !sharedOut.get(change.flag()) || interest.owns(change.key());
  }

  boolean owns(Instance instance, Binding binding) {
    return variable == NO_VARIABLE
        ? watch.owns(instance.idHigh())
        : interest.owns(Key.of(Objects.requireNonNull(binding.text(variable))));
  }
}
