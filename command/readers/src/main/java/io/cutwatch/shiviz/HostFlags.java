package io.cutwatch.shiviz;

import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import io.cutwatch.watch.Watch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The watched flags of one host. Missing events may have changed any of them, so each is unknown
 * from there until an event sets it. An unknown flag is played as false, which can only hide a
 * match, unless a watch has it under NOT.
 */
final class HostFlags {
  private final String host;
  private final List<Term> negated;
  private final Map<CompiledFlag, Set<FlagName>> trueFlags = new LinkedHashMap<>();
  private final Set<Term> negatedAndUnknown = new HashSet<>();

  HostFlags(String host, Collection<CompiledFlag> flags, List<Watch> watches) {
    this.host = host;
    List<Term> terms =
        watches.stream()
            .flatMap(watch -> watch.condition().terms().stream())
            .filter(term -> term.appliesTo(host))
            .toList();
    negated = terms.stream().filter(Term::negated).toList();
    for (CompiledFlag flag : flags) {
      if (terms.stream().anyMatch(term -> term.flag().equals(flag.rule().name()))) {
        trueFlags.put(flag, new LinkedHashSet<>());
      }
    }
  }

  /** Whether every term that holds of the flags as they are played really holds. */
  boolean areTrustworthy() {
    return negatedAndUnknown.isEmpty();
  }

  /** Takes every flag as unknown, and returns the changes that make them all false. */
  List<Change> forget() {
    negatedAndUnknown.addAll(negated);
    List<Change> changes = new ArrayList<>();
    for (Set<FlagName> flags : trueFlags.values()) {
      flags.forEach(flag -> changes.add(new Change(flag, false)));
      flags.clear();
    }
    return changes;
  }

  boolean isWatched(CompiledFlag flag) {
    return trueFlags.containsKey(flag);
  }

  Effects effectsOf(Regex.Match event) {
    return Effects.of(event, host, trueFlags.keySet());
  }

  List<Change> apply(Effects effects) {
    List<Change> changes = new ArrayList<>();
    trueFlags.forEach(
        (flag, holding) -> {
          CompiledFlag.Effect effect = effects.byFlag().get(flag);
          if (effect == null) {
            return;
          }
          for (FlagName name : effect.lowersTheRest() ? List.copyOf(holding) : effect.lowered()) {
            if (!effect.raised().contains(name) && holding.remove(name)) {
              changes.add(new Change(name, false));
            }
          }
          for (FlagName name : effect.raised()) {
            if (holding.add(name)) {
              changes.add(new Change(name, true));
            }
          }
          negatedAndUnknown.removeIf(
              term -> term.flag().equals(flag.rule().name()) && settles(effect, term));
        });
    return changes;
  }

  private static boolean settles(CompiledFlag.Effect effect, Term term) {
    return effect.lowersTheRest()
        || (!(term.key() instanceof Variable)
            && (effect.raised().stream().anyMatch(term::isAbout)
                || effect.lowered().stream().anyMatch(term::isAbout)));
  }
}
