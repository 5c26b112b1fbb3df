package io.cutwatch.agent.flags;

import io.cutwatch.agent.rules.Action;
import io.cutwatch.agent.rules.Rule;
import io.cutwatch.agent.weaving.Console;
import io.cutwatch.history.Caveats;
import io.cutwatch.probe.Probe;
import io.cutwatch.watch.FailedRule;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A flag or a gauge with all its rules. It is declared once they have all bound, and given up once
 * one has failed: with only some of them it would be true at the wrong times.
 */
final class RuledFlag {
  final ChangeListener listener;
  private final Probe probe;
  private final Rule first;
  private final boolean isEverEnded;
  private final Set<Rule> unbound;
  private volatile @Nullable FlagState state;
  private volatile boolean givenUp;

  RuledFlag(Probe probe, List<Rule> rules, ChangeListener listener) {
    this.listener = listener;
    this.probe = probe;
    first = rules.get(0);
    isEverEnded =
        first.action().isOfGauge()
            || rules.stream().anyMatch(rule -> rule.action() == Action.LOWER);
    unbound = new LinkedHashSet<>(rules);
  }

  synchronized void bound(Rule rule) {
    if (unbound.remove(rule) && unbound.isEmpty() && !givenUp) {
      state = new FlagState(probe, first, isEverEnded);
    }
  }

  synchronized boolean awaits(Rule rule) {
    return !givenUp && unbound.contains(rule);
  }

  /** For a rule that is about to act. Null if the flag is given up. */
  @Nullable FlagState state() {
    FlagState live = state;
    return live != null || givenUp ? live : giveUpIfUnbound();
  }

  private synchronized @Nullable FlagState giveUpIfUnbound() {
    if (!unbound.isEmpty()) {
      Rule missing = unbound.iterator().next();
      giveUp(missing, "there is no class " + missing.member().type());
    }
    return state;
  }

  /** Gives every watch of the flag a gap, and keeps it from matching under {@code NOT}. */
  synchronized void giveUp(Rule rule, String cause) {
    if (givenUp) {
      return;
    }
    probe.flag(FailedRule.marker(rule.flag()));
    probe.flag(Caveats.mayBeTrue(rule.flag())).set(true);
    givenUp = true;
    FlagState live = state;
    state = null;
    if (live != null) {
      live.endAll();
    }
    listener.afterChange();
    Console.warn(rule.place() + ": " + cause + ", so " + rule.flag() + " is not recorded");
  }
}
