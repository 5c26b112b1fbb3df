package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.derived.GroupFlag;
import io.cutwatch.checker.derived.OnceFlag;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A loose atom with no variable left. Its processes are a name, a glob or a count. */
public record Quota(Operand processes, FlagValue value) {
  /** As {@link Term#counts}. */
  boolean counts() {
    return processes instanceof AtLeast || processes instanceof AllBut;
  }

  boolean isUnderOnce() {
    return OnceFlag.isNamed(value.flagName()) || GroupFlag.isNamed(value.flagName());
  }

  /** Whether it names the literal's process, and asks the same of it. */
  boolean implies(Literal literal, @Nullable Set<String> roster) {
    if (!value.on(literal.process()).equals(literal)) {
      return false;
    }
    String name = literal.process().process();
    return processes instanceof Glob glob
        ? roster != null && roster.contains(name) && glob.matches(name)
        : processes instanceof Name one && one.text().equals(name);
  }

  public long hash(long seed) {
    long count =
        processes instanceof AtLeast some
            ? some.count()
            : processes instanceof AllBut most ? ~most.count() : 0;
    if (processes instanceof AtLeast some && some.counted() != AtLeast.Counted.PROCESSES) {
      count = Hashes.of(count, some.counted().name());
    }
    return value.hash(Hashes.of(seed + count, processes.toString()));
  }
}
