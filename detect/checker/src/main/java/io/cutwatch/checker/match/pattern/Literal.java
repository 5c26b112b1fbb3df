package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.GroupFlag;
import io.cutwatch.checker.derived.OnceFlag;
import io.cutwatch.checker.derived.PairedGauge;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A term with no variable left. The key is empty for a flag without one. */
public record Literal(Timeline process, boolean negated, int flag, String flagName, String key) {
  /** The same on every checker, whatever numbers it gave the flags and timelines. */
  long hash(long seed) {
    int kind = (negated ? 2 : 0) + (FlagNames.isKeyed(flag) ? 1 : 0);
    long start = Hashes.mix(seed + (process.history() << 2) + kind);
    return Hashes.of(Hashes.of(start, PairedGauge.unmirrored(flagName)), key);
  }

  // A record's own methods go through method handles, which are slow in code that seldom runs.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Literal literal
        && process == literal.process
        && negated == literal.negated
        && flag == literal.flag
        && flagName.equals(literal.flagName)
        && key.equals(literal.key);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * process.number() + flag) + key.hashCode();
  }

  /** Whether it is in no local part of the watch itself. */
  boolean isUnderOnce() {
    return OnceFlag.isNamed(flagName) || GroupFlag.isNamed(flagName);
  }

  /** The same term on another process. */
  public Literal on(Timeline other) {
    return new Literal(other, negated, flag, flagName, key);
  }

  /** Whether it cannot be known to hold just after this time, as its key may be true unseen. */
  public boolean isHiddenAt(long time) {
    return negated && FlagNames.isKeyed(flag) && process.breaks().lacksKeys(time);
  }

  public static List<String> spell(List<Literal> literals) {
    return literals.stream().map(literal -> literal.term().toString()).toList();
  }

  public Term term() {
    DerivedFlag derived = DerivedFlag.named(flagName);
    if (derived != null) {
      return derived.term(
          negated, FlagNames.isKeyed(flag) ? key : null, new Name(process.process()));
    }
    Name keyName = FlagNames.isKeyed(flag) ? new Name(key) : null;
    return new Term(negated, flagName, keyName, new Name(process.process()));
  }
}
