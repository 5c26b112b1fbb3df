package io.cutwatch.checker.match.elimination;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;

import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Symmetry;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Which instances of a pattern with variables are this checker's. They are shared out by the first
 * key variable if there is one, so that changes of the other keys can be passed over.
 */
public final class Share {
  private final WatchContext watch;
  private final int variable;
  private final List<Symmetry.Role> peers;

  /** The flags whose key is always that variable. */
  private final BitSet sharedOut = new BitSet();

  public Share(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    variable =
        pattern
            .allAtoms()
            .mapToInt(Atom::keyVariable)
            .filter(key -> key != NO_VARIABLE)
            .findFirst()
            .orElse(NO_VARIABLE);
    peers = pattern.symmetry().peersOf(Symmetry.bit(variable));
    if (variable != NO_VARIABLE) {
      pattern.allAtoms().forEach(atom -> sharedOut.set(atom.flag()));
      pattern
          .allAtoms()
          .filter(atom -> atom.keyVariable() != variable)
          .forEach(atom -> sharedOut.clear(atom.flag()));
    }
  }

  /** False if all the flag's changes in this bucket of keys are other shares'. */
  public boolean needsBucket(int flag, int bucket) {
    return FlagNames.isKeyed(flag)
        ? !sharedOut.get(flag) || watch.assignment().hasBucket(bucket)
        : bucket == 0;
  }

  /** False for a change of another share's key. */
  public boolean needs(int flag, int keyRoute) {
    return !sharedOut.get(flag) || watch.owns(keyRoute);
  }

  /** Ask again before each try: once the share is narrowed, the tracks of other keys go stale. */
  public boolean owns(Instance instance, Binding binding) {
    return variable == NO_VARIABLE
        ? watch.owns(instance.idHigh())
        : owns(Key.of(leastKey(binding)));
  }

  /** Interchangeable variables are bound in one order only, and not the same on every checker. */
  private String leastKey(Binding binding) {
    String least = Objects.requireNonNull(binding.text(variable));
    for (Symmetry.Role peer : peers) {
      String key = Objects.requireNonNull(binding.text(peer.key()));
      least = key.compareTo(least) < 0 ? key : least;
    }
    return least;
  }

  private boolean owns(Key key) {
    return watch.owns(key.route());
  }
}
