package io.cutwatch.shipper;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Spools in memory. They hold one run, for one cluster, and no history starts after its finish. */
public abstract class OneRunSpools implements Spools, Spools.Run {
  protected final String run;

  protected OneRunSpools(String run) {
    this.run = run;
  }

  /** Whether the run has never had a history, or has been deleted. */
  protected abstract boolean isEmpty();

  @Override
  public final List<String> runNames(boolean fresh, Consumer<IOException> unreadable) {
    return isEmpty() ? List.of() : List.of(run);
  }

  @Override
  public final Run run(String name) {
    return this;
  }

  @Override
  public final boolean claimFor(String cluster) {
    return true;
  }

  @Override
  public final void markFinished() {}

  @Override
  public final boolean deleteSomeArchived() {
    return true;
  }
}
