package io.cutwatch.ledger;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Translates between the ledger and the data path, whose stores and shippers do not depend on it.
 */
public final class DataPath {
  private DataPath() {}

  /** Not for {@link HostRequest.ConfirmView}, which changes nothing. */
  public static Command commandFor(HostRequest request) {
    if (request instanceof HostRequest.Register r) {
      return new Command.RegisterHost(
          r.host().name(), r.host().spool(), r.earlierSpools(), r.project());
    } else if (request instanceof HostRequest.ReportClock r) {
      return new Command.ReportClock(
          r.run(), r.host(), r.references(), r.breach(), r.breachId(), null, r.account());
    } else if (request instanceof HostRequest.Retire r) {
      return new Command.RetireHost(r.host().name(), r.host().spool(), r.runs(), r.stays());
    } else if (request instanceof HostRequest.ListHistories r) {
      return new Command.ListHistories(
          r.run(), r.host().name(), r.host().spool(), r.histories(), r.complete(), r.undelivered());
    } else if (request instanceof HostRequest.ReportLengths r) {
      return new Command.ReportLengths(
          r.run(),
          r.host().name(),
          r.host().spool(),
          r.epoch(),
          HistoryLength.pack(r.lengths()),
          r.complete());
    } else if (request instanceof HostRequest.AnswerRoll r) {
      return new Command.AnswerRoll(
          r.run(),
          r.host().name(),
          r.host().spool(),
          r.call(),
          r.throughMicros(),
          r.unchecked(),
          HistoryLength.pack(r.lengths()),
          r.complete());
    } else if (request instanceof HostRequest.ClaimIds r) {
      return new Command.ClaimIds(r.run(), r.claims());
    } else if (request instanceof HostRequest.Discarded r) {
      return new Command.Discarded(r.run(), HistoryLength.pack(r.lengths()));
    } else if (request instanceof HostRequest.DoubtList r) {
      return new Command.DoubtList(
          r.run(), r.host().name(), r.host().spool(), r.cause(), r.unlessListed());
    }
    var loss = (HostRequest.ReportLoss) request;
    return new Command.Lose(loss.run(), loss.loss());
  }

  /** What the reply to a request tells, by a ledger that has committed it. */
  public static List<Long> takenIds(HostRequest request, LedgerView ledger) {
    return request instanceof HostRequest.ClaimIds r
        ? ledger.takenIds(r.run(), r.claims())
        : List.of();
  }

  /** Every member as stores and shippers see it. */
  public static List<ClusterView.Member> membersOf(LedgerView ledger) {
    // In this order, or a node that leaves in between would be a holder again for a moment.
    Set<String> leaving = ledger.leaving();
    return ledger.members().stream()
        .map(
            node ->
                new ClusterView.Member(
                    node.name(),
                    Address.parse(node.name()).store(),
                    leaving.contains(node.name()),
                    ledger.presence(node.name()) == Presence.ABSENT,
                    node.zone()))
        .toList();
  }

  /** Every run as stores and shippers see it, the deleted ones last. */
  public static List<ClusterView.Run> runsOf(LedgerView ledger) {
    List<ClusterView.Run> runs = new ArrayList<>();
    for (Run run : ledger.runs()) {
      boolean finished = run.facts().finished();
      Retention retention = run.retention();
      runs.add(
          new ClusterView.Run(
              run.name(),
              finished ? RunState.FINISHED : RunState.RUNNING,
              finished ? ledger.awaitedHosts(run.name()) : List.of(),
              run.startedMicros(),
              ledger.deliveringHosts(run.name()),
              run.facts().clocks().toleranceMicros(),
              run.rollCall().number(),
              run.project(),
              run.delayBudgetMillis(),
              ledger.clearance(run.name()),
              finished || retention == null ? null : retention.pause()));
    }
    for (String run : ledger.deletedRuns()) {
      runs.add(new ClusterView.Run(run, RunState.DELETED, List.of()));
    }
    return runs;
  }
}
