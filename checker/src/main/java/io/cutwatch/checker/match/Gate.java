package io.cutwatch.checker.match;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;

/**
 * Some of a pattern's triggers that share no variable with the rest, such as the first two of
 * {@code lock[$k]@$a AND lock[$k]@$b AND open@gate}. Until they have been seen to overlap, the
 * pattern cannot match, and a rise of another flag need not go through all their keys.
 */
final class Gate {
  private final long variables;
  private final Join join;
  private boolean open;

  Gate(RunIndex run, Pattern pattern, KeyIndex index, List<Atom> atoms) {
    variables = atoms.stream().mapToLong(Gate::variablesOf).reduce(0, (a, b) -> a | b);
    join = new Join(run, pattern, new JoinPlan(atoms), index, this::open);
  }

  /** The atoms of each gate that the pattern should have. */
  static List<List<Atom>> atomsFor(Pattern pattern) {
    List<Long> sets = new ArrayList<>();
    for (Atom atom : pattern.triggers()) {
      long own = variablesOf(atom);
      long joined = sets.stream().filter(set -> (set & own) != 0).reduce(own, (a, b) -> a | b);
      sets.removeIf(set -> set == own || (set & own) != 0);
      sets.add(joined);
    }
    return sets.stream()
        .map(set -> pattern.triggers().stream().filter(a -> (variablesOf(a) & set) != 0).toList())
        .filter(atoms -> sets.size() > 1 && atoms.size() > 1)
        .toList();
  }

  private static long variablesOf(Atom atom) {
    return bit(atom.keyVariable()) | bit(atom.processVariable());
  }

  private static long bit(int variable) {
    return variable == Atom.NO_VARIABLE ? 0 : 1L << variable;
  }

  /** Shows it the newcomer, as in {@link Join#propose}, and returns whether it is now open. */
  boolean admits(Atom trigger, Timeline process, String key, long track) {
    if (!open && (variablesOf(trigger) & variables) != 0) {
      join.propose(trigger, process, key, track);
    }
    return open;
  }

  private boolean open(Binding any) {
    open = true;
    return false;
  }

  void save(Saver out) {
    out.put(open);
  }

  void load(Loader in) {
    open = in.nextBoolean();
  }
}
