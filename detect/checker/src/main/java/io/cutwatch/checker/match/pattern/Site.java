package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.index.Timeline;

/** A process and a key for an atom. */
public record Site(Atom atom, Timeline process, String key) {
  /** As {@link Binding#bind(Atom, Timeline, String)}. */
  public boolean bind(Binding binding) {
    return binding.bind(atom, process, key);
  }
}
