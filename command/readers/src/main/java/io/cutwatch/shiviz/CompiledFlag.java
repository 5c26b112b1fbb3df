package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.FlagName;
import java.util.Set;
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
    return lower.isKeyed()
        ? new Effect(raised, lowered, false)
        : new Effect(raised, Set.of(), !lowered.isEmpty());
  }
}
