package io.cutwatch.checker.match.results;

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
  private final boolean someAreLost;
  private final boolean mayHideADeclaration;
  private @Nullable Set<Gap> forLookUp;

  public RunGaps(List<Gap> all, boolean finished) {
    this.all = all;
    someAreLost = all.stream().anyMatch(Gap::lost);
    // Until the finish, it goes without saying that more history may come.
    mayHideADeclaration =
        someAreLost || (finished && all.stream().anyMatch(gap -> !gap.equals(Gap.NO_ROSTER)));
  }

  public List<Gap> all() {
    return all;
  }

  public boolean someAreLost() {
    return someAreLost;
  }

  public boolean mayHideADeclaration() {
    return mayHideADeclaration;
  }

  public boolean contains(Gap gap) {
    if (forLookUp == null) {
      forLookUp = new HashSet<>(all);
    }
    return forLookUp.contains(gap);
  }
}
