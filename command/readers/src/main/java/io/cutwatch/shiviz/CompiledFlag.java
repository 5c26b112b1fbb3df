package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.FlagName;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what an event does to one flag. */
final class CompiledFlag {
  private final FlagRule rule;
  private final Trigger raise;
  private final @Nullable Trigger lower;

  /** With {@code lowersTheRest}, every key that the event does not raise is false after it. */
  record Effect(Set<FlagName> raised, Set<FlagName> lowered, boolean lowersTheRest) {
    Effect {
      // A log may have millions, and most have an empty set.
      raised = raised.isEmpty() ? Set.of() : raised;
      lowered = lowered.isEmpty() ? Set.of() : lowered;
    }

    boolean lowersAnyOf(Set<FlagName> flags) {
      return flags.stream().anyMatch(flag -> lowersTheRest || lowered.contains(flag));
    }

    boolean isEmpty() {
      return !lowersTheRest && raised.isEmpty() && lowered.isEmpty();
    }
  }

  CompiledFlag(RegexEngine engine, FlagRule rule) {
    this.rule = rule;
    raise = new Trigger(engine, rule, rule.raise());
    lower = rule.lower() == null ? null : new Trigger(engine, rule, rule.lower());
    if (lower != null && lower.isKeyed() && !raise.isKeyed()) {
      throw rule.refusal("`lower` has (?<key>...), so `raise` needs it too");
    }
  }

  FlagRule rule() {
    return rule;
  }

  boolean isKeyed() {
    return raise.isKeyed();
  }

  /** See {@link Trigger#checkMatched}. */
  List<String> checkMatched() {
    return triggers().flatMap(trigger -> trigger.checkMatched().stream()).toList();
  }

  boolean mayMissRaisings() {
    return raise.mayBeMisspelt();
  }

  boolean mayMissLowerings() {
    return lower != null && lower.mayBeMisspelt();
  }

  /** An event of a host that is not watched still shows that a pattern is spelt right. */
  void trySpelling(Regex.Match event, String host) {
    try {
      triggers()
          .filter(trigger -> !trigger.hasMatched())
          .forEach(trigger -> trigger.match(event, host));
    } catch (BadInputException e) {
      // No watch depends on this event, so it is no reason to refuse the log.
    }
  }

  boolean isTriggeredBy(Regex.Match event, String host) {
    return triggers().anyMatch(trigger -> !trigger.match(event, host).isEmpty());
  }

  /** What more an event would do if it had this text beside its own. */
  Effect effectOfFurtherText(Regex.Match event, String host) {
    Set<FlagName> raised = raise.readsText() ? raise.match(event, host) : Set.of();
    return lower == null || !lower.readsText()
        ? new Effect(raised, Set.of(), false)
        : effect(raised, lower, lower.match(event, host));
  }

  /** If not, this text can do nothing to the flag as a part of any event. */
  boolean heeds(Regex.Match text) {
    return triggers().anyMatch(trigger -> trigger.heeds(text));
  }

  /** See {@link Trigger#isRuledOutBy}. */
  boolean isRuledOutBy(Regex.Match further, Regex.Match event, String host) {
    return triggers().anyMatch(trigger -> trigger.isRuledOutBy(further, event, host));
  }

  private Stream<Trigger> triggers() {
    return lower == null ? Stream.of(raise) : Stream.of(raise, lower);
  }

  Effect effectOf(Regex.Match event, String host) {
    Set<FlagName> raised = raise.match(event, host);
    if (lower == null) {
      return new Effect(raised, Set.of(), true);
    }
    Set<FlagName> lowered = lower.match(event, host);
    for (FlagName flag : lowered) {
      if (raised.contains(flag)) {
        throw new BadInputException(
            "this event matches both `raise` and `lower` of " + flag + " (" + rule.origin() + ")");
      }
    }
    return effect(raised, lower, lowered);
  }

  private static Effect effect(Set<FlagName> raised, Trigger lower, Set<FlagName> lowered) {
    return lower.isKeyed()
        ? new Effect(raised, lowered, false)
        : new Effect(raised, Set.of(), !lowered.isEmpty());
  }
}
