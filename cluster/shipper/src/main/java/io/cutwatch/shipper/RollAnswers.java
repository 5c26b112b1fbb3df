package io.cutwatch.shipper;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers each roll call of a live run with this host's new histories, also if there are none. */
final class RollAnswers {
  /** One moment on the wall clock and on the monotonic one. */
  record Moment(long wallMicros, long uptimeMicros) {}

  private record Given(long call, Set<Shipment> named) {}

  private static final Given NOTHING = new Given(0, Set.of());

  private final Dispatcher dispatcher;
  private final RunIntake intake;
  private final Map<String, Given> byRun = new HashMap<>();
  private @Nullable HostId speaker;

  RollAnswers(Dispatcher dispatcher, RunIntake intake) {
    this.dispatcher = dispatcher;
    this.intake = intake;
  }

  void startOver() {
    byRun.clear();
  }

  /** The runs that wait for an answer. */
  List<ClusterView.Run> calling(ClusterView view) {
    if (!dispatcher.registration.id().equals(speaker)) {
      speaker = dispatcher.registration.id();
      startOver();
    }
    List<ClusterView.Run> called = view.runs().stream().filter(run -> run.rollCall() > 0).toList();
    byRun.keySet().retainAll(called.stream().map(ClusterView.Run::name).toList());
    return called.stream()
        .filter(run -> intake.mayShip(run.name()))
        .filter(run -> run.rollCall() != byRun.getOrDefault(run.name(), NOTHING).call())
        .toList();
  }

  /**
   * Call it once the runs' directories have been listed afresh, after this time. It says nothing
   * while some spool may be unknown.
   */
  void answer(ClusterView.Run run, ClusterView view, Moment through) throws IOException {
    RunShipping shipping = intake.run(run.name());
    if (shipping != null) {
      shipping.discover(true);
      if (shipping.knowsEverySpool()) {
        send(run, through, shipping.shipments());
      }
    } else if (intake.absentRuns(view).contains(run.name())) {
      send(run, through, List.of());
    }
  }

  private void send(ClusterView.Run run, Moment through, Collection<Shipment> shipments) {
    Set<Shipment> before = byRun.getOrDefault(run.name(), NOTHING).named();
    Set<Shipment> named = new HashSet<>();
    List<HistoryLength> news = new ArrayList<>();
    for (Shipment each : shipments) {
      long length = each.isShippable() ? each.spool.length() : 0;
      if (length > Math.max(0, each.listedLength)) {
        named.add(each);
        // Checkers do not wait for a listed history, so they must be told of its restart.
        if (!before.contains(each) || each.listedLength >= 0) {
          news.add(new HistoryLength(each.id, 0, length));
        }
      }
    }
    List<List<HistoryLength>> parts = HistoryLength.inParts(news);
    HostId host = dispatcher.registration.id();
    boolean checked = dispatcher.clockWatch.isCheckedIn(run.name());
    for (int i = 0; i < parts.size(); i++) {
      dispatcher.requests.add(
          new HostRequest.AnswerRoll(
              run.name(),
              host,
              run.rollCall(),
              checked ? through.wallMicros() : through.uptimeMicros(),
              !checked,
              parts.get(i),
              i == parts.size() - 1));
    }
    byRun.put(run.name(), new Given(run.rollCall(), named));
  }
}
