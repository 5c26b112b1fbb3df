package io.cutwatch.node.incidents;

import io.cutwatch.api.Bookmark;
import io.cutwatch.api.Incident;
import io.cutwatch.api.Incidents;
import io.cutwatch.api.Reported;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.report.IncidentSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps one run's grouping level with the ledger, reading each detection once. Thread-safe. */
final class RunIncidents {
  /** Some tenths of a second of work. */
  private static final long BYTES_PER_CALL = 24 << 20;

  private Grouping grouping = new Grouping();
  private Bookmark read = Bookmark.startingAfter(0);

  /** Of the armings whose detections have been grouped. */
  private final Map<Long, Grouping.Rules> rules = new HashMap<>();

  synchronized Incidents answer(LedgerView ledger, String name, long after, int perWatch) {
    Run run = ledger.run(name);
    readOn(ledger, run);
    Map<String, Integer> counts = new TreeMap<>();
    List<Incident> shown = new ArrayList<>();
    for (Incident each : grouping.incidents()) {
      if (each.last() > after && counts.merge(each.watch(), 1, Integer::sum) <= perWatch) {
        shown.add(each.withSummary(new IncidentSummary(each).toString()));
      }
    }
    return new Incidents(read.sequence(), run.detections(), counts, shown);
  }

  private void readOn(LedgerView ledger, Run run) {
    Map<Long, WatchSpec> watches = new HashMap<>();
    run.watches()
        .forEach(
            watch -> watch.armings().forEach(arming -> watches.put(arming.id(), watch.spec())));
    if (!watches.keySet().containsAll(rules.keySet())
        || read.lastWasTakenBack(
            (after, limit) ->
                ledger.detections(run.name(), after, limit).stream()
                    .map(RunIncidents::reported)
                    .toList())) {
      grouping = new Grouping();
      read = Bookmark.startingAfter(0);
      rules.clear();
    }
    for (long bytes = 0; bytes < BYTES_PER_CALL && read.sequence() < run.detections(); ) {
      int wanted = (int) Math.min(IncidentCache.PAGE, run.detections() - read.sequence());
      List<RecordedDetection> page = ledger.detections(run.name(), read.sequence(), wanted);
      if (page.isEmpty()) {
        throw new UnavailableException("the run has just been deleted or restored");
      }
      for (RecordedDetection found : page) {
        bytes += found.bytes().length;
        WatchSpec watch = watches.get(found.watchId());
        if (watch != null) {
          grouping.add(
              reported(found),
              rules.computeIfAbsent(found.watchId(), id -> Grouping.Rules.of(watch)));
        }
      }
      read = Bookmark.skippingTo(reported(page.get(page.size() - 1)));
    }
  }

  private static Reported reported(RecordedDetection found) {
    return new Reported(found.sequence(), found.detection());
  }
}
