package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Timeline;

/** A {@link Literal} without its process. */
public record FlagValue(boolean negated, int flag, String flagName, String key) {
  public static FlagValue of(Literal term) {
    return new FlagValue(term.negated(), term.flag(), term.flagName(), term.key());
  }

  public Literal on(Timeline process) {
    return new Literal(process, negated, flag, flagName, key);
  }

  /** The same on every checker, whatever numbers it gave the flags. */
  long hash(long seed) {
    int kind = (negated ? 2 : 0) + (FlagNames.isKeyed(flag) ? 1 : 0);
    return Hashes.of(Hashes.of(Hashes.mix(seed + kind), flagName), key);
  }
}
