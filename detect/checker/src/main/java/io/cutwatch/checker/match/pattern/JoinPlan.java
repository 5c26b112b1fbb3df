package io.cutwatch.checker.match.pattern;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** For each trigger, the order in which to look up the others: those with least to choose first. */
public final class JoinPlan {
  /** With more triggers, a plan has nothing that grows with their square. */
  private static final int MAX_SHORT = 256;

  private final Map<Integer, List<Atom>> byTerm;
  private final Int2ObjectHashMap<Atom[]> orders = new Int2ObjectHashMap<>();
  private final Long2ObjectHashMap<Atom[]> sharedOrders = new Long2ObjectHashMap<>();
  private final List<Atom> triggers;
  private final Pattern pattern;

  /** A bit for each of the watch's variables that the triggers have. */
  private final long variables;

  private final Long2ObjectHashMap<List<Symmetry.Role>> peers = new Long2ObjectHashMap<>();

  /** By term. */
  private final BitSet redundant = new BitSet();

  public JoinPlan(Pattern pattern, List<Atom> triggers) {
    this.pattern = pattern;
    this.triggers = triggers;
    variables = triggers.stream().mapToLong(pattern::variablesOf).reduce(0, (a, b) -> a | b);
    pattern.allAtoms().filter(this::hasEarlierPeer).forEach(atom -> redundant.set(atom.term()));
    byTerm =
        triggers.stream()
            .collect(Collectors.groupingBy(Atom::term, LinkedHashMap::new, Collectors.toList()));
  }

  /** As {@link Symmetry#peersOf}, but only the roles of these triggers. */
  public List<Symmetry.Role> peersOf(long some) {
    List<Symmetry.Role> own = peers.get(some);
    if (own == null) {
      own =
          pattern.symmetry().peersOf(some).stream()
              .filter(role -> (role.variables() & ~variables) == 0)
              .toList();
      peers.put(some, own);
    }
    return own;
  }

  private boolean hasEarlierPeer(Atom atom) {
    long movable = pattern.symmetry().movable(pattern.variablesOf(atom));
    List<Symmetry.Role> roles = peersOf(movable);
    return roles.stream().skip(1).anyMatch(role -> (role.variables() & movable) != 0);
  }

  /** False if a newcomer would give the same instances as an interchangeable trigger. */
  public boolean standsForItsPeers(Atom trigger) {
    return !redundant.get(trigger.term());
  }

  /** How many processes a match needs to hold the trigger's key, as it and its peers. */
  public int holdersNeeded(Atom trigger) {
    if (pattern.isLoose(trigger)) {
      return pattern.count(trigger);
    }
    List<Symmetry.Role> roles = peersOf(Symmetry.bit(trigger.processVariable()));
    return roles.isEmpty() || roles.get(0).key() != NO_VARIABLE ? 1 : roles.size();
  }

  /** Wherever a match has this flag up, at least so many processes hold it with that key. */
  public int holdersOfOneKey(int flag) {
    List<Atom> own = triggers.stream().filter(atom -> atom.flag() == flag).toList();
    return own.stream().mapToInt(atom -> holdersBeside(own, atom)).min().orElse(0);
  }

  /** A term shares the holders that a count asks of its key. */
  private int holdersBeside(List<Atom> sameFlag, Atom atom) {
    IntStream counts =
        sameFlag.stream()
            .filter(other -> pattern.isLoose(other) && haveOneKey(atom, other))
            .mapToInt(pattern::count);
    return Math.max(holdersAmong(sameFlag, atom), counts.max().orElse(0));
  }

  private static boolean haveOneKey(Atom one, Atom other) {
    return one.keyVariable() == other.keyVariable() && one.key().equals(other.key());
  }

  private int holdersAmong(List<Atom> sameFlag, Atom atom) {
    if (pattern.isLoose(atom)) {
      return pattern.count(atom);
    }
    Stream<Atom> twins = sameFlag.stream().filter(other -> areTwins(atom, other));
    return 1
        + (int)
            twins
                .map(
                    twin ->
                        twin.process() == null ? twin.processVariable() : twin.process().number())
                .distinct()
                .count();
  }

  /** Whether no other term can be on the same process as this atom. */
  public boolean isWholePart(Atom atom) {
    return pattern
        .allAtoms()
        .filter(other -> other.term() != atom.term())
        .noneMatch(
            other ->
                pattern.isLoose(atom)
                    || pattern.isLoose(other)
                    || atom.process() != null
                    || other.process() != null
                    || other.processVariable() == atom.processVariable());
  }

