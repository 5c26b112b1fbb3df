package io.cutwatch.checker.match.families;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import org.jspecify.annotations.Nullable;

/** The values that some of a pattern's variables have. The others give null. */
public interface Known {
  @Nullable Key key(int variable);

  @Nullable Timeline process(int variable);
}
