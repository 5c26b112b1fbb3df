package io.cutwatch.checker.base;

import io.cutwatch.watch.Term;

/** A plain flag, or all the keyed flags of a name. */
record FlagKind(String name, boolean keyed) {
  static FlagKind of(Term term) {
    return new FlagKind(term.flag(), term.key() != null);
  }
}
