package io.cutwatch.shipper;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells the ledger, once in each epoch in which a node leaves, how much this host has had
 * confirmed. A silent leaver cannot say what it holds, but it holds no page that was written after
 * the shipper had heard of the epoch.
 */
final class LengthReports {
  private final Dispatcher dispatcher;
  private final RunIntake intake;
  private final Set<String> reportedRuns = new HashSet<>();

  /** By run, how far each history had been put into pages, some of which a leaver may have. */
  private final Map<RunShipping, Map<Shipment, Long>> inFlight = new HashMap<>();

  private long epoch;
  private @Nullable HostId reporter;

  LengthReports(Dispatcher dispatcher, RunIntake intake) {
    this.dispatcher = dispatcher;
    this.intake = intake;
  }

  void startOver() {
    reportedRuns.clear();
    inFlight.clear();
  }

  /** Call it now and then, once the streams are routed by this view and its runs are looked at. */
  void advance(ClusterView view) {
    if (view.epoch() != epoch || !dispatcher.registration.id().equals(reporter)) {
      epoch = view.epoch();
      reporter = dispatcher.registration.id();
      startOver();
    }
    if (view.members().stream().noneMatch(ClusterView.Member::leaving)) {
      return;
    }
    dispatcher.stir();
    inFlight.keySet().retainAll(intake.runs());
    for (RunShipping run : intake.runs()) {
      if (!reportedRuns.contains(run.name) && !run.isDone() && hasLanded(run)) {
        report(run.name, run.shipments());
      }
    }
    for (String name : intake.absentRuns(view)) {
      ClusterView.Run run = Objects.requireNonNull(dispatcher.views.run(name));
      if (!reportedRuns.contains(name)
          && run.state() == ClusterView.RunState.RUNNING
          && intake.mayShip(name)) {
        report(name, List.of());
      }
    }
  }

  private boolean hasLanded(RunShipping run) {
    if (!run.knowsEverySpool()) {
      return false;
    }
    Map<Shipment, Long> paged =
        inFlight.computeIfAbsent(
            run,
            same ->
                run.shipments().stream().collect(Collectors.toMap(each -> each, Shipment::paged)));
    return run.shipments().stream()
        .allMatch(each -> each.isLost() || each.confirmed() >= paged.getOrDefault(each, 0L));
  }

  private void report(String run, Collection<Shipment> shipments) {
    List<List<HistoryLength>> parts =
        HistoryLength.inParts(
            shipments.stream()
                .filter(each -> each.confirmed() > 0)
                .map(each -> new HistoryLength(each.id, 0, each.confirmed()))
                .toList());
    HostId host = dispatcher.registration.id();
    for (int i = 0; i < parts.size(); i++) {
      dispatcher.requests.add(
          new HostRequest.ReportLengths(run, host, epoch, parts.get(i), i == parts.size() - 1));
    }
    reportedRuns.add(run);
  }
}