  /** Whether some lookup may have to choose among a process's keys. */
  public boolean choosesKeys() {
    return triggers.stream().map(Atom::keyVariable).distinct().count() > 1
        || (pattern.sweepsStarts() && pattern.allAtoms().anyMatch(Atom::negated));
  }

  /** The flags among whose keys' holders some lookup may have to choose. */
  public BitSet contestedFlags() {
    BitSet flags = new BitSet();
    if (pattern.sweepsStarts()
        || triggers.stream().map(Atom::processVariable).distinct().count() > 1) {
      (pattern.hasHolds() ? pattern.triggers() : triggers)
          .stream()
              .filter(atom -> atom.flag() != Atom.EXISTS && atom.processVariable() != NO_VARIABLE)
              .forEach(atom -> flags.set(atom.flag()));
    }
    if (!isLong()) {
      triggers.stream()
          .mapToInt(Atom::flag)
          .distinct()
          .filter(flag -> flag != Atom.EXISTS && !rivalsOf(flag).isEmpty())
          .forEach(flags::set);
    }
    return flags;
  }

  public boolean hasOnlyVariableKeys(int flag) {
    return triggers.stream()
        .noneMatch(each -> each.flag() == flag && each.keyVariable() == NO_VARIABLE);
  }

  public boolean isLong() {
    return triggers.size() > MAX_SHORT;
  }

  /**
   * The flags of this flag's twins: triggers with the same key, on another process variable or
   * another named process. None unless each trigger of this flag has a twin.
   */
  public BitSet rivalsOf(int flag) {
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

  /** The other flags of which each trigger of this flag has a twin. */
  public BitSet otherTwinsOf(int flag) {
    List<Atom> own = triggers.stream().filter(atom -> atom.flag() == flag).toList();
    BitSet twins = new BitSet();
    triggers.stream()
        .filter(other -> other.flag() != flag && other.flag() != Atom.EXISTS)
        .filter(other -> own.stream().allMatch(atom -> areTwins(atom, other)))
        .forEach(other -> twins.set(other.flag()));
    return twins;
  }

  private boolean areTwins(Atom one, Atom other) {
    if (one.isOnce() || other.isOnce()) {
      return false; // What never ends takes no turns.
    }
    if (pattern.isLoose(one) || pattern.isLoose(other)) {
      return one.term() == other.term() && pattern.count(one) > 1;
    }
    if (one.process() != null && other.process() != null) {
      return haveOneKey(one, other) && one.process() != other.process();
    }
    return haveOneKey(one, other)
        && one.processVariable() != NO_VARIABLE
        && other.processVariable() != NO_VARIABLE
        && one.processVariable() != other.processVariable();
  }

  /** In a long plan, triggers with the same variables share an order, which has them all. */
  public Atom[] after(Atom trigger) {
    if (isLong()) {
      return sharedOrders.computeIfAbsent(pattern.variablesOf(trigger), any -> order(trigger));
    }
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
    if (pattern.count(trigger) == 1 && !isLong()) {
      left.remove(List.of(trigger));
    }
    left.removeIf(atoms -> isMoot(atoms.get(0)));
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

  /** Whether the atom binds nothing, and a join has no quick way to rule it out. */
  private boolean isMoot(Atom atom) {
    return pattern.isLoose(atom) && pattern.count(atom) == 1 && atom.keyVariable() == NO_VARIABLE;
  }

  private int choice(Atom atom, BitSet bound) {
    if (pattern.isLoose(atom)) {
      return hasFreeKey(atom, bound) ? 1 + keyChoice(atom, bound) : pattern.count(atom) > 1 ? 1 : 0;
    }
    int processes = atom.flag() == Atom.EXISTS ? 4 : 1;
    return (hasFreeKey(atom, bound) ? keyChoice(atom, bound) : 0)
        + (isFree(pattern.namerOf(atom), bound) ? processes : 0);
  }

  private static boolean isFree(int variable, BitSet bound) {
    return variable != NO_VARIABLE && !bound.get(variable);
  }

  private boolean hasFreeKey(Atom atom, BitSet bound) {
    return !keyVariables(atom).stream().allMatch(bound::get);
  }

  private BitSet keyVariables(Atom atom) {
    return BitSet.valueOf(new long[] {pattern.keyVariablesOf(atom)});
  }

  /** A key with parts of which none is known waits for those that may bind some. */
  private int keyChoice(Atom atom, BitSet bound) {
    return atom.keyVariable() < NO_VARIABLE && !keyVariables(atom).intersects(bound) ? 4 : 2;
  }

  private void bind(Atom atom, BitSet bound) {
    bound.or(keyVariables(atom));
    if (pattern.namerOf(atom) != NO_VARIABLE) {
      bound.set(pattern.namerOf(atom));
    }
  }
}
