package io.cutwatch.checker.match;

import static io.cutwatch.checker.match.Atom.NO_VARIABLE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;

/** For each trigger, the order in which to look up the others: those with least to choose first. */
final class JoinPlan {
  private final Map<Integer, List<Atom>> byTerm;
  private final Int2ObjectHashMap<Atom[]> orders = new Int2ObjectHashMap<>();
  private final List<Atom> triggers;

  JoinPlan(List<Atom> triggers) {
    this.triggers = triggers;
    byTerm =
        triggers.stream()
            .collect(Collectors.groupingBy(Atom::term, LinkedHashMap::new, Collectors.toList()));
  }

  /** Whether some lookup may have to choose among a process's keys. */
  boolean choosesKeys() {
    return triggers.stream().map(Atom::keyVariable).distinct().count() > 1;
  }

  /** Whether some lookup may have to choose among the holders of this flag's keys. */
  boolean choosesHolders(int flag) {
    return triggers.stream().map(Atom::processVariable).distinct().count() > 1
        && triggers.stream()
            .anyMatch(atom -> atom.flag() == flag && atom.processVariable() != NO_VARIABLE);
  }

  /**
   * The flags of this flag's twins: triggers with the same key, on another process variable. None
   * unless each trigger of this flag has a twin.
   */
  BitSet rivalsOf(int flag) {
    BitSet rivals = new BitSet();
    for (Atom atom : triggers.stream().filter(each -> each.flag() == flag).toList()) {
      Optional<Atom> twin =
          triggers.stream()
              .filter(other -> other.flag() != Atom.EXISTS && areTwins(atom, other))
              .min(Comparator.comparing(other -> other.flag() != flag));
      if (twin.isEmpty()) {
        return new BitSet();
      }
      rivals.set(twin.get().flag());
    }
    return rivals;
  }

  private static boolean areTwins(Atom one, Atom other) {
    return one.keyVariable() == other.keyVariable()
        && one.key().equals(other.key())
        && one.processVariable() != NO_VARIABLE
        && other.processVariable() != NO_VARIABLE
        && one.processVariable() != other.processVariable();
  }

  Atom[] after(Atom trigger) {
    Atom[] order = orders.get(trigger.term());
    if (order == null) {
      order = order(trigger);
      orders.put(trigger.term(), order);
    }
    return order;
  }

  private Atom[] order(Atom trigger) {
    BitSet bound = new BitSet();
    bind(trigger, bound);
    List<List<Atom>> left = new ArrayList<>(byTerm.values());
    // The trigger itself is known to hold.
    left.remove(List.of(trigger));
    List<Atom> order = new ArrayList<>();
    while (!left.isEmpty()) {
      left.sort(Comparator.comparingInt(atoms -> choice(atoms.get(0), bound)));
      int take = 1;
      while (take < left.size() && choice(left.get(take).get(0), bound) == 0) {
        take++;
      }
      bind(left.get(0).get(0), bound);
      left.subList(0, take).forEach(order::addAll);
      left.subList(0, take).clear();
    }
    return order.toArray(Atom[]::new);
  }

  private static int choice(Atom atom, BitSet bound) {
    int processes = atom.flag() == Atom.EXISTS ? 4 : 1;
    return (isFree(atom.keyVariable(), bound) ? 2 : 0)
        + (isFree(atom.processVariable(), bound) ? processes : 0);
  }

  private static boolean isFree(int variable, BitSet bound) {
    return variable != NO_VARIABLE && !bound.get(variable);
  }

  private static void bind(Atom atom, BitSet bound) {
    for (int variable : new int[] {atom.keyVariable(), atom.processVariable()}) {
      if (variable != NO_VARIABLE) {
        bound.set(variable);
      }
    }
  }
}
