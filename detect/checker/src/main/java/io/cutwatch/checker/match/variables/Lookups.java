package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.match.families.Families;
import io.cutwatch.checker.match.families.Screen;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.pattern.Lookup;
import io.cutwatch.checker.match.pattern.Pattern;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Foresees every {@link Lookup} of a {@link Proposer}'s joins, so that their tables are kept. */
final class Lookups {
  private final Pattern pattern;
  private final Set<Lookup> all = new LinkedHashSet<>();

  /** For one trigger of each term that is screened, those of the first join that it goes to. */
  private final Map<Atom, List<Lookup>> screened = new LinkedHashMap<>();

  Lookups(Pattern pattern, JoinPlan plan, List<List<Atom>> gated) {
    this.pattern = pattern;
    var flags = new BitSet();
    pattern.triggers().stream()
        .filter(pattern::hasFamilies)
        .forEach(atom -> flags.set(atom.flag()));
    for (Atom atom : flags.isEmpty() ? List.<Atom>of() : starts()) {
      List<Atom> given = new ArrayList<>(List.of(atom));
      if (pattern.pairedAtoms().contains(atom)) {
        all.addAll(Lookup.along(pattern, pattern.pairedAtoms(), plan.after(atom)));
      }
      // The overlaps of the last gate that lacks the atom bind that gate's variables.
      gated.stream()
          .filter(gate -> !gate.contains(atom))
          .reduce((a, b) -> b)
          .ifPresent(given::addAll);
      List<Lookup> first = Lookup.along(pattern, given, plan.after(atom));
      all.addAll(first);
      for (List<Atom> gate : gated) {
        if (gate.contains(atom)) {
          first = Lookup.along(pattern, List.of(atom), new JoinPlan(pattern, gate).after(atom));
          all.addAll(first);
        }
      }
      if (!atom.negated() && atom.flag() != Atom.EXISTS && flags.get(atom.flag())) {
        screened.put(atom, first);
      }
    }
  }

  /** An atom of each term with which a join can begin. */
  private List<Atom> starts() {
    List<Atom> starts = new ArrayList<>(pattern.triggers());
    if (pattern.sweepsStarts()
        && starts.addAll(pattern.allAtoms().filter(Atom::negated).toList())) {
      starts.add(pattern.anyStart());
    }
    Map<Integer, Atom> byTerm = new LinkedHashMap<>();
    starts.forEach(atom -> byTerm.putIfAbsent(atom.term(), atom));
    return List.copyOf(byTerm.values());
  }

  Collection<Lookup> all() {
    return all;
  }

  /** Such numbers, like tokens and versions, rise together only in the order of the wall clock. */
  boolean haveTwoOrders() {
    return all.stream().anyMatch(each -> each.orderedPlaces(pattern.constraints()).length > 1);
  }

  List<Screen> screens(Families families) {
    return screened.entrySet().stream()
        .map(each -> new Screen(pattern, families, each.getKey(), each.getValue()))
        .toList();
  }
}
