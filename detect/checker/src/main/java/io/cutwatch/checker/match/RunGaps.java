package io.cutwatch.checker.match;

import io.cutwatch.model.Gap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The gaps that all of a run's watches have. There may be one for each process, so what each watch
 * asks of them is worked out once.
 */
public final class RunGaps {
  private final List<Gap> all;
  private final boolean mayHideADeclaration;
  private @Nullable Set<Gap> forLookUp;

  public RunGaps(List<Gap> all, boolean finished) {
    this.all = all;
    // Until the finish, it goes without saying that more history may come.
    mayHideADeclaration =
        all.stream().anyMatch(gap -> gap.lost() || (finished && !gap.equals(Gap.NO_ROSTER)));
  }

  List<Gap> all() {
    return all;
  }

  boolean mayHideADeclaration() {
    return mayHideADeclaration;
  }

  boolean contains(Gap gap) {
    if (forLookUp == null) {
      forLookUp = new HashSet<>(all);
    }
    return forLookUp.contains(gap);
  }
}
