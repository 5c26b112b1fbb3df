package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.SettledHolders;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Pattern;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.LongArrayList;

/**
 * Tells whether the process variables that a {@link Join} has yet to bind can each get a holder of
 * their own, by a bipartite matching. Without that, a join which is one holder short would try all
 * combinations of the others.
 */
final class Vacancies {
  /** Fewer are tried as quickly as they are matched. */
  private static final int LEAST_WORTHWHILE = 3;

  private static final SettledHolders NOBODY = new SettledHolders();

  private final Pattern pattern;
  private final KeyIndex index;
  private final Effort effort;
  private final Binding binding;

  Vacancies(Join.Context context, Binding binding) {
    pattern = context.pattern();
    index = context.index();
    effort = context.watch().shard().effort();
    this.binding = binding;
  }

  /** False only if the atoms from this one on cannot all overlap the newcomer. */
  boolean mayBeFilled(Atom[] order, int from) {
    if (pattern.variables().size() < LEAST_WORTHWHILE) {
      return true;
    }
    List<Atom> vacant = oneForEachFreeVariable(order, from);
    if (vacant.size() < LEAST_WORTHWHILE) {
      return true;
    }
    Map<Timeline, List<Timeline>> taken = new HashMap<>();
    return vacant.stream()
        .allMatch(atom -> fill(holders(atom, vacant.size()), taken, new HashSet<>()));
  }

  private List<Atom> oneForEachFreeVariable(Atom[] order, int from) {
    effort.spend((long) order.length - from);
    List<Atom> vacant = new ArrayList<>();
    BitSet seen = new BitSet();
    for (int at = from; at < order.length; at++) {
      Atom atom = order[at];
      int variable = atom.processVariable();
      boolean free =
          variable != NO_VARIABLE
              && !pattern.isLoose(atom)
              && !pattern.proxies().isProxy(variable)
              && binding.process(variable) == null;
      if (free
          && atom.flag() != Atom.EXISTS
          && binding.keyOf(atom) != null
          && !seen.get(variable)) {
        seen.set(variable);
        vacant.add(atom);
      }
    }
    return vacant;
  }

  /** With as many as there are vacancies, one is always left. */
  private List<Timeline> holders(Atom atom, int enough) {
    String key = requireNonNull(binding.keyOf(atom));
    var rivals = new LongArrayList();
    index.forEachRival(atom.flag(), key, NOBODY, rivals::addLong);
    List<Timeline> holders = new ArrayList<>();
    for (int i = 0; i < rivals.size() && holders.size() < enough; i++) {
      effort.spend(Join.LOOKUP_EFFORT);
      long track = rivals.getLong(i);
      Timeline holder = index.tracks().timeline(track);
      int mark = binding.mark();
      boolean fits = !holders.contains(holder) && binding.bind(atom, holder, key);
      binding.undo(mark);
      if (fits && index.newcomer().mayOverlap(track)) {
        holders.add(holder);
      } else if (fits) {
        index.succession().visitedInVain(track);
      }
    }
    return holders;
  }

  /** An augmenting path. {@code taken} has, for a holder in use, the choices of its vacancy. */
  private boolean fill(
      List<Timeline> choices, Map<Timeline, List<Timeline>> taken, Set<Timeline> tried) {
    effort.spend(choices.size());
    for (Timeline holder : choices) {
      List<Timeline> displaced = taken.get(holder);
      if (tried.add(holder) && (displaced == null || fill(displaced, taken, tried))) {
        taken.put(holder, choices);
        return true;
      }
    }
    return false;
  }
}
