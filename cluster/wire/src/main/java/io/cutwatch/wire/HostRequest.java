package io.cutwatch.wire;

import io.cutwatch.model.RunFacts;
import java.util.List;

/** What a shipper asks of the ledger. Any request may be repeated. */
public sealed interface HostRequest {
  /** A request that is moot once its run has been deleted. */
  sealed interface OfRun extends HostRequest {
    String run();
  }

  /** From now on, every run waits at its finish for this host's list. */
  record Register(String host) implements HostRequest {}

  /** The host has shipped and listed all that it has, and no run need wait for it any more. */
  record Retire(String host) implements HostRequest {}

  /**
   * Adds to a run's listed histories; for one history, the greatest length counts.
   *
   * @param complete the host has now listed all that it had when the run finished. If false, the
   *     run may be unfinished: a host also lists before it retires
   */
  record ListHistories(String run, String host, List<RunFacts.Listed> histories, boolean complete)
      implements OfRun {}

  /** The rest of a history will never arrive. */
  record ReportLoss(String run, RunFacts.Loss loss) implements OfRun {}
}
