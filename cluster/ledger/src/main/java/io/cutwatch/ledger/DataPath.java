package io.cutwatch.ledger;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.HostRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Translates between the ledger and the data path, whose stores and shippers do not depend on it.
 */
public final class DataPath {
  private DataPath() {}

  public static Command commandFor(HostRequest request) {
    if (request instanceof HostRequest.Register register) {
      return new Command.RegisterHost(register.host());
    } else if (request instanceof HostRequest.Retire retire) {
      return new Command.RetireHost(retire.host());
    } else if (request instanceof HostRequest.ListHistories list) {
      return new Command.ListHistories(list.run(), list.host(), list.histories(), list.complete());
    }
    var loss = (HostRequest.ReportLoss) request;
    return new Command.Lose(loss.run(), loss.loss());
  }

  /** Every run as stores and shippers see it, the deleted ones last. */
  public static List<ClusterView.Run> runsOf(LedgerView ledger) {
    List<ClusterView.Run> runs = new ArrayList<>();
    for (Run run : ledger.runs()) {
      RunState state = run.facts().finished() ? RunState.FINISHED : RunState.RUNNING;
      runs.add(new ClusterView.Run(run.name(), state, run.facts().unconfirmedHosts()));
    }
    for (String run : ledger.deletedRuns()) {
      runs.add(new ClusterView.Run(run, RunState.DELETED, List.of()));
    }
    return runs;
  }
}
