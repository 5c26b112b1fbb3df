package io.cutwatch.checker.match.elimination;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;

import io.cutwatch.checker.index.ChangeCursor;
import io.cutwatch.checker.index.ChangeLogs;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.KeyShape;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Symmetry;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Which instances of a pattern with variables are this checker's. They are shared out by the first
 * key variable if there is one, so that changes of the other keys can be passed over. If keys have
 * parts, it is the first variable that most terms have.
 */
public final class Share {
  private final WatchContext watch;
  private final int variable;
  private final List<Symmetry.Role> peers;

  /** The flags whose key is always that variable. */
  private final BitSet sharedOut = new BitSet();

  /** Where a key with so many parts has that variable, or -1. */
  private record Place(int index, int among) {}

  /** By flag, if it is the same in all its terms. */
  private final Int2ObjectHashMap<Place> places = new Int2ObjectHashMap<>();

  public Share(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    variable = sharedBy(pattern);
    peers = pattern.symmetry().peersOf(Symmetry.bit(variable));
    if (variable != NO_VARIABLE) {
      Pattern recorded = pattern.recorded();
      int recordedVariable = recorded.variables().indexOf(pattern.variables().get(variable));
      recorded.allAtoms().forEach(atom -> sharedOut.set(atom.flag()));
      recorded
          .allAtoms()
          .filter(atom -> atom.keyVariable() != recordedVariable)
          .forEach(atom -> sharedOut.clear(atom.flag()));
      pattern
          .allAtoms()
          .filter(pattern::hasFamilies)
          .forEach(atom -> places.put(atom.flag(), placeIn(pattern, atom)));
      pattern
          .allAtoms()
          .filter(atom -> !placeIn(pattern, atom).equals(places.get(atom.flag())))
          .forEach(atom -> places.remove(atom.flag()));
    }
  }

  private static int sharedBy(Pattern pattern) {
    Stream<Atom> keyed = pattern.allAtoms().filter(atom -> atom.keyVariable() != NO_VARIABLE);
    if (pattern.dividedShapes().isEmpty()) {
      return keyed.mapToInt(Atom::keyVariable).findFirst().orElse(NO_VARIABLE);
    }
    int[] uses = new int[pattern.variables().size()];
    keyed
        .map(pattern::termOf)
        .distinct()
        .flatMap(term -> term.keyVariables().stream())
        .forEach(each -> uses[pattern.variables().indexOf(each.name())]++);
    return IntStream.range(0, uses.length)
        .reduce((a, b) -> uses[b] > uses[a] ? b : a)
        .orElseThrow();
  }

  private Place placeIn(Pattern pattern, Atom atom) {
    if (atom.keyVariable() >= NO_VARIABLE) {
      return new Place(-1, 1);
    }
    KeyShape shape = pattern.shapeOf(atom);
    return new Place(shape.placeOf(variable), shape.size());
  }

  /** False for a key whose part is another share's. */
  public boolean needs(int flag, Key key) {
    Place place = watch.assignment().shares() == 1 ? null : places.get(flag);
    if (place == null || place.index < 0) {
      return true;
    }
    Key[] parts = key.parts();
    return parts.length == place.among && owns(parts[place.index]);
  }

  /** A bit for each bucket of keys, unless all the flag's changes there are other shares'. */
  public int bucketsOf(int flag) {
    int buckets = 0;
    for (int bucket = 0; bucket < ChangeLogs.BUCKETS; bucket++) {
      buckets |= needsBucket(flag, bucket) ? 1 << bucket : 0;
    }
    return buckets;
  }

  private boolean needsBucket(int flag, int bucket) {
    return FlagNames.isKeyed(flag)
        ? !sharedOut.get(flag) || watch.assignment().hasBucket(bucket)
        : bucket == 0;
  }

  /** Leaves the cursor only the changes that it {@link #needs(int, int) needs} of its buckets. */
  public void narrow(ChangeCursor cursor) {
    cursor.keepTo(watch.assignment().share(), watch.assignment().shares());
  }

  /** Whether no other checker has any of the instances. */
  public boolean isWhole() {
    return watch.assignment().shares() == 1;
  }

  /** Whether each change of the flag goes to only one share. */
  public boolean divides(int flag) {
    return sharedOut.get(flag);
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
