package io.cutwatch.shiviz;

import io.cutwatch.watch.FlagName;
import io.cutwatch.watch.Term;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The flags of one host that {@code TWICE} counts, that a {@code while} raised, and that no event
 * has surely lowered since. Another match of such a flag proves no further hold.
 */
final class UnbrokenHolds {
  private final List<Term> twice;
  private Set<FlagName> beforeEvent = Set.of();
  private Set<FlagName> afterEvent = new HashSet<>();

  UnbrokenHolds(List<Term> terms) {
    twice = terms.stream().filter(Term::isTwice).toList();
  }

  void take(Effects effects) {
    beforeEvent = afterEvent;
    afterEvent = new HashSet<>();
    effects.byFlag().entrySet().stream()
        .filter(each -> each.getKey().rule().lower() == null)
        .flatMap(each -> each.getValue().raised().stream())
        .filter(name -> twice.stream().anyMatch(term -> term.isAbout(name)))
        .forEach(afterEvent::add);
  }

  /** Unread text of the latest event may have kept true what that event seemed to lower. */
  void allowFor(Stray stray) {
    CompiledFlag.Effect effect = stray.effect();
    beforeEvent.stream()
        .filter(name -> name.name().equals(stray.flag().rule().name()))
        .filter(name -> effect == null || effect.raised().contains(name))
        .forEach(afterEvent::add);
  }

  boolean mayHaveReachedTheEvent(FlagName name) {
    return beforeEvent.contains(name);
  }
}
