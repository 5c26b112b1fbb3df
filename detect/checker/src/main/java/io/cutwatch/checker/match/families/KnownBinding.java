package io.cutwatch.checker.match.families;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Binding;
import org.jspecify.annotations.Nullable;

/** What a join has bound so far. */
record KnownBinding(Binding binding) implements Known {
  @Override
  public @Nullable Key key(int variable) {
    String text = binding.text(variable);
    return text == null ? null : Key.of(text);
  }

  @Override
  public @Nullable Timeline process(int variable) {
    return binding.process(variable);
  }
}
