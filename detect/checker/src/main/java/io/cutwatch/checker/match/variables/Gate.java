package io.cutwatch.checker.match.variables;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Some of a pattern's triggers that share no variable with the rest, such as the first two of
 * {@code lock[$k]@$a AND lock[$k]@$b AND open@gate}. The pattern can match only where they have
 * overlapped. So a rise of another flag goes through those overlaps, and not through all their
 * keys.
 */
final class Gate {
  private final List<Atom> atoms;
  private final Pattern pattern;
  private final long variables;
  private final Join join;
  private final Overlaps overlaps;
  private final KeyIndex index;
  private final Binding spare;
  private boolean newcomerOverlaps;

  Gate(Join.Context context, List<Atom> atoms) {
    this.atoms = atoms;
    pattern = context.pattern();
    index = context.index();
    spare = new Binding(context.pattern());
    variables = atoms.stream().mapToLong(pattern::variablesOf).reduce(0, (a, b) -> a | b);
    join = new Join(context, new JoinPlan(context.pattern(), atoms), this::note);
    overlaps =
        new Overlaps(
            context.watch().shard(), BitSet.valueOf(new long[] {variables}).stream().toArray());
  }

  /** The atoms of each gate that the pattern should have. */
  static List<List<Atom>> atomsFor(Pattern pattern) {
    if (pattern.sweepsStarts() || pattern.triggers().stream().anyMatch(pattern::isLoose)) {
      return List.of();
    }
    List<Long> sets = new ArrayList<>();
    for (Atom atom : pattern.triggers()) {
      long own = pattern.variablesOf(atom) | comparedWith(atom, pattern);
      long joined = sets.stream().filter(set -> (set & own) != 0).reduce(own, (a, b) -> a | b);
      sets.removeIf(set -> set == own || (set & own) != 0);
      sets.add(joined);
    }
    return sets.stream()
        .map(
            set ->
                pattern.triggers().stream()
                    .filter(a -> (pattern.variablesOf(a) & set) != 0)
                    .toList())
        .filter(atoms -> sets.size() > 1 && atoms.size() > 1)
        .toList();
  }

  private static long comparedWith(Atom atom, Pattern pattern) {
    return BitSet.valueOf(new long[] {pattern.variablesOf(atom)}).stream()
        .mapToLong(pattern.constraints()::comparedWith)
        .reduce(0, (a, b) -> a | b);
  }

  boolean has(Atom trigger) {
    return (pattern.variablesOf(trigger) & variables) != 0;
  }

  /** Call for each newcomer, before its {@link #join} is given it as each trigger that this has. */
  void expectNewcomer() {
    newcomerOverlaps = false;
  }

  Join join() {
    return join;
  }

  private boolean note(Binding binding) {
    newcomerOverlaps = true;
    overlaps.add(binding);
    return false;
  }

  /**
   * Once the gate's join is done: whether the newcomer, as this trigger, could complete a match.
   */
  boolean admits(Atom trigger) {
    return has(trigger) ? newcomerOverlaps : !overlaps.isEmpty();
  }

  /** Frees up to so many overlaps that ended by the floor. A later one is noted anew. */
  void collectSome(long most) {
    overlaps.collectSome(most, spare, binding -> atoms.stream().anyMatch(a -> isOver(a, binding)));
  }

  private boolean isOver(Atom atom, Binding binding) {
    if (atom.flag() == Atom.EXISTS) {
      return false;
    }
    long track =
        index.track(
            requireNonNull(binding.processOf(atom)),
            atom.flag(),
            requireNonNull(binding.keyOf(atom)));
    return !index.collector().isAlive(track);
  }

  List<Atom> atoms() {
    return atoms;
  }

  Overlaps overlaps() {
    return overlaps;
  }

  void save(Saver out) {
    overlaps.save(out);
  }

  void load(Loader in) {
    overlaps.load(in);
  }
}
