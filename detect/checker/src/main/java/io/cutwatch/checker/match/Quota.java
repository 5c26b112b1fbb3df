package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Operand;

/** A loose atom with no variable left. Its processes are a name, a glob or an {@link AtLeast}. */
record Quota(Operand processes, FlagValue value) {
  long hash(long seed) {
    long count = processes instanceof AtLeast some ? some.count() : 0;
    return value.hash(Hashes.of(seed + count, processes.toString()));
  }
}
