package io.cutwatch.shipper;

import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.wire.Clock;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices history that no run of the cluster will take, as after a misspelt name. */
final class StraySpools {
  private static final Logger LOG = LoggerFactory.getLogger(StraySpools.class);

  /** The first look waits this long too, since news of a run that has just started may be late. */
  private static final long LOOK_MILLIS = 2_000;

  private final Clock clock;
  private final Map<String, Long> lookAtMillis = new HashMap<>();
  private final Map<String, String> problems = new LinkedHashMap<>();

  StraySpools(Clock clock) {
    this.clock = clock;
  }

  /** Call it again and again, for as long as the run is passed over. */
  void note(String name, Spools.Run run, String problem) {
    long now = clock.millis();
    if (!problems.containsKey(name)
        && now >= lookAtMillis.computeIfAbsent(name, first -> now + LOOK_MILLIS)) {
      lookAtMillis.put(name, now + LOOK_MILLIS);
      if (mayHoldUnshipped(run)) {
        problems.put(name, problem);
        LOG.warn("{}", problem);
      }
    }
  }

  void remove(String name) {
    lookAtMillis.remove(name);
    problems.remove(name);
  }

  void keepOnly(Set<String> names) {
    lookAtMillis.keySet().retainAll(names);
    problems.keySet().retainAll(names);
  }

  /** That of the latest run, so that an old mistake hides no new one, or nothing. */
  String problem() {
    String latest = problems.values().stream().reduce("", (earlier, later) -> later);
    return problems.size() > 1 ? latest + " (and " + (problems.size() - 1) + " more)" : latest;
  }

  /** Trouble with these spools must not make the shipper unsure of other runs'. */
  private static boolean mayHoldUnshipped(Spools.Run run) {
    try {
      return holdsUnshipped(run);
    } catch (IOException unreadable) {
      return true;
    }
  }

  static boolean holdsUnshipped(Spools.Run run) throws IOException {
    for (long id : run.histories(true)) {
      Spools.History history = run.open(id);
      try {
        if (!history.isEndedAndReleased() && history.state() != SpoolReader.State.EMPTY) {
          return true;
        }
      } finally {
        history.close();
      }
    }
    return false;
  }
}
