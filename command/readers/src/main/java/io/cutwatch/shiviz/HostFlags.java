package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Watch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The watched flags of one host. Missing events may have changed any of them, and unread text those
 * that it would change, so each is unknown from there until an event sets it. An unknown flag is
 * played as false, which can only hide a match, unless a watch has it under NOT, or counts its
 * return as a further hold.
 */
final class HostFlags {
  private final String host;
  private final List<Term> negated;
  private final List<Term> countingHolds;
  private final Map<CompiledFlag, Set<FlagName>> trueFlags = new LinkedHashMap<>();
  private final List<CompiledFlag> unwatched = new ArrayList<>();
  private final Set<Term> negatedAndUnknown = new HashSet<>();
  private final UnbrokenHolds unbroken;

  HostFlags(String host, Collection<CompiledFlag> flags, List<Watch> watches) {
    this.host = host;
    List<Term> terms =
        watches.stream()
            .flatMap(watch -> watch.condition().terms().stream())
            .filter(term -> term.appliesTo(host))
            .toList();
    negated = terms.stream().filter(Term::negated).toList();
    // An arc is there however often it is raised.
    countingHolds = terms.stream().filter(term -> term.countsHolds() && !term.isCycle()).toList();
    unbroken = new UnbrokenHolds(countingHolds);
    for (CompiledFlag flag : flags) {
      if (terms.stream().anyMatch(term -> term.flag().equals(flag.rule().name()))) {
        trueFlags.put(flag, new LinkedHashSet<>());
      } else {
        unwatched.add(flag);
      }
    }
  }

  /** Whether every term that holds of the flags as they are played really holds. */
  boolean areTrustworthy() {
    return negatedAndUnknown.isEmpty();
  }

  /** The terms that a pattern which matched nothing may have kept from holding here. */
  Stream<Term> perhapsHidden() {
    return trueFlags.entrySet().stream()
        .filter(flag -> flag.getKey().mayMissLowerings())
        .flatMap(flag -> flag.getValue().stream())
        .flatMap(name -> negated.stream().filter(term -> term.isAbout(name)));
  }

  /**
   * The true flags whose {@code lower} matched nothing, and so may have been meant for the next
   * event.
   */
  List<String> perhapsLowered() {
    return trueFlags.entrySet().stream()
        .filter(flag -> !flag.getValue().isEmpty() && flag.getKey().mayMissLowerings())
        .map(flag -> flag.getKey().rule().name())
        .toList();
  }

  /** Takes every flag as unknown, and returns the changes that make them all false. */
  Set<Change> forget() {
    Set<Change> changes = new LinkedHashSet<>();
    trueFlags.keySet().forEach(flag -> forget(flag, changes));
    return changes;
  }

  /**
   * Takes what unread text would change as unknown, and amends an event's changes to make it false.
   *
   * @return whether it would change anything
   */
  boolean forget(Stray stray, Set<Change> changes) {
    CompiledFlag.Effect effect = stray.effect();
    unbroken.allowFor(stray);
    if (effect == null) {
      forget(stray.flag(), changes);
      return true;
    }
    Set<FlagName> holding = Objects.requireNonNull(trueFlags.get(stray.flag()));
    List<FlagName> unknown =
        Stream.concat(
                effect.raised().stream().filter(name -> !holding.contains(name)),
                (effect.lowersTheRest() ? holding : effect.lowered())
                    .stream().filter(holding::contains))
            .toList();
    for (FlagName name : unknown) {
      lower(name, holding, changes);
      negated.stream().filter(term -> term.isAbout(name)).forEach(negatedAndUnknown::add);
    }
    return !unknown.isEmpty()
        || effect.raised().stream().anyMatch(name -> countsRepeats(stray.flag(), name));
  }

  private void forget(CompiledFlag flag, Set<Change> changes) {
    Set<FlagName> holding = Objects.requireNonNull(trueFlags.get(flag));
    List.copyOf(holding).forEach(name -> lower(name, holding, changes));
    negated.stream()
        .filter(term -> term.flag().equals(flag.rule().name()))
        .forEach(negatedAndUnknown::add);
  }

  private static void lower(FlagName name, Set<FlagName> holding, Set<Change> changes) {
    if (holding.remove(name) && !changes.remove(new Change(name, true))) {
      changes.add(new Change(name, false));
    }
  }

  String host() {
    return host;
  }

  Set<CompiledFlag> watched() {
    return trueFlags.keySet();
  }

  Effects effectsOf(Regex.Match event) {
    unwatched.forEach(flag -> flag.trySpelling(event, host));
    return Effects.of(event, host, trueFlags.keySet());
  }

  /** Whether the latest event's change may only show that an earlier hold has gone on. */
  boolean mayContinueAHold(Change change) {
    return change.value() && unbroken.mayHaveReachedTheEvent(change.flag());
  }

  Set<Change> apply(Effects effects) {
    unbroken.take(effects);
    Set<Change> changes = new LinkedHashSet<>();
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
            } else if (countsRepeats(flag, name)) {
              changes.add(repeatOf(name));
            }
          }
          negatedAndUnknown.removeIf(
              term -> term.flag().equals(flag.rule().name()) && settles(effect, term));
        });
    return changes;
  }

  /** Under {@code while}, a further match says only that the flag is still true. */
  private boolean countsRepeats(CompiledFlag flag, FlagName name) {
    return flag.rule().lower() != null
        && countingHolds.stream().anyMatch(term -> term.isAbout(name));
  }

  private Change repeatOf(FlagName name) {
    for (Term term : countingHolds) {
      if (term.isAbout(name) && !term.isTwice()) {
        throw new BadInputException(
            "this event raises "
                + name
                + " again, and a log does not say which hold a `lower` ends, so "
                + term
                + " cannot be checked; give each holder its own key, or count hosts by leaving out HOLDS");
      }
    }
    return new Change(name, true, true);
  }

  private static boolean settles(CompiledFlag.Effect effect, Term term) {
    return effect.lowersTheRest()
        || (term.keyVariables().isEmpty()
            && (effect.raised().stream().anyMatch(term::isAbout)
                || effect.lowered().stream().anyMatch(term::isAbout)));
  }
}
