package io.cutwatch.shipper;

import io.cutwatch.wire.HostId;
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
  public List<Long> renewIds() {
    return List.of(HostId.UNKNOWN_SPOOL);
  }

  @Override
  public final void idRegistered() {}

  @Override
  public final boolean wasRemoved() {
    return false;
  }

  @Override
  public final boolean remembers(RunId id) {
    return false;
  }

  @Override
  public final void remember(RunId id) {}

  @Override
  public final Owner owner(RunId id) {
    return Owner.THIS_RUN;
  }

  @Override
  public final void claimFor(RunId id) {}

  @Override
  public final void disown() {}

  @Override
  public final boolean has(Mark mark) {
    return false;
  }

  @Override
  public final void put(Mark mark) {}

  @Override
  public final void remove(Mark mark) {}

  @Override
  public final boolean deleteSomeArchived() {
    return true;
  }
}
