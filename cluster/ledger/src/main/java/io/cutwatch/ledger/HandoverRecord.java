package io.cutwatch.ledger;

import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the state machine keeps of the present epoch, and its rules. The fields are a stored format.
 */
final class HandoverRecord {
  long epoch;
  long round;

  /** A shipper that knows a later run knows this epoch too, and so sends no leaver any of it. */
  private long lastRunId;

  private final TreeSet<String> recorded = new TreeSet<>();
  private final Map<String, List<HostId>> reportedByRun = new TreeMap<>();
  private final Map<String, Handover.Progress> progress = new TreeMap<>();

  void beginEpoch(long lastRun) {
    epoch++;
    lastRunId = lastRun;
    recorded.clear();
    reportedByRun.clear();
    beginRound();
  }

  private void beginRound() {
    round++;
    progress.clear();
  }

  /** A node records again at each start, which withdraws its word: it may have another disk. */
  void recorded(String node, long inEpoch) {
    if (inEpoch == epoch) {
      recorded.add(node);
      beginRound();
    }
  }

  void reported(RunRecord run, HostId host, boolean hasBytes) {
    reportedByRun.computeIfAbsent(run.name, name -> new ArrayList<>()).add(host);
    if (hasBytes && run.id <= lastRunId) {
      beginRound();
    }
  }

  /**
   * A host that lists its last histories is awaited no more, so the list stands in for its report.
   */
  void listed(RunRecord run, Command.ListHistories list) {
    boolean reported =
        reportedByRun
            .getOrDefault(run.name, List.of())
            .contains(new HostId(list.host(), list.spool()));
    if (epoch > 0 && !reported && !list.histories().isEmpty() && run.id <= lastRunId) {
      beginRound();
    }
  }

  void verified(Command.Verified word) {
    if (word.round() == round) {
      progress.put(word.node(), word.progress());
    }
  }

  Handover toHandover(Catalog catalog, boolean skipsVacantHosts) {
    List<Handover.Unreported> unreported = new ArrayList<>();
    long groups = 0;
    for (RunRecord run : catalog.runs.values()) {
      groups |= run.lengths.groups(run);
      if (run.id <= lastRunId) {
        Set<HostId> reported = new HashSet<>(reportedByRun.getOrDefault(run.name, List.of()));
        run.lengths
            .mayGrowOn(run)
            .filter(each -> !reported.contains(each.host()))
            .filter(
                each -> !skipsVacantHosts || each.history() != null || !run.isVacant(each.host()))
            .forEach(unreported::add);
      }
    }
    Set<String> staying = new TreeSet<>(catalog.members.keySet());
    staying.removeAll(catalog.leaving);
    return new Handover(
        epoch,
        round,
        staying,
        new TreeSet<>(catalog.leaving),
        new TreeSet<>(recorded),
        unreported,
        groups,
        new TreeMap<>(progress));
  }
}
